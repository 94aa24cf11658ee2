package topology_test

import (
	"errors"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

var codedAndCopied = load.Sizes{Large: 5e5, SmallShare: 0.5}

func (m mover) crash(names ...string) {
	m.t.Helper()
	m.Lab("kill", names...)
	time.Sleep(time.Second)
	m.Lab("start", names...)
}

// switchOff kills processes. They start again with the topology that they had, as on machines of their own.
func (m mover) switchOff(names ...string) (switchOn func()) {
	then := m.Sim.Topology().Edition
	m.Lab("kill", names...)
	return func() {
		now, err := edition.Read(m.PKI())
		m.Must(errors.Join(err, edition.Save(m.PKI(), then)))
		m.Lab("start", names...)
		m.Must(edition.Save(m.PKI(), now.Edition))
	}
}

// slowLinks holds moves back, so that what follows happens in the middle of them.
func (m mover) slowLinks() (free func()) {
	m.Must(m.client.SetBudget(m.t.Context(), "", "", 20e3))
	return func() { m.Must(m.client.SetBudget(m.t.Context(), "", "", 0)) }
}

func (m mover) awaitDrained(site string) {
	m.t.Helper()
	m.Await("site "+site+" is empty", func(s *report.Status) bool { return s.Site(site).Draining && s.Site(site).Volumes == 0 })
}

func (m mover) retire(site string) {
	m.t.Helper()
	m.set(site, topology.Retired)
	m.Must(m.Sim.Settle())
	m.Reconnect()
}

func TestASiteMovesUnderLoadWhileProcessesDie(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, codedAndCopied)
		m, traffic := newMover(t, c), c.Load(c.Clients)

		switchOn := m.switchOff("b-gateway1", "c-healer1", "c-healer2", "d-node001", "ledger-2", "map-3")
		c.AddSite("e")
		free := m.slowLinks()
		switchOn()
		m.crash("e-healer1", "e-healer2", "e-node002")
		c.Await("there are five sites", whole("a b c d e"))

		m.set("a", topology.Draining)
		for _, victims := range [][]string{{"e-node003", "a-node003"}, {"a-gateway1"}, {"e-healer1", "e-healer2"}, {"a"}, {"e-gateway1"}} {
			time.Sleep(2 * time.Second)
			m.crash(victims...)
		}
		free()
		m.awaitDrained("a")

		switchOn = m.switchOff("d-gateway1", "d-node004", "ledger-3")
		m.reseat("a")
		m.retire("a")
		switchOn()
		m.crash("b-healer1", "b-healer2", "e-node001")
		c.Await("there are four sites", whole("b c d e"))
		if len(traffic.Stop().Acknowledged()) == 0 {
			t.Error("no write succeeded")
		}
		c.VerifyAtTolerance("e")
	})
}

func TestALostSiteIsRetiredAndAnswersNothingIfItReturns(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, codedAndCopied)
		stray := c.At("a")[0]
		c.Lab("pause", "a")
		c.AddSite("e")
		m := newMover(t, c)
		m.set("a", topology.Draining)
		m.awaitDrained("a")
		m.reseat("a")
		m.set("a", topology.Retired)
		c.Await("all have heard of that", fixture.AllRun(uint64(m.client.Cluster().Edition.Version)))

		c.Lab("resume", "a")
		_, listed := stray.List(t.Context(), "")
		if listed == nil || stray.Put(t.Context(), load.Object{Key: "stray"}) == nil {
			t.Error("a gateway of the retired site still serves")
		}
		c.Must(c.Sim.Settle())
		c.Reconnect()
		c.Await("there are four sites", whole("b c d e"))
		c.VerifyAtTolerance("e")
	})
}

func TestTheMetadataIsRestoredAtEachStepOfASitesMove(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		restore := func() {
			t.Helper()
			c.Lab("destroy", fixture.Metadata(c)...)
			c.Lab("start", fixture.Metadata(c)...)
			if fixture.RestoreMetadata(c).Volumes == 0 {
				t.Fatal("the map was not rebuilt")
			}
			fixture.AwaitWrites(t, c)
			c.Verify(c.Clients)
			c.Fill(1e6, codedAndCopied)
		}
		c.Fill(5e6, codedAndCopied)
		c.AddSite("e")
		m := newMover(t, c)
		free := m.slowLinks()
		time.Sleep(5 * time.Second)
		restore()

		m.set("a", topology.Draining)
		time.Sleep(5 * time.Second)
		if c.Status().Site("a").Volumes == 0 {
			t.Fatal("the drain is over already")
		}
		restore()

		free()
		m.awaitDrained("a")
		c.Fill(1e6, codedAndCopied) // which the old site's disks lack
		restore()

		m.awaitDrained("a")
		m.reseat("a")
		m.retire("a")
		restore()
		c.Await("there are four sites", whole("b c d e"))
		c.VerifyAtTolerance("e")
	})
}
