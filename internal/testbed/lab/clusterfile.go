package lab

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// format writes a lab's cluster as the file that an operator would have written.
func format(c *topology.Cluster) []byte {
	w := &bytes.Buffer{}
	t := c.Timing
	fmt.Fprintf(w, "# A lab's cluster file. `regrow lab add-node` and `remove-node` write it anew.\n")
	fmt.Fprintf(w, "version: %d\nname: %s\nregion: %s\n", topology.Format, c.Name, c.Region)
	fmt.Fprintf(w, "domains: [%s]\n", strings.Join(c.Domains, ", "))
	if len(c.Webhooks) > 0 { // releases before 0.3.0 do not know the setting
		fmt.Fprintln(w, "webhooks:")
	}
	for _, hook := range c.Webhooks {
		fmt.Fprintf(w, "  - {name: %q, url: %q}\n", hook.Name, hook.URL)
	}
	if c.Word != 0 {
		fmt.Fprintf(w, "fragments_per_word: %d\n", c.Word)
	}
	fmt.Fprintf(w, "profile: %q\nfragments_per_site: %d\nlocal_parities: %d\ncopies_up_to: %s\n",
		c.Profile, c.PerSite, code.UsualParities+c.Extra, units.Exact(c.CopiesUpTo))
	fmt.Fprintf(w, "pack_up_to: %s\n", units.Exact(c.PackUpTo))
	if c.Placement != topology.Auto { // releases before 0.3.0 do not know that value
		fmt.Fprintf(w, "placement: %v\n", c.Placement)
	}
	if c.Spares != c.UsualSpares() { // releases before 0.3.0 do not know the setting
		fmt.Fprintf(w, "spares: %d\n", c.Spares)
	}
	fmt.Fprintf(w, "repair_share: %v\nscrub_rate: %s\ncache: %s\n", c.RepairShare, units.Exact(c.ScrubRate), units.Exact(c.CacheBytes))
	if c.DiskCacheBytes != 0 {
		fmt.Fprintf(w, "disk_cache: %s\n", units.Exact(c.DiskCacheBytes))
	}
	fmt.Fprintf(w, "gateway_memory: %s\nnode_memory: %s\nhour_worth: %v\n", units.Exact(c.GatewayMemory), units.Exact(c.NodeMemory), c.HourWorth)
	fmt.Fprintf(w, "timing: {dead_after: %v, reclaim_after: %v, abandon_after: %v, grace_period: %v, audit_every: %v, pack_after: %v",
		t.DeadAfter, t.ReclaimAfter, t.AbandonAfter, t.Grace, t.AuditEvery, t.PackAfter)
	if t.LifecycleDay != topology.WholeDay { // releases before 0.3.0 do not know the setting
		fmt.Fprintf(w, ", lifecycle_day: %v", t.LifecycleDay)
	}
	fmt.Fprintln(w, "}")
	fmt.Fprintf(w, "steps: {page: %d, batch: %d, slice: %d}\n", c.Steps.Page, c.Steps.Batch, c.Steps.Slice)
	formatLinks(w, c)
	fmt.Fprintln(w, "sites:")
	for _, s := range c.Sites {
		formatSite(w, s)
	}
	fmt.Fprintf(w, "etcd:\n  quota: %s\n  map:\n", units.Exact(c.Quota))
	formatGroup(w, "    ", c, c.Groups[0])
	fmt.Fprintln(w, "  catalog:")
	for _, g := range c.Groups[1:] {
		fmt.Fprintf(w, "    - name: %s\n", g.Name)
		formatGroup(w, "      ", c, g)
	}
	if l := c.Ledgers; c.OnLedgers() {
		fmt.Fprintf(w, "ledgers:\n  memory: %s\n  capacity: %s\n", units.Exact(l.Memory), units.Exact(l.Capacity))
		formatGroup(w, "  ", c, &topology.Group{Members: l.Members})
	}
	return w.Bytes()
}

