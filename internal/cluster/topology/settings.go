package topology

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
)

// Effect is how a setting's new value comes into force. The zero value is at once.
type Effect struct {
	Fixed   bool   `json:"fixed,omitempty"`       // never: stored data or a running group could not follow
	Restart []Role `json:"restart,omitempty"`     // when the processes of these roles next start
	Own     bool   `json:"restart_own,omitempty"` // when the process that it belongs to next starts
}

var live, fixed, ownRestart = Effect{}, Effect{Fixed: true}, Effect{Own: true}

func restart(roles ...Role) Effect { return Effect{Restart: roles} }

// etcdClients connect to the endpoints that they know when they start.
var etcdClients = restart(Gateway, Healer, Ledger)

// A setting is read from a T as a value that can be compared, and that prints well.
type setting[T any] struct {
	name   string
	effect Effect
	of     func(T) any
}

// The tables have every setting of the cluster file. A test changes each field in turn to see that.
var (
	clusterSettings = []setting[*Cluster]{
		{"name", fixed, func(c *Cluster) any { return c.Name }},
		{"etcd groups", fixed, func(c *Cluster) any { return strings.Join(c.Stamp().Groups, ", ") }},
		{"region", restart(Gateway), func(c *Cluster) any { return c.Region }},
		{"domains", live, func(c *Cluster) any { return strings.Join(c.Domains, ", ") }},
		{"webhooks", live, func(c *Cluster) any { return c.webhookList() }},
		{"profile", live, func(c *Cluster) any { return c.Profile }},
		{"fragments_per_word", live, func(c *Cluster) any { return c.fragmentsPerWord() }},
		{"fragments_per_site", live, func(c *Cluster) any { return c.PerSite }},
		{"local_parities", live, func(c *Cluster) any { return code.UsualParities + c.Extra }},
		{"placement", live, func(c *Cluster) any { return c.Placement }},
		{"spares", live, func(c *Cluster) any { return c.Spares }},
		{"pack_up_to", live, func(c *Cluster) any { return size(c.PackUpTo) }},
		{"copies_up_to", live, func(c *Cluster) any { return size(c.CopiesUpTo) }},
		{"repair_share", live, func(c *Cluster) any { return c.RepairShare }},
		{"hour_worth", live, func(c *Cluster) any { return c.HourWorth }},
		{"scrub_rate", live, func(c *Cluster) any { return speed(c.ScrubRate) }},
		{"cache", restart(Gateway), func(c *Cluster) any { return size(c.CacheBytes) }},
		{"disk_cache", restart(Gateway), func(c *Cluster) any { return size(c.DiskCacheBytes) }},
		{"disk_cache_dir", restart(Gateway), func(c *Cluster) any { return c.DiskCacheDir }},
		{"gateway_memory", restart(Gateway), func(c *Cluster) any { return size(c.GatewayMemory) }},
		{"access_log", live, func(c *Cluster) any { return size(c.AccessLog) }},
		{"node_memory", restart(Node), func(c *Cluster) any { return size(c.NodeMemory) }},
		{"quota", restart(Meta), func(c *Cluster) any { return size(c.Quota) }},
		{OnLedgersSetting, fixed, func(c *Cluster) any { return c.OnLedgers() }},
		{"ledgers", live, func(c *Cluster) any { return sortedNames(c.Ledgers.Members) }},
		{"ledgers' memory", restart(Ledger), func(c *Cluster) any { return size(c.Ledgers.Memory) }},
		{"ledgers' capacity", live, func(c *Cluster) any { return size(c.Ledgers.Capacity) }},
		{"dead_after", live, func(c *Cluster) any { return c.Timing.DeadAfter }},
		{"reclaim_after", live, func(c *Cluster) any { return c.Timing.ReclaimAfter }},
		{"pack_after", live, func(c *Cluster) any { return c.Timing.PackAfter }},
		{"abandon_after", live, func(c *Cluster) any { return c.Timing.AbandonAfter }},
		{"grace_period", live, func(c *Cluster) any { return c.Timing.Grace }},
		{"audit_every", live, func(c *Cluster) any { return c.Timing.AuditEvery }},
		{"lifecycle_day", fixed, func(c *Cluster) any { return c.Timing.LifecycleDay }},
		{"steps", restart(Node, Healer), func(c *Cluster) any { return c.Steps }},
		{"workload", live, func(c *Cluster) any { return c.Workload }},
	}
	siteSettings = []setting[*Site]{
		{"state", live, func(s *Site) any { return s.State }},
		{"proxy", restart(Gateway, Healer, Meta, Ledger), func(s *Site) any { return s.Proxy }},
	}
	linkSettings = []setting[Link]{
		{"rate", live, func(l Link) any { return speed(l.Rate) }},
		{"price_per_gb", live, func(l Link) any { return l.PricePerGB }},
	}
	groupSettings = []setting[*Group]{
		{"number of members", fixed, func(g *Group) any { return len(g.Members) }},
		{"members", live, func(g *Group) any { return sortedNames(g.Members) }},
		{"endpoints", etcdClients, func(g *Group) any { return strings.Join(g.Endpoints, ", ") }},
	}
	processSettings = []setting[placed]{
		{"role", fixed, func(p placed) any { return p.Role }},
		{"site", fixed, func(p placed) any { return p.site }},
		{"group", fixed, func(p placed) any { return p.group }},
		{"rack", live, func(p placed) any { return p.Rack }},
		{"capacity", ownRestart, func(p placed) any { return size(p.Capacity) }},
		{"disk_rate", ownRestart, func(p placed) any { return speed(p.DiskRate) }},
		{"s3", ownRestart, func(p placed) any { return p.S3Addr }},
		{"metrics", ownRestart, func(p placed) any { return p.MetricsAddr }},
		{"addr", ownRestart, func(p placed) any { return only(p.Role != Meta, p.Addr) }},
		{"client address", fixed, func(p placed) any { return only(p.Role == Meta, p.Addr) }},
		{"catalog", fixed, func(p placed) any { return p.CatalogAddr }},
		{"peer", fixed, func(p placed) any { return p.PeerAddr }},
	}
)

