package core_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

// succeed elects a leader that gets the last one's waits, after the site has had none for a while.
func (m *model) succeed(after time.Duration) {
	waits := m.core.Waits()
	m.now += after
	m.elect()
	m.step(waits)
	m.step(core.Measured{SlotBytes: map[volume.ID]int64{}})
}

func TestAShutdownDoesNotCountTowardsTheLossOfASite(t *testing.T) {
	for name, out := range map[string][]string{"silent": {"cut", "b"}, "its nodes are dead": {"far-dead", "b1", "b2", "b3", "b4"}} {
		t.Run(name, func(t *testing.T) {
			m := started("mbr", 4, 5)
			deadAfter := m.Cluster.Timing.DeadAfter
			wait := time.Duration(m.tuning.SiteLostAfter) * deadAfter
			lead := func(after, length time.Duration) (lost bool) {
				m.succeed(after)
				m.do(t, "unled", nil)
				m.run(length)
				return m.core.ToBeRebuilt(1)
			}
			m.do(t, out[0], out[1:])
			if lead(0, wait/2) {
				t.Fatal("the site is lost after half the wait")
			}
			if lead(2*wait, wait/4) {
				t.Fatal("the site is lost for the time in which no healer ran")
			}
			if !lead(0, wait/4+2*deadAfter) {
				t.Fatal("the time before the shutdown is forgotten")
			}
		})
	}
}
