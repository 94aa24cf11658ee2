package takeover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// afterDonorLeft moves a share from a site that is down, without a stripe that needs that site.
func afterDonorLeft(t *testing.T, flags string, test func(t *testing.T, c *labtest.Cluster, donor string, readable func() bool)) {
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		ref, v := thinStripe(t, c, func(p code.Position) bool { return p >= 6 && p < 12 })
		donor := c.Sites[v.Sites[0]]
		c.Lab("kill", donor)
		drainFirstSite(t, c, v)
		test(t, c, donor, func() bool { return fixture.FragmentsOf(t, c, ref, c.Map().Volumes[v.ID]) >= 16 })
	})
}

func givesNothingUp(t *testing.T, c *labtest.Cluster, within time.Duration) *report.Status {
	t.Helper()
	s, named := fixture.StatusWithin(c, within, func(s *report.Status) bool { return fixture.Warns(s, report.Unreadable) })
	if named {
		t.Fatalf("the status advises to give up %v", s.Check.Unreadable)
	}
	return s
}

func TestWhatAReturnedDonorHasIsNotCalledUnreadable(t *testing.T) {
	afterDonorLeft(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster, donor string, readable func() bool) {
		// Without its healers, nothing is fetched from it.
		c.Lab("start", slices.Concat(c.Nodes(donor), labtest.Names(c.Processes("gateway", donor)))...)
		if s := givesNothingUp(t, c, 40*time.Second); readable() || len(s.Check.Unreachable) != 1 {
			t.Fatalf("readable: %v, and the status has %+v", readable(), s.Check)
		}
		c.Lab("destroy", c.Nodes(donor)...)
		c.Lab("start", c.Nodes(donor)...)
		fixture.AwaitProblem(t, c, report.Unreadable, "")
	})
}

func TestNorIsWhatADonorMayHaveThatTheMapForgot(t *testing.T) {
	afterDonorLeft(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster, _ string, _ func() bool) {
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c)
		if s := givesNothingUp(t, c, time.Minute); len(s.Check.Unreachable) != 1 {
			t.Errorf("the status has %+v", s.Check)
		}
	})
}

// Regular attempts at a gap are dead_after apart.
func TestADonorIsAskedAsSoonAsItReturns(t *testing.T) {
	afterDonorLeft(t, fiveSmallSites+" --dead-after 60s", func(t *testing.T, c *labtest.Cluster, donor string, readable func() bool) {
		time.Sleep(5 * time.Second)
		c.Lab("start", donor)
		time.Sleep(30 * time.Second)
		if !readable() {
			t.Fatal("the stripe waits for the next regular attempt")
		}
		c.Verify(c.Clients)
	})
}
