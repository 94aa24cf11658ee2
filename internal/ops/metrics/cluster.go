package metrics

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

// Cluster exports the whole cluster's status. While that cannot be had, only regrow_cluster_up is exported,
// since old figures would pass for new ones. Likewise a figure that the status does not know is left out.
func (p *Process) Cluster(name string, latest func() monitor.Sample) {
	c := &cluster{latest: latest, highest: map[string]int64{}}
	prometheus.WrapRegistererWith(prometheus.Labels{"cluster": name}, p.registry).MustRegister(c)
}

type cluster struct {
	latest func() monitor.Sample

	mu      sync.Mutex
	highest map[string]int64 // of each counter
}

// Describe promises nothing, so that registering polls no cluster.
func (*cluster) Describe(chan<- *prometheus.Desc) {}

func (c *cluster) Collect(metrics chan<- prometheus.Metric) {
	c.mu.Lock()
	defer c.mu.Unlock()
	out, sample := sink{metrics, c.highest}, c.latest()
	out.gauge("cluster_up", "1 if the cluster's status could be had.", truth(sample.Err == nil))
	if sample.Err != nil {
		return
	}
	out.data(sample.Status)
	out.problems(sample.Status.Problems)
	for _, group := range sample.Status.Metadata {
		out.group(group)
	}
	for _, b := range sample.Status.Backlogs {
		out.backlog(b)
	}
	out.repair(sample.Status)
	for _, site := range sample.Status.Sites {
		out.site(site)
	}
	for _, link := range sample.Status.Links {
		out.link(link)
	}
}

type sink struct {
	metrics chan<- prometheus.Metric
	highest map[string]int64
}

// send takes labels as pairs of a name and a value.
func (out sink) send(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	set := prometheus.Labels{}
	for pair := range slices.Chunk(labels, 2) {
		set[pair[0]] = pair[1]
	}
	out.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("regrow_"+name, help, nil, set), kind, value)
}

func (out sink) gauge(name, help string, value float64, labels ...string) {
	out.send(prometheus.GaugeValue, name, help, value, labels...)
}

// counter never falls. A status does, a little, when a site is out and only its saved totals are known;
// Prometheus would take that for a restart, and count everything again.
func (out sink) counter(name, help string, value int64, labels ...string) {
	key := name + strings.Join(labels, " ")
	out.highest[key] = max(out.highest[key], value)
	out.send(prometheus.CounterValue, name, help, float64(out.highest[key]), labels...)
}

func (out sink) data(s *report.Status) {
	out.gauge("healthy", "1 if every stripe has all its fragments on nodes that answer, and no problem is an error.", truth(s.Healthy))
	out.gauge("writable_volumes", "Volumes that take writes.", float64(s.WritableVolumes))
	out.gauge("writes_refused", "1 if writes are refused.", truth(s.WritesRefused != ""))
	if s.Contents != nil {
		out.gauge("object_bytes", "The size of the clients' objects, with their old versions.", float64(s.Contents.Bytes))
	}
	if s.Room != nil {
		out.gauge("room_bytes", "What clients can still write, in large objects.", float64(s.Room.Bytes))
	}
	if !s.Uncounted {
		out.gauge("stored_bytes", "Bytes on the nodes, before coding, with garbage and unfinished uploads.", float64(s.StoredBytes))
		out.gauge("three_site_bytes", "Bytes stored on three sites, while one was out.", float64(s.ThreeSiteBytes))
		out.gauge("spare_bytes", "Bytes of spare parities, which count as free room.", float64(s.Spares.Bytes))
		out.gauge("spares_ready_ratio", "The share of the coded data whose spare parities are all there.", s.Spares.ReadyShare)
	}
	if damaged := monitor.Damaged(s); damaged > 0 || !s.Uncounted {
		out.gauge("damaged_stripes", "Stripes that lack a fragment.", float64(damaged))
	}
	for margin, n := range s.StripesByMargin {
		out.gauge("stripes", "Stripes, by how many more losses they are sure to survive.", float64(n),
			"margin", strconv.Itoa(margin))
	}
	if margin, stripes := monitor.LowestMargin(s); stripes > 0 {
		out.gauge("lowest_margin", "The margin of the most endangered stripe.", float64(margin))
	}
}

// problems always has a series for each severity, so that "none" differs from "not exported".
func (out sink) problems(problems []report.Problem) {
	counts := map[report.Problem]int{{Kind: "none", Severity: report.Error}: 0, {Kind: "none", Severity: report.Warning}: 0}
	for _, p := range problems {
		counts[report.Problem{Kind: p.Kind, Severity: p.Severity}]++
	}
	for p, n := range counts {
		out.gauge("problems", "Problems that the status lists.", float64(n), "kind", string(p.Kind), "severity", string(p.Severity))
	}
}

func (out sink) group(g report.Group) {
	gauge := func(name, help string, value float64) { out.gauge("metadata_"+name, help, value, "group", g.Name) }
	gauge("members", "Members of an etcd group.", float64(g.Members))
	gauge("members_up", "Members that answer.", float64(g.MembersUp))
	gauge("quorum", "1 if the group has its quorum.", truth(g.Quorum))
	gauge("writable", "1 if the group took a trial write.", truth(g.Writable()))
	if g.Quorum {
		gauge("objects", "Objects in the group.", float64(g.Objects))
	}
	if g.Used > 0 {
		gauge("used_bytes", "The size of the largest member's database.", float64(g.Used))
	}
	gauge("quota_bytes", "The size at which the group refuses writes, or 0 if that is unknown.", float64(g.Quota))
}

