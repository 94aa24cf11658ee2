package pack_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheStatusNamesALostObjectWhosePackIsInUse(t *testing.T) {
	labtest.Simulate(t, racing+" --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		var lost []load.Object
		unpacked(c, func() {
			lost = put(t, c, "lost", 1, 20e3, alone)
			put(t, c, "other", 80, 20e3, together)
		})
		awaitOverhead(t, c, 1.7)
		fixture.LoseRecords(t, c, "lost", false)
		time.Sleep(time.Minute) // several audits
		s := c.Await("the status", func(*report.Status) bool { return true })
		if !slices.Equal(s.Check.Unreferenced, fixture.PathsOf(lost...)) {
			t.Errorf("the status names %v as lost", s.Check.Unreferenced)
		}
	})
}

func TestAPackedObjectThatLostItsReferenceTooIsNamedUntilItIsBack(t *testing.T) {
	labtest.Simulate(t, racing+" --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		var lost, others []load.Object
		unpacked(c, func() {
			lost = put(t, c, "lost", 1, 20e3, alone)
			others = put(t, c, "other", 80, 20e3, together)
		})
		awaitOverhead(t, c, 1.7)
		c.Must(c.Clients[0].Delete(t.Context(), others[0].Key))
		fixture.LoseRecords(t, c, "lost", true)
		c.Await("it alone is named", func(s *report.Status) bool { return slices.Equal(s.Check.Unreferenced, fixture.PathsOf(lost...)) })
		time.Sleep(time.Minute) // a search leaves a recent write alone
		c.Run("restore", "--lost-objects")
		c.Must(c.Clients[0].Get(t.Context(), lost[0]))
		if s := c.Status(); fixture.Warns(s, report.UnreferencedObjects) {
			t.Errorf("the status still names %v", s.Check.Unreferenced)
		}
	})
}

func TestTheStatusNamesAnUnpackedObjectThatLostItsReferenceToo(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" "+racing+" --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		unpacked(c, func() {
			lost := put(t, c, "shared", 80, 20e3, together)[10:20] // several, since a write may get a stripe of its own
			time.Sleep(25 * time.Second)                           // past --abandon-after
			fixture.LoseRecords(t, c, "shared/001", true)
			time.Sleep(time.Minute) // several audits
			if named := c.Status().Check.Unreferenced; len(named) != len(lost) {
				t.Errorf("of %d lost objects, the status names %v", len(lost), named)
			}
		})
	})
}

// Nothing tells these from writes whose gateway died before their commits.
func TestResumingEndsTheWarningAboutRunsThatNobodyWants(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" "+racing+" --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		unpacked(c, func() {
			objects := put(t, c, "shared", 80, 20e3, together)
			for _, tens := range []int{1, 3} {
				fixture.LoseRecords(t, c, fmt.Sprint("shared/00", tens), true)
				lost := fixture.PathsOf(objects[10*tens:][:10]...)
				c.Await("they are named", func(s *report.Status) bool {
					return !slices.ContainsFunc(lost, func(name string) bool { return !slices.Contains(s.Check.Unreferenced, name) })
				})
				time.Sleep(30 * time.Second) // for every site's audit
				c.Run("reclaim", "resume")
				time.Sleep(30 * time.Second)
				if s := c.Status(); fixture.Warns(s, report.UnreferencedObjects) {
					t.Errorf("the status still names %v", s.Check.Unreferenced)
				}
			}
		})
	})
}
