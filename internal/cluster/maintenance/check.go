package maintenance

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/outlook"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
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
	now  *outlook.Outlook // in which the part is away already
	part topology.Part
}

// Check says whether a part can be stopped now. The status must have its detail.
func Check(c *topology.Cluster, volumes map[volume.ID]*volume.Volume, s *report.Status, open Windows, part topology.Part) Verdict {
	now := outlook.New(outlook.Facts{Cluster: c, Status: s, Volumes: volumes, Away: append(open.Parts(c), part)})
	k := check{Verdict{Name: part.Name}, now, part}
	for _, p := range c.Processes() {
		if p.Role == topology.Node && part.Takes(p) {
			k.Nodes = append(k.Nodes, p.Name)
		} else if part.Takes(p) {
			k.Others = append(k.Others, p.Name)
		}
	}
	k.data()
	writes := now.Writes(c)
	k.WriteSites = writes.Sites()
	before := outlook.New(outlook.Facts{Cluster: c, Status: s, Away: open.Parts(c)}).Writes(c)
	fullAlready := errors.Is(before.Refusal(), stripe.ErrNoSpace) // which must not keep its disks from being replaced
	if err := writes.Refusal(); err != nil && !(fullAlready && errors.Is(err, stripe.ErrNoSpace)) {
		k.refuse("Writes would be refused: %v.", err)
	}
	for _, g := range c.Quorums() {
		k.quorum(g)
	}
	for _, l := range s.CutLinks() {
		k.refuse("The link between %s and %s is cut, so their clients already do without a site.", l.From, l.To)
	}
	k.Safe = len(k.Refusals) == 0
	return k.Verdict
}

func (k *check) refuse(format string, args ...any) {
	k.Refusals = append(k.Refusals, fmt.Sprintf(format, args...))
}

// data demands the margin below which the healer would rebuild the part's slots after all.
func (k *check) data() {
	c := k.now.Cluster
	own := Windows{k.part.Name: 0}.Nodes(c)
	whole, _ := code.New(c.Shape(placement.FullWidth(c))) // parsing has checked it
	k.Margin = whole.Tolerance()
	short := 0
	for _, v := range k.now.Volumes {
		if slices.ContainsFunc(v.Nodes, func(id topology.NodeID) bool { return own[id] }) {
			margin := v.Code().Margin(k.now.Lost(v))
			k.Margin = min(k.Margin, margin)
			if margin < volume.SafeMargin {
				short++
			}
		}
	}
	if short > 0 {
		k.refuse("The margin of %s would fall below %d, to as little as %d.", units.Plural(short, "volume"), volume.SafeMargin, k.Margin)
	}
}

func (k *check) quorum(g *topology.Group) {
	if len(g.Members) == 0 {
		return
	}
	var gone []string
	for _, m := range g.Members {
		if !k.now.Votes(g, m) {
			gone = append(gone, m.Name)
		}
	}
	left := len(g.Members) - len(gone)
	k.Groups = append(k.Groups, Group{g.Name, k.now.Seats(g), left})
	if 2*left <= k.now.Seats(g) {
		k.refuse("Metadata group %s would have no quorum without %s.", g.Name, strings.Join(gone, ", "))
	}
}