func (out sink) backlog(b report.Backlog) {
	gauge := func(name, help string, value float64) { out.gauge("backlog_"+name, help, value, "backlog", b.Name) }
	gauge("waiting", "Pieces of background work that are due.", float64(b.Waiting))
	gauge("oldest_seconds", "For how long some of that work has been due.", b.OldestSeconds)
	gauge("shrinking", "1 if the backlog has become shorter in the last hour.", truth(b.Trend == report.Shrinking))
	gauge("late", "1 if the backlog is far older than it should get, and not shrinking.", truth(b.Late))
}

func (out sink) repair(s *report.Status) {
	r := s.Repair
	if monitor.Reporting(s) > 0 {
		out.gauge("repair_remaining_bytes", "Bytes left to rebuild.", float64(r.RemainingBytes))
		out.gauge("repair_remaining_seconds", "Time left at the present rate, or 0 if there is no estimate.", r.SecondsLeft)
	}
	out.counter("repair_rebuilt_bytes_total", "Bytes of fragments rebuilt.", r.RebuiltBytes)
	out.counter("repair_cross_site_bytes_total", "Bytes of pieces that repair sent between sites.", r.CrossSiteBytes)
	out.counter("repair_offloaded_bytes_total", "Bytes between sites that were added by decoding clients' reads outside a site under repair.", r.OffloadedBytes)
	out.counter("repair_offloaded_reads_total", "Reads that were decoded outside a site under repair.", r.OffloadedReads)
	out.counter("repair_same_site_bytes_total", "Bytes that repair sent inside sites.", r.SameSiteBytes)
	out.counter("repair_disk_bytes_total", "Bytes that repair read and wrote.", r.DiskBytes)
	for yardstick, bytes := range map[string]int64{
		"optimum": r.OptimumCrossSiteBytes, "planned": r.PlannedCrossSiteBytes,
		"reed_solomon": r.ReedSolomonBytes, "reed_solomon_sums": r.ReedSolomonSumsBytes,
	} {
		out.counter("repair_yardstick_bytes_total", "What the same repairs would send between sites, by another measure.",
			bytes, "yardstick", yardstick)
	}
}

func (out sink) site(s report.Site) {
	out.gauge("site_reachable", "1 if the site answers.", truth(s.Reachable), "site", s.Name)
	out.gauge("site_maintenance_ratio", "The share of its nodes that are in maintenance.", s.Maintenance, "site", s.Name)
	if !s.Reachable {
		return
	}
	out.gauge("site_gateways", "Gateways that answer.", float64(s.Gateways), "site", s.Name)
	out.gauge("site_used_bytes", "Disk space in use.", float64(s.Used), "site", s.Name)
	out.gauge("site_capacity_bytes", "Disk space in all.", float64(s.Capacity), "site", s.Name)
	out.gauge("site_room_bytes", "Disk space that clients may still fill, beside the room kept to rebuild a rack.", float64(s.Room), "site", s.Name)
	out.gauge("site_clock_skew_seconds", "How far ahead the site's worst clock is.", float64(s.ClockSkew)/1000, "site", s.Name)
	out.gauge("site_unreferenced_stripes", "Stripes kept for the grace period.", float64(s.Unreferenced.Stripes), "site", s.Name)
	out.gauge("site_unreferenced_bytes", "Disk space of the stripes that are kept for the grace period.", float64(s.Unreferenced.Bytes), "site", s.Name)
	out.gauge("site_write_once_erasing_stripes", "Stripes of write-once buckets that the metadata has given up.",
		float64(s.Unreferenced.WriteOnce), "site", s.Name)
	out.gauge("site_erasing_stopped", "1 if an unusual amount is unreferenced.", truth(s.Unreferenced.Stopped), "site", s.Name)
	out.counter("site_audit_passes_total", "Times that all disks were compared with the catalog.", int64(s.Audit.Passes), "site", s.Name)
	for class, share := range map[string]float32{"clients": s.Disks.Mean.Clients, "repair": s.Disks.Mean.Repair, "upkeep": s.Disks.Mean.Upkeep} {
		out.gauge("site_disk_time_ratio", "The share of its time that the average disk spends on each kind of work.", float64(share),
			"site", s.Name, "class", class)
	}
	builds := map[report.Runs]int{}
	for _, r := range s.Running {
		if r.Version != "" {
			builds[report.Runs{Version: r.Version, Commit: r.Commit}] += r.Count
		}
	}
	for b, n := range builds {
		out.gauge("site_processes", "Processes, by the regrow that they run.", float64(n), "site", s.Name, "version", b.Version, "commit", b.Commit)
	}
	states := map[string]int{}
	for _, state := range health.Words {
		states[state] = 0
	}
	maps.Copy(states, s.States)
	for state, n := range states {
		out.gauge("site_nodes", "Nodes, by state.", float64(n), "site", s.Name, "state", state)
	}
}

func (out sink) link(l report.Link) {
	if l.State != report.LinkUnknown {
		out.gauge("link_up", "1 if the two sites' gateways reach each other.", truth(l.State == report.LinkUp), "from", l.From, "to", l.To)
	}
	if l.Rate > 0 {
		out.gauge("link_capacity_bytes_per_second", "A link's rate.", float64(l.Rate), "from", l.From, "to", l.To)
	}
	if l.RepairBudget > 0 {
		out.gauge("link_repair_budget_bytes_per_second", "What repair may take of a link.", float64(l.RepairBudget),
			"from", l.From, "to", l.To)
	}
}