type (
	size  int64
	speed int64
)

func (s size) String() string  { return units.Bytes(int64(s)) }
func (s speed) String() string { return units.Rate(int64(s)) }

func only(when bool, text string) string {
	if when {
		return text
	}
	return ""
}

func sortedNames(processes []*Process) string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Name)
	}
	slices.Sort(all)
	return strings.Join(all, ", ")
}

// placed is a process with what the file says of it by where it is listed.
type placed struct {
	*Process
	site, group string
}

func (c *Cluster) place(p *Process) placed {
	at := placed{Process: p, site: c.Sites[p.Site].Name}
	for _, g := range c.Groups {
		if p.Role == Meta && slices.Contains(g.Members, p) {
			at.group = g.Name
		}
	}
	return at
}

func (p placed) String() string {
	return fmt.Sprintf("%s in site %s", p.Role, p.site) + only(p.Role == Node, ", rack "+p.Rack) + only(p.Role == Meta, ", group "+p.group)
}

// SitesSetting names the Difference between two lists of sites. It is fixed unless the later list only adds to the earlier.
const SitesSetting = "sites"

// Difference is one setting that two topologies disagree on. The setting "process" is one that only one of them has.
type Difference struct {
	Setting string   `json:"setting"`
	Of      []string `json:"of,omitempty"` // the sites, links, groups or processes in which it changes alike
	Was     string   `json:"was"`
	Is      string   `json:"is"`
	Effect
}

type differences []Difference

func (all *differences) add(d Difference, of ...string) {
	i := slices.IndexFunc(*all, func(o Difference) bool { return o.Setting == d.Setting && o.Was == d.Was && o.Is == d.Is })
	if i < 0 {
		i, *all = len(*all), append(*all, d)
	}
	(*all)[i].Of = append((*all)[i].Of, of...)
}

func compare[T any](all *differences, table []setting[T], was, is T, of ...string) {
	for _, s := range table {
		if a, b := s.of(was), s.of(is); a != b {
			all.add(Difference{Setting: s.name, Was: fmt.Sprintf("%+v", a), Is: fmt.Sprintf("%+v", b), Effect: s.effect}, of...)
		}
	}
}

// Compare lists what changes from one topology to another. If their stamps differ, it leaves the sites, links, groups
// and processes out, since those cannot be paired.
func Compare(was, is *Cluster) []Difference {
	var all differences
	compare(&all, clusterSettings, was, is)
	if before, after := was.Stamp(), is.Stamp(); !slices.Equal(before.Sites, after.Sites) {
		effect := Effect{Fixed: before.checkSites(after.Sites) != nil}
		all.add(Difference{Setting: SitesSetting, Was: strings.Join(before.Sites, ", "), Is: strings.Join(after.Sites, ", "), Effect: effect})
	}
	if was.Stamp().Check(is) != nil {
		return all
	}
	common := is.Sites[:len(was.Sites)]
	for i, from := range common {
		compare(&all, siteSettings, was.Sites[i], from, from.Name)
		for j, to := range common {
			compare(&all, linkSettings, was.Links[i][j], is.Links[i][j], from.Name+"→"+to.Name)
		}
	}
	for i, g := range is.Groups {
		compare(&all, groupSettings, was.Groups[i], g, g.Name)
	}
	for _, p := range was.Processes() {
		if next := is.Process(p.Name); next != nil {
			compare(&all, processSettings, was.place(p), is.place(next), p.Name)
		} else {
			all.add(Difference{Setting: "process", Was: was.place(p).String()}, p.Name)
		}
	}
	for _, p := range is.Processes() {
		if was.Process(p.Name) == nil {
			all.add(Difference{Setting: "process", Is: is.place(p).String()}, p.Name)
		}
	}
	return all
}

// Pending names the settings that wait for a restart of a process, which started with one topology and now has another.
func Pending(started, now *Cluster, p *Process) (settings []string) {
	for _, d := range Compare(started, now) {
		elsewhere := d.Setting == "proxy" && !slices.Contains(d.Of, started.Sites[p.Site].Name)
		if slices.Contains(d.Restart, p.Role) && !elsewhere || d.Own && slices.Contains(d.Of, p.Name) {
			settings = append(settings, d.Setting)
		}
	}
	slices.Sort(settings)
	return slices.Compact(settings)
}
