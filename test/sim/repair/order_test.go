package repair_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheMostEndangeredStripesGoFirst(t *testing.T) {
	// Narrow stripes and small disks make more volumes than a site repairs at once.
	labtest.Simulate(t, "--profile mbr --fragments-per-site 4 --node-capacity 256MiB", func(t *testing.T, c *labtest.Cluster) {
		for range 4 {
			c.Fill(200e6, labtest.Mixed)
			time.Sleep(2 * time.Second) // for full volumes to be replaced
		}
		site := c.Sites[1]
		traffic := c.Load(c.Clients)
		fixture.SetBudget(c, fixture.Standstill)

		// settled waits until the site's queue reflects a failure, and checks its order.
		settled := func(dead ...string) []report.Job {
			t.Helper()
			c.AwaitState("dead", dead...)
			time.Sleep(2 * time.Second)
			s := c.Await("every job sealed", func(s *report.Status) bool {
				return !slices.ContainsFunc(s.Repair.Queue, func(j report.Job) bool { return j.State == "sealing" })
			})
			queue := jobsOf(s.Repair.Queue, site)
			checkNoneOvertakes(t, queue)
			return queue
		}
		first := []string{c.Rack(site, 0)[0], c.Rack(site, 1)[0]}
		c.Lab("destroy", first...)
		before := settled(first...)

		// The next two failures are each aimed at the volume whose turn comes last. One of a few hundred bytes
		// will not do: once it is first, even the standstill finishes it.
		lastOf := func(queue []report.Job) report.Job {
			t.Helper()
			queue = slices.DeleteFunc(slices.Clone(queue), func(j report.Job) bool { return j.Bytes < 100e3 })
			if queue[len(queue)-1].State != "queued" {
				t.Fatalf("no volume has to wait its turn: %+v", queue)
			}
			return queue[len(queue)-1]
		}
		last := lastOf(before)
		elsewhere := c.Holders(volume.ID(last.Volume), c.Sites[2])[:2]
		c.Lab("kill", elsewhere...)
		if !promoted(last, settled(elsewhere...)) {
			t.Errorf("losses in another site did not reorder this site's work on %+v", last)
		}
		c.Lab("start", elsewhere...)
		c.AwaitState("up", elsewhere...)

		last = lastOf(settled(first...))
		second := slices.DeleteFunc(c.Holders(volume.ID(last.Volume), site), func(n string) bool { return slices.Contains(first, n) })[:2]
		c.Lab("destroy", second...)
		final := settled(second...)
		if !promoted(last, final) {
			t.Errorf("a new failure did not reorder the work on %+v", last)
		}

		released := time.Now()
		fixture.SetBudget(c, 3e6)
		var noneLacksTwo *report.Status
		end := c.Await("healthy", func(s *report.Status) bool {
			checkNoneOvertakes(t, jobsOf(s.Repair.Queue, site))
			if noneLacksTwo == nil && mostMissing(s) < 2 {
				noneLacksTwo = s
				t.Logf("no stripe lacks two after %s, with %d that lack one", time.Since(released), s.StripesByMissing[1])
			}
			return s.Healthy
		})
		t.Logf("healthy after %s", time.Since(released))
		traffic.StopClean()
		if noneLacksTwo.Healthy {
			t.Error("stripes lacked two fragments until the very end")
		}
		checkStartOrder(t, final, jobsOf(end.Repair.Done, site), released)
		c.VerifyAtTolerance(site)
	})
}

// jobsOf keeps one site's jobs that have something to rebuild.
func jobsOf(jobs []report.Job, site string) []report.Job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j report.Job) bool { return j.Site != site || j.Bytes == 0 })
}

func checkNoneOvertakes(t *testing.T, queue []report.Job) {
	t.Helper()
	for _, runs := range queue {
		for _, waits := range queue {
			if runs.State == "running" && waits.State == "queued" && runs.Margin > waits.Margin {
				t.Fatalf("%+v runs while %+v waits", runs, waits)
			}
		}
	}
}

// promoted says whether a volume that had to wait its turn has lost margin, and no longer has to.
func promoted(was report.Job, queue []report.Job) bool {
	return slices.ContainsFunc(queue, func(is report.Job) bool {
		return is.Volume == was.Volume && is.Margin < was.Margin && is.State != "queued"
	})
}

func mostMissing(s *report.Status) (most int) {
	for missing, stripes := range s.StripesByMissing {
		if stripes > 0 {
			most = max(most, missing)
		}
	}
	return most
}

// checkStartOrder shows the volumes' repair order against their margins.
func checkStartOrder(t *testing.T, queue, done []report.Job, since time.Time) {
	t.Helper()
	done = slices.DeleteFunc(done, func(j report.Job) bool { return j.Finished < since.UnixMilli() })
	for i := range done {
		done[i].Started = max(done[i].Started, since.UnixMilli()) // until then, all stood still
	}
	slices.SortFunc(done, func(a, b report.Job) int { return cmp.Or(cmp.Compare(a.Started, b.Started), a.Margin-b.Margin) })
	var margins []int
	for _, j := range done {
		margins = append(margins, j.Margin)
		if i := slices.IndexFunc(queue, func(q report.Job) bool { return q.Volume == j.Volume }); i >= 0 && queue[i].Margin != j.Margin {
			t.Errorf("volume %d had a margin of %d, and its repair is recorded with %d", j.Volume, queue[i].Margin, j.Margin)
		}
	}
	t.Logf("margins in the order of repair: %v", margins)
	if len(margins) == 0 || !slices.IsSorted(margins) || margins[0] == margins[len(margins)-1] {
		t.Errorf("want margins that rise, from %d on: %+v", since.UnixMilli(), done[:min(len(done), 8)])
	}
}
