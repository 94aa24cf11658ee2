package topology_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// mover takes the steps of `regrow drain SITE` one by one.
type mover struct {
	*labtest.Cluster
	t      *testing.T
	client *admin.Client
}

func newMover(t *testing.T, c *labtest.Cluster) mover {
	client, err := c.Admin()
	c.Must(err)
	t.Cleanup(client.Close)
	return mover{c, t, client}
}

func (m mover) set(site string, state topology.SiteState) {
	m.t.Helper()
	m.Note("site %s is to be %v", site, state)
	ctx := m.t.Context()
	m.Must(m.client.Insist(ctx, func() (*admin.Reviewed, error) { return m.client.ReviewSiteState(ctx, site, state) }))
}

func (m mover) reseat(site string) {
	m.t.Helper()
	m.Must(lab.Reseat(m.t.Context(), m.client, site, m.Sim.Settle))
}

// whole says that the cluster is healthy, with just these sites and every member of the metadata.
func whole(sites string) func(*report.Status) bool {
	return func(s *report.Status) bool {
		named := func(site report.Site, name string) bool { return site.Name == name }
		short := func(g report.Group) bool { return g.MembersUp < g.Members }
		linked := len(s.Links) == len(s.Sites)*(len(s.Sites)-1)
		return s.Healthy && linked && slices.EqualFunc(s.Sites, strings.Fields(sites), named) && !slices.ContainsFunc(s.Metadata, short)
	}
}

func TestASiteJoinsWhileAnotherIsCutOff(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e5, fixture.SmallObjects)
		c.Lab("pause", "b")
		c.AddSite("e")
		c.Await("writes go to four sites", func(s *report.Status) bool { return s.WriteSites == 4 })
		c.Lab("resume", "b")
		c.Await("there are five sites", whole("a b c d e"))
		c.FillAt(c.At("b", "e"), 1e5, fixture.SmallObjects)
		c.Verify(c.Clients)
	})
}

func TestASiteThatNeverStartedIsTakenOutAgain(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.Sim.ListSite("e"))
		m := newMover(t, c)
		m.set("e", topology.Draining)
		m.set("e", topology.Retired)
		c.Lab("restart", c.Sites...)
		c.Await("nothing is wrong", func(s *report.Status) bool { return whole("a b c d")(s) && len(s.Problems) == 0 })
		c.Fill(1e5, fixture.SmallObjects)
		c.Verify(c.Clients)
	})
}

func TestEveryMemberOfTheMetadataMovesWithNoRestart(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --sites 5", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e5, fixture.SmallObjects)
		m, first := newMover(t, c), c.Sim.Topology()
		for _, site := range slices.Backward(c.Sites) {
			m.reseat(site)
		}
		for _, g := range c.Await("the new members are up", whole("a b c d e")).Metadata {
			if i := slices.IndexFunc(g.Up, func(name string) bool { return first.Process(name) != nil }); i >= 0 {
				t.Errorf("%s is still a member", g.Up[i])
			}
		}
		c.Fill(1e5, fixture.SmallObjects)
		c.Verify(c.Clients)
	})
}
