package status_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// atEachSite checks the status that each site's first gateway gives.
func atEachSite(t *testing.T, c *labtest.Cluster, check func(s *report.Status)) {
	operator, file := fixture.Stolen(c, "admin")
	for _, site := range file.Sites {
		client := wire.NewClient(func() *topology.Cluster { return file }, site.ID, operator)
		s, err := protocol.Status.Call(t.Context(), client, wire.Control, site.Gateways[0], new(protocol.StatusRequest))
		client.Close()
		c.Must(err)
		check(s)
	}
}

func linksThatAre(state report.LinkState, s *report.Status) (links []string) {
	for _, l := range s.Links {
		if l.State == state {
			links = append(links, l.From+l.To)
		}
	}
	return links
}

func TestACutLinkGivesTheSameStatusAtEveryGateway(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --gateways-per-site 1 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, load.Sizes{Large: 1e6})
		stored := c.Healed().StoredBytes
		want := func(margin int, refusing string, down ...string) {
			t.Helper()
			time.Sleep(15 * time.Second)
			atEachSite(t, c, func(s *report.Status) {
				got := linksThatAre(report.LinkDown, s)
				if !slices.Equal(got, down) || len(s.CutLinks()) != len(down)/2 {
					t.Errorf("site %s finds %v down, and not %v", s.SeenFrom, got, down)
				}
				if unknown := linksThatAre(report.LinkUnknown, s); unknown != nil {
					t.Errorf("site %s does not know %v", s.SeenFrom, unknown)
				}
				refuse := ""
				for _, site := range s.Sites {
					if site.WritesRefused != "" {
						refuse += site.Name
					}
				}
				if lowest, _ := monitor.LowestMargin(s); lowest != margin || refuse != refusing {
					t.Errorf("with %v down, site %s finds a margin of %d, and writes refused in %q", down, s.SeenFrom, lowest, refuse)
				}
				named := slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.LinkCut })
				if s.Healthy != (refusing == "") || named != (down != nil) || monitor.Reporting(s) != 4 || monitor.Damaged(s) > 0 || s.StoredBytes != stored {
					t.Errorf("with %v down, site %s gives %+v", down, s.SeenFrom, s)
				}
			})
		}
		const b, cc, d topology.SiteID = 1, 2, 3
		c.Sim.Network.SetCut(cc, d, true) // one direction is enough to fail every call
		want(2, "", "cd", "dc")
		if _, err := c.Try("maintenance", "a", "--for", "1h"); err == nil {
			t.Error("site a may be stopped, which leaves the clients of c and d two sites each")
		}
		c.Sim.Network.SetCut(d, b, true)
		want(-1, "d", "bd", "cd", "db", "dc")
		c.Sim.Network.Rejoin(d)
		want(6, "")
	})
}

func TestWhatIsStoredIsUnknownWithoutTheNodes(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, load.Sizes{Large: 1e6})
		whole := c.Healed()
		want := func(when, stored string) {
			t.Helper()
			time.Sleep(20 * time.Second)
			if s := c.Status(); monitor.Stored(s) != stored || s.Sites[0].NodeCount != len(whole.Sites[0].Nodes) {
				t.Errorf("%s, %s is stored, and site a has %d nodes", when, monitor.Stored(s), s.Sites[0].NodeCount)
			}
		}
		c.Lab("cut", "a")
		want("with one site out", monitor.Stored(whole))
		c.Lab("cut", "b")
		want("with two sites out", "unknown")
		c.Lab("kill", labtest.Names(c.Processes("node", ""))...)
		c.Lab("restart", labtest.Names(c.Processes("healer", ""))...)
		c.Lab("join", "a")
		c.Lab("join", "b")
		c.Await("all healers", func(s *report.Status) bool { return monitor.Reporting(s) == 4 })
		want("under healers that have heard no node", "unknown")
	})
}

// The links into site a cost ten times the usual, but for one that is so dear that no plan uses it.
func TestTheBillChargesEachByteAtItsLinksPrice(t *testing.T) {
	flags := "--profile rs --nodes-per-site 12 --copies-up-to 0 --link-price a:b=0.2 --link-price a:c=0.2 --link-price a:d=60"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(40e6, load.Sizes{Large: 2e6})
		fullest := slices.MaxFunc(labtest.Site(c.Healed(), "a").Nodes, func(a, b report.Node) int { return int(a.Used - b.Used) })
		c.Lab("destroy", fullest.Name)
		c.AwaitState("dead", fullest.Name)
		r := c.Healed().Repair
		for name, perByte := range map[string]float64{
			"measured":               float64(r.CrossSiteCost) / float64(r.CrossSiteBytes),
			"Reed-Solomon":           float64(r.ReedSolomonCost) / float64(r.ReedSolomonBytes),
			"Reed-Solomon with sums": float64(r.ReedSolomonSumsCost) / float64(r.ReedSolomonSumsBytes),
			"optimum":                float64(r.OptimumCost) / float64(r.OptimumCrossSiteBytes),
		} {
			if !(math.Abs(perByte-0.2) < 0.001) {
				t.Errorf("%s: $%v a GB, in %+v", name, perByte, r.Totals)
			}
		}
		c.Lab("restart", labtest.Names(c.Processes("healer", ""))...)
		if after := c.Healed().Repair.Totals; after != r.Totals || r.PricedBytes != r.RebuiltBytes {
			t.Errorf("%+v became %+v under new healers", r.Totals, after)
		}
	})
}

func TestASiteThatIsCutOffIsNotToldToStartItsMembers(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Healed()
		c.Lab("cut", "c")
		time.Sleep(20 * time.Second)
		s := c.Status()
		for _, p := range s.Problems {
			if strings.Contains(p.Action, "Start") || p.Kind == report.MemberDown && !strings.Contains(p.Action, "site c can be reached. Check its links") {
				t.Errorf("the status advises: %s %s", p.Text, p.Action)
			}
		}
		if !fixture.Warns(s, report.MemberDown) {
			t.Errorf("no member is missed: %v", s.Problems)
		}
	})
}
