package outage_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/explain"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func copiesOf(t *testing.T, c *labtest.Cluster, o load.Object) []explain.Fragment {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	e, err := operator.Explain(t.Context(), labtest.Bucket, o.Key)
	c.Must(err)
	return e.Volumes[0].Fragments
}

func TestSmallObjectsOutliveAllButOneCopy(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Lab("cut", "d")
		c.FillAt(c.At("a", "b", "c"), 1e6, fixture.SmallObjects)
		c.Lab("join", "d")
		c.Await("twelve copies on three sites", func(s *report.Status) bool { return s.Healthy && s.ThreeSiteBytes > 0 })
		s := c.Await("recoded to four, and any copy that lost a race is freed", func(s *report.Status) bool {
			return s.Healthy && s.ThreeSiteBytes == 0 && s.StripesByMissing[0] == int64(len(c.Stored))
		})
		if s.CopiedBytes != s.StoredBytes || s.FragmentBytes != 12*s.StoredBytes || s.StripesByMargin[11] != int64(len(c.Stored)) {
			t.Errorf("%d objects: %d bytes, %d as copies, %d on the nodes, margins %v",
				len(c.Stored), s.StoredBytes, s.CopiedBytes, s.FragmentBytes, s.StripesByMargin)
		}

		// The first round leaves one copy of an object, and the second only one that repair has made from it.
		for _, kept := range []string{"a", "b"} {
			copies := copiesOf(t, c, c.Stored[0])
			spared := slices.IndexFunc(copies, func(f explain.Fragment) bool { return f.Site == kept })
			var lost []string
			for _, f := range slices.Delete(copies, spared, spared+1) {
				lost = append(lost, f.Node)
			}
			c.Lab("destroy", lost...)
			c.Verify(c.Clients)
			c.AwaitState("dead", lost...)
			c.Healed()
			c.Lab("start", lost...)
			c.AwaitState("up", lost...)
		}
		c.Verify(c.Clients)
	})
}

func TestCopiesThatMissedADeleteAreNoLostObject(t *testing.T) {
	labtest.Simulate(t, "--dead-after 1000h --audit-every 1000h", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(1e5, fixture.SmallObjects)
		deleted, copies := objects[0], copiesOf(t, c, objects[0])
		away := []string{copies[0].Node, copies[3].Node}
		c.Lab("kill", away...)
		c.Must(c.Clients[0].Delete(t.Context(), deleted.Key))
		time.Sleep(time.Minute)
		fixture.EraseMembers(c, "catalog")
		c.Lab("start", away...)
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.SetAside != 0 {
			t.Errorf("%d objects were set aside", r.SetAside)
		}
		c.Eventually("the others are back", func() error { return c.Clients.GetAll(t.Context(), objects[1:], labtest.Batch).Err() })
		if err := c.Clients[0].Get(t.Context(), deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

// The disks that have an object are away for longer than dead_after, and the holders that answer have nothing.
func TestEmptiedHoldersWaitForThoseThatAreAway(t *testing.T) {
	t.Parallel()
	for _, emptied := range []int{1, 10} {
		t.Run(fmt.Sprint(emptied), func(t *testing.T) {
			labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
				holders := holdersOf(t, c, c.Fill(1e5, fixture.SmallObjects)[0])
				away := holders[emptied:]
				c.Lab("kill", away...)
				c.Lab("destroy", holders[:emptied]...)
				c.Lab("start", holders[:emptied]...)
				c.AwaitState("dead", away...)
				time.Sleep(30 * time.Second)
				c.Await("a job says whom it waits for", func(s *report.Status) bool {
					return !s.Healthy && slices.ContainsFunc(s.Repair.Queue, func(j report.Job) bool { return strings.Contains(j.State, away[0]) })
				})
				c.Lab("start", away...)
				c.AwaitState("up", holders...)
				c.Healed()
				c.Verify(c.Clients)
			})
		})
	}
}

// No holder is verified, and one will never answer.
func TestCopiesHealWhenAllRestartAndOneIsLost(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		holders := holdersOf(t, c, c.Fill(1e5, fixture.SmallObjects)[0])
		c.Lab("kill", holders[1:]...)
		c.Lab("destroy", holders[0])
		c.Lab("start", holders[1:]...)
		c.AwaitState("dead", holders[0])
		c.Healed()
		c.Verify(c.Clients)
	})
}

func holdersOf(t *testing.T, c *labtest.Cluster, o load.Object) (names []string) {
	for _, f := range copiesOf(t, c, o) {
		names = append(names, f.Node)
	}
	return names
}

// That is past the tolerance, and no list shows it: the only holder that answers is verified, and does not know that it has lost a stripe.
func TestCopiesThatASwapLeftBehindComeBackWithTheirHolders(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		c.Healed()
		holders, ref := holdersOf(t, c, c.Stored[0]), fixture.StoredStripes(t, c)[0]
		_, file := fixture.Stolen(c, "admin")
		was := c.Map().Volumes[ref.Volume]
		c.Lab("kill", holders[1:]...)
		witness := fixture.Victim{Forger: &fixture.Forger{Cluster: c, T: t, File: file, Was: was}, Node: was.Nodes[0]}
		c.Must(witness.Free(file.Sites[was.Sites[0]].Healers[0].Name, ref.ID))
		c.AwaitState("dead", holders[1:]...)
		time.Sleep(30 * time.Second)
		if now := c.Map().Volumes[ref.Volume]; now.Moved == was.Moved {
			t.Fatal("no slot was swapped")
		}
		c.Lab("start", holders[1:]...)
		time.Sleep(30 * time.Second)
		c.Healed()
		c.Verify(c.Clients)
		if n := fixture.FragmentsOf(t, c, ref, c.Map().Volumes[ref.Volume]); n < len(was.Nodes) {
			t.Errorf("%d of %d copies are back", n, len(was.Nodes))
		}
	})
}
