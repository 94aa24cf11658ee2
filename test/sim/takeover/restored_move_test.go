package takeover_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// forgetAMove leaves site a with its old slots, which the restored map does not explain. It gives the objects that were in them.
func forgetAMove(t *testing.T, c *labtest.Cluster) (objects []load.Object) {
	for i := range 150 {
		objects = append(objects, load.Object{Key: fmt.Sprint("moved/", i), Size: 1000, Seed: uint64(i)})
		c.Must(c.At("b")[0].Put(t.Context(), objects[i]))
	}
	c.Lab("kill", c.Nodes("a")...)
	c.AddSite("e")
	drain(c, "a")
	awaitVacated(c, "a")
	fixture.EraseMembers(c, "")
	fixture.RestoreMetadata(c)
	fixture.AwaitWrites(t, c)
	return objects
}

// returnAfterDeletes deletes half of the objects, starts site a's nodes, and fails the test if that raises the alarm.
func returnAfterDeletes(t *testing.T, c *labtest.Cluster, objects []load.Object) {
	deleted := objects[:len(objects)/2]
	c.Stored = objects[len(deleted):]
	for _, o := range deleted {
		c.Must(c.At("b")[0].Delete(t.Context(), o.Key))
	}
	time.Sleep(5 * time.Second) // they are freed, if that is due
	c.Lab("start", c.Nodes("a")...)
	c.Await("the old slots are in quarantine", func(s *report.Status) bool { return s.Site("a").Unreferenced.Stripes >= int64(3*len(objects)) })
	alarms := func(s *report.Status) bool { return fixture.Warns(s, "unreferenced-data") }
	if s, alarmed := fixture.StatusWithin(c, 10*time.Second, alarms); alarmed {
		t.Fatalf("with nothing lost, the problems are %+v", s.Problems)
	}
	c.Verify(c.At("b"))
}

func TestSlotsWhoseMoveARestoreForgotAlarmOnlyIfObjectsAreLost(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		returnAfterDeletes(t, c, forgetAMove(t, c))
		fixture.LoseRecords(t, c, "moved/", true)
		fixture.ReplaceLeader(c, "a")
		fixture.AwaitProblem(t, c, "unreferenced-data", "a")
	})
}

func TestDeletesThatAreYetToBeFreedRaiseNoAlarmInSuchSlots(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --reclaim-after 1h", func(t *testing.T, c *labtest.Cluster) {
		returnAfterDeletes(t, c, forgetAMove(t, c))
	})
}
