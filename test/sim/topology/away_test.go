package topology_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const fourSmallSites = "--nodes-per-site 6 --racks-per-site 3 --fragments-per-site 4 --profile mbr --dead-after 1h"

// Their machines keep the pki/trust with which they were installed.
func TestProcessesThatWereAwayWhileTheirHealersWereReplacedLearnTheTopology(t *testing.T) {
	labtest.Simulate(t, fourSmallSites, func(t *testing.T, c *labtest.Cluster) {
		installed := c.Sim.Topology().Edition
		away := []string{c.Nodes("a")[0], c.Processes("ledger", "a")[0].Name, c.Processes("meta", "a")[0].Name}
		c.Lab("kill", away...)
		c.Must(applyToSimulated(t, c, func(text string) string {
			return strings.Replace(text, "    healers:\n", "    healers:\n      - {name: successor, addr: \"10.9.9.9:7000\"}\n", 1)
		}))
		c.Must(c.Sim.Settle())
		time.Sleep(5 * time.Second)
		c.Must(applyToSimulated(t, c, func(text string) string { return withoutServer(text, `a-healer\d`) }))
		c.Must(c.Sim.Settle())
		c.Must(edition.Save(c.PKI(), installed))
		c.Lab("start", away...)
		time.Sleep(5 * time.Second)
		c.Must(edition.Save(c.PKI(), c.Sim.Topology().Edition))
		if s, met := fixture.StatusWithin(c, time.Minute, fixture.AllRun(3)); !met {
			t.Errorf("site a runs %+v", s.Site("a").Running)
		}
	})
}

func TestTheStatusNamesALedgerThatNoHealerHears(t *testing.T) {
	labtest.Simulate(t, fourSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.Sim.AddNodes("b", "b-rack1", 1))
		ledger := c.Processes("ledger", "a")[0].Name
		c.Must(c.Sim.Bar([]string{ledger}, labtest.Names(c.Processes("healer", "a")), false))
		named := func(p report.Problem) bool { return p.Kind == report.TopologyLag && strings.Contains(p.Text, ledger) }
		time.Sleep(time.Minute)
		if s := c.Status(); !slices.ContainsFunc(s.Problems, named) {
			t.Errorf("the problems are %v", s.Problems)
		}
	})
}

func TestLedgersThatNeverRanCostNothingAndCanBeRemoved(t *testing.T) {
	labtest.Simulate(t, fourSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Must(applyToSimulated(t, c, func(text string) string {
			for i, site := range "acdc" {
				text += fmt.Sprintf("    - {name: idle%d, addr: \"10.9.9.%[1]d:7000\", catalog: \"10.9.9.%[1]d:7001\", site: %c}\n", i+1, site)
			}
			return text
		}))
		time.Sleep(10 * time.Second)
		c.Lab("kill", "ledger-2")
		time.Sleep(10 * time.Second)
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "new", Size: 1}))
		c.Must(applyToSimulated(t, c, func(text string) string { return regexp.MustCompile(`.*name: idle.*\n`).ReplaceAllString(text, "") }))
	})
}

// They come back with a topology of which no etcd member is left, and hear each other.
func TestHealersThatWereAwayWhileTheMapMovedLearnTheTopology(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --sites 5", func(t *testing.T, c *labtest.Cluster) {
		installed, m := c.Sim.Topology().Edition, newMover(t, c)
		for _, site := range slices.Backward(c.Sites) {
			m.reseat(site)
		}
		healers := labtest.Names(c.Processes("healer", "a"))
		c.Lab("destroy", healers...)
		c.Must(edition.Save(c.PKI(), installed))
		c.Lab("start", healers...)
		time.Sleep(5 * time.Second)
		c.Must(edition.Save(c.PKI(), c.Sim.Topology().Edition))
		time.Sleep(30 * time.Second)
		if s := c.Status(); s.Site("a").Healer == "" {
			t.Errorf("the problems are %v", s.Problems)
		}
	})
}