func formatLinks(w io.Writer, c *topology.Cluster) {
	usual := topology.Link{Rate: c.Links[0][1].Rate, PricePerGB: pricePerGB}
	fmt.Fprintf(w, "links:\n  rate: %dB\n  price_per_gb: %v\n  inside_price_per_gb: %v\n  except:\n",
		usual.Rate, usual.PricePerGB, c.Links[0][0].PricePerGB)
	for _, from := range c.Sites {
		for _, to := range c.Sites {
			if l := c.Links[from.ID][to.ID]; from != to && l != usual {
				fmt.Fprintf(w, "    - {from: %s, to: %s, rate: %dB, price_per_gb: %v}\n",
					from.Name, to.Name, l.Rate, l.PricePerGB)
			}
		}
	}
}

func formatSite(w io.Writer, s *topology.Site) {
	fmt.Fprintf(w, "  - name: %s\n    proxy: %q\n", s.Name, s.Proxy)
	if s.State != topology.Active {
		fmt.Fprintf(w, "    state: %v\n", s.State)
	}
	if s.State == topology.Retired {
		return
	}
	fmt.Fprintln(w, "    gateways:")
	for _, p := range s.Gateways {
		fmt.Fprintf(w, "      - {%s}\n", formatProcess(p))
	}
	fmt.Fprintln(w, "    healers:")
	for _, p := range s.Healers {
		fmt.Fprintf(w, "      - {%s}\n", formatProcess(p))
	}
	fmt.Fprintln(w, "    racks:")
	for _, rack := range racksOf(s) {
		fmt.Fprintf(w, "      - name: %q\n        nodes:\n", rack)
		nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *topology.Process) bool { return n.Rack != rack })
		// Every process parses the file, and ranges make that several times faster in a large lab.
		for len(nodes) > 0 {
			count := 1
			for count < len(nodes) && follows(s, nodes[count-1], nodes[count]) {
				count++
			}
			entry := *nodes[0]
			if last := nodes[count-1]; count > 1 {
				host, port := splitAddr(entry.Addr)
				entry.Name = fmt.Sprintf("%s-node{%03d..%03d}", s.Name, nodeNumber(s, &entry), nodeNumber(s, last))
				entry.Addr = fmt.Sprintf("%s:{%d..%d}", host, port, port+count-1)
			}
			fmt.Fprintf(w, "          - {%s, capacity: %s, disk_rate: %s}\n",
				formatProcess(&entry), units.Exact(entry.Capacity), units.Exact(entry.DiskRate))
			nodes = nodes[count:]
		}
	}
}

// follows reports whether b is a with the next number and the next port.
func follows(s *topology.Site, a, b *topology.Process) bool {
	host, port := splitAddr(a.Addr)
	next, number := *a, nodeNumber(s, a)
	next.Name, next.ID, next.Addr = nodeName(s, number+1), b.ID, fmt.Sprintf("%s:%d", host, port+1)
	return a.Name == nodeName(s, number) && next == *b
}

// nodeNumber undoes nodeName, and gives 0 for any other name.
func nodeNumber(s *topology.Site, n *topology.Process) (number int) {
	fmt.Sscanf(n.Name, s.Name+"-node%d", &number)
	return number
}

func racksOf(s *topology.Site) []string {
	var racks []string
	for _, n := range s.Nodes {
		if !slices.Contains(racks, n.Rack) {
			racks = append(racks, n.Rack)
		}
	}
	return racks
}

func formatGroup(w io.Writer, indent string, c *topology.Cluster, g *topology.Group) {
	if len(g.Endpoints) > 0 {
		fmt.Fprintf(w, "%sendpoints:\n", indent)
	} else if len(g.Members) > 0 {
		fmt.Fprintf(w, "%smembers:\n", indent)
	}
	for _, url := range g.Endpoints {
		fmt.Fprintf(w, "%s  - %q\n", indent, url)
	}
	for _, m := range g.Members {
		fmt.Fprintf(w, "%s  - {%s, site: %s}\n", indent, formatProcess(m), c.Sites[m.Site].Name)
	}
}

func formatProcess(p *topology.Process) string {
	var fields []string
	for _, f := range [][2]string{
		{"name", p.Name}, {"addr", p.Addr}, {"s3", p.S3Addr}, {"peer", p.PeerAddr}, {"catalog", p.CatalogAddr}, {"metrics", p.MetricsAddr},
	} {
		if f[1] != "" {
			fields = append(fields, fmt.Sprintf("%s: %q", f[0], f[1]))
		}
	}
	return strings.Join(fields, ", ")
}
