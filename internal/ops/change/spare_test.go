package change

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A cluster that had two catalog groups before its migration has a spare one, which no status reports.
func TestASpareGroupMayLoseItsMembersOnceTheLedgersServe(t *testing.T) {
	keep := func(group, n int) func(*topology.Cluster) {
		return func(c *topology.Cluster) { c.Groups[group].Members = c.Groups[group].Members[:n] }
	}
	for name, k := range map[string]struct {
		edit    func(*topology.Cluster)
		closed  bool
		refusal string
	}{
		"all go":                  {edit: keep(2, 0)},
		"one is replaced":         {edit: func(c *topology.Cluster) { c.Groups[2].Members[0].Name += "-new" }},
		"the quota is lowered":    {edit: func(c *topology.Cluster) { c.Quota /= 2 }},
		"all go in mid-migration": {edit: keep(2, 0), closed: true, refusal: "until `regrow migrate` has ended"},
		"some go":                 {edit: keep(2, 3), refusal: "members of spare cannot change"},
		"those of the log go":     {edit: keep(1, 0), refusal: "members of cat cannot change"},
	} {
		r := propose(t, func(p *Proposal) {
			for _, c := range []*topology.Cluster{p.Was, p.Is} {
				g := &topology.Group{Name: "spare"}
				for i := range 5 {
					g.Members = append(g.Members, &topology.Process{Name: fmt.Sprint("spare", i), Role: topology.Meta, Site: topology.SiteID(i % 4)})
				}
				c.Groups = append(c.Groups, g)
				c.Index()
			}
			p.Status.Metadata[0].Used, p.Status.Metadata[1].Used = 1, 1
			p.Status.Metadata = append(p.Status.Metadata, report.Group{Name: topology.LedgersGroup, Quorum: !k.closed})
			k.edit(p.Is)
		})
		if got := strings.Join(r.Refusals, " "); (got == "") != (k.refusal == "") || !strings.Contains(got, k.refusal) {
			t.Errorf("%s: the refusals are %q, want %q", name, got, k.refusal)
		}
	}
}
