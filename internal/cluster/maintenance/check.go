package maintenance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

// Verdict is what would be left without a part, the parts already in maintenance, and all that is down.
type Verdict struct {
	Name       string   `json:"name"`
	Nodes      []string `json:"nodes"`
	Others     []string `json:"other_processes,omitempty"` // that stop with those machines
	Safe       bool     `json:"safe"`
	Refusals   []string `json:"refusals,omitempty"` // whole sentences
	Margin     int      `json:"margin"`             // the least of any volume that the part has a slot of
	WriteSites int      `json:"write_sites"`
	Groups     []Group  `json:"metadata"` // but not those on the user's own etcd, whose machines are not known
}

// Group is what would be left of an etcd group.
type Group struct {
	Name    string `json:"group"`
	Members int    `json:"members"`
	Left    int    `json:"members_left"`
}

type check struct {
	Verdict
	cluster *topology.Cluster
	status  *report.Status
	part    topology.Part
	parts   []topology.Part // that one, and those already in maintenance
}

// Check says whether a part can be stopped now. The status must have its detail.
func Check(c *topology.Cluster, volumes map[volume.ID]*volume.Volume, s *report.Status, open Windows, part topology.Part) Verdict {
	k := check{Verdict{Name: part.Name}, c, s, part, append(open.parts(c), part)}
	for _, p := range c.Processes() {
		if p.Role == topology.Node && part.Takes(p) {
			k.Nodes = append(k.Nodes, p.Name)
		} else if part.Takes(p) {
			k.Others = append(k.Others, p.Name)
		}
	}
	missing, views := k.nodes()
	k.data(volumes, missing)
	writes := placement.NewHealth(c, views)
	k.WriteSites = writes.Sites()
	if err := writes.Refusal(); err != nil {
		k.refuse("Writes would be refused: %v.", err)
	}
	for _, g := range c.Groups {
		k.quorum(g)
	}
	k.Safe = len(k.Refusals) == 0
	return k.Verdict
}

func (k *check) refuse(format string, args ...any) {
	k.Refusals = append(k.Refusals, fmt.Sprintf(format, args...))
}

func (k *check) taken(p *topology.Process) bool {
	return slices.ContainsFunc(k.parts, func(part topology.Part) bool { return part.Takes(p) })
}

// nodes gives those whose slots could not be counted on, and how the sites that are left would look.
func (k *check) nodes() (missing map[topology.NodeID]bool, views map[topology.SiteID]placement.View) {
	missing, views = make(map[topology.NodeID]bool), make(map[topology.SiteID]placement.View)
	for _, site := range k.cluster.Sites {
		states := make(map[string]string)
		for _, reported := range k.status.Sites {
			if reported.Name == site.Name && k.serves(site, reported) {
				for _, n := range reported.Nodes {
					states[n.Name] = n.State
				}
			}
		}
		var view placement.View
		for _, n := range site.Nodes {
			state, known := states[n.Name]
			down := !known || !monitor.Answers(state) || k.taken(n)
			if down {
				view.Down = append(view.Down, n.ID)
			}
			missing[n.ID] = down || state == "catching-up"
		}
		views[site.ID] = view
	}
	return missing, views
}

// serves says that a site would keep a gateway and a healer. Its nodes are of no use without them.
func (k *check) serves(site *topology.Site, now report.Site) bool {
	gateways := now.Gateways // the status does not say which answer, so any that the part takes may be among them
	for _, g := range site.Gateways {
		if k.part.Takes(g) {
			gateways--
		}
	}
	stays := func(p *topology.Process) bool { return !k.taken(p) }
	return gateways > 0 && slices.ContainsFunc(site.Gateways, stays) && slices.ContainsFunc(site.Healers, stays)
}

// data demands the margin below which the healer would rebuild the part's slots after all.
func (k *check) data(volumes map[volume.ID]*volume.Volume, missing map[topology.NodeID]bool) {
	own := Windows{k.part.Name: 0}.Nodes(k.cluster)
	whole, _ := code.New(k.cluster.Shape(placement.FullWidth(k.cluster))) // parsing has checked it
	k.Margin = whole.Tolerance()
	short := 0
	for _, v := range volumes {
		if slices.ContainsFunc(v.Nodes, func(id topology.NodeID) bool { return own[id] }) {
			margin := v.Code().Margin(v.Where(func(id topology.NodeID) bool { return missing[id] || k.cluster.Node(id) == nil }))
			k.Margin = min(k.Margin, margin)
			if margin < schedule.SafeMargin {
				short++
			}
		}
	}
	if short > 0 {
		k.refuse("The margin of %s would fall below %d, to as little as %d.", monitor.Plural(short, "volume"), schedule.SafeMargin, k.Margin)
	}
}

func (k *check) quorum(g *topology.Group) {
	if len(g.Members) == 0 {
		return
	}
	i := slices.IndexFunc(k.status.Metadata, func(now report.Group) bool { return now.Name == g.Name })
	var gone []string
	for _, m := range g.Members {
		if i < 0 || slices.Contains(k.status.Metadata[i].Down, m.Name) || k.taken(m) {
			gone = append(gone, m.Name)
		}
	}
	left := len(g.Members) - len(gone)
	k.Groups = append(k.Groups, Group{g.Name, len(g.Members), left})
	if 2*left <= len(g.Members) {
		k.refuse("Metadata group %s would have no quorum without %s.", g.Name, strings.Join(gone, ", "))
	}
}
