package test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/report"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheMostEndangeredStripesGoFirst(t *testing.T) {
	// Narrow stripes and small disks make more volumes than a site repairs at once.
	c := labtest.Start(t, "--profile", "mbr", "--fragments-per-site", "4", "--node-capacity", "256MiB")
	for range 4 {
		c.Fill(200e6, labtest.Mixed)
		time.Sleep(2 * time.Second) // for full volumes to be replaced
	}
	site := c.Sites[1]
	traffic := c.Load(c.Clients)
	setBudget(c, standstill)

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

	elsewhere := c.Rack(c.Sites[2], 0)
	c.Lab("kill", elsewhere...)
	if !reordered(before, settled(elsewhere...)) {
		t.Error("losses in another site did not reorder this site's work")
	}
	c.Lab("start", elsewhere...)
	c.AwaitState("up", elsewhere...)

	second := []string{c.Rack(site, 2)[0], c.Rack(site, 3)[0]}
	c.Lab("destroy", second...)
	if !reordered(before, settled(second...)) {
		t.Error("a new failure did not reorder the work")
	}

	released := time.Now()
	setBudget(c, 3e6)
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
	checkStartOrder(t, jobsOf(end.Repair.Done, site), released)
	c.VerifyAtTolerance(site)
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

// reordered says whether a volume that had to wait its turn has lost margin, and no longer has to.
func reordered(before, after []report.Job) bool {
	for _, was := range before {
		for _, is := range after {
			if was.Volume == is.Volume && was.State == "queued" && is.Margin < was.Margin && is.State != "queued" {
				return true
			}
		}
	}
	return false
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
func checkStartOrder(t *testing.T, done []report.Job, since time.Time) {
	t.Helper()
	done = slices.DeleteFunc(done, func(j report.Job) bool { return j.Finished < since.UnixMilli() })
	for i := range done {
		done[i].Started = max(done[i].Started, since.UnixMilli()) // until then, all stood still
	}
	slices.SortFunc(done, func(a, b report.Job) int { return cmp.Or(cmp.Compare(a.Started, b.Started), a.Margin-b.Margin) })
	var margins []int
	for _, j := range done {
		margins = append(margins, j.Margin)
	}
	t.Logf("margins in the order of repair: %v", margins)
	if len(margins) == 0 || !slices.IsSorted(margins) || margins[0] == margins[len(margins)-1] {
		t.Error("want margins that rise")
	}
}
