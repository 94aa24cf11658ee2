package scale_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// rackHours is the hours that 260 disks take for 600 TB, if each rebuilds 1 MB a second.
const rackHours = 600e12 / 260 / 1e6 / 3600

// heal is what one run saw.
type heal struct {
	account          *account
	calm, lost       reading   // the load ran between these, with all nodes up
	readings         []reading // from the loss on
	declared, healed time.Time
	status           *report.Status // at the end
	requests         load.Record
}

// first gives the first reading that meets a condition, or else the last.
func (h heal) first(met func(reading) bool) reading {
	if i := slices.IndexFunc(h.readings, met); i >= 0 {
		return h.readings[i]
	}
	return h.readings[len(h.readings)-1]
}

func (h heal) start() reading {
	return h.first(func(r reading) bool { return !r.at.Before(h.declared) })
}
func (h heal) end() reading { return h.first(func(r reading) bool { return !r.at.Before(h.healed) }) }

// report gives the whole heal, and its middle, in which repair moved the second and third quarters of its bytes. A real heal takes
// hours, and nearly all of it is middle. In this one, the start and the tail take seconds that a real one would not notice.
func (h heal) report(t *testing.T) {
	r, all := h.status.Repair, h.end().moved()
	from := h.first(func(r reading) bool { return r.moved() >= all/4 })
	to := h.first(func(r reading) bool { return r.moved() >= all*3/4 && r.at.After(from.at) })
	rate := func(share float64, took time.Duration) string {
		each := share * shrink * float64(r.RebuiltBytes-r.RebuiltLogBytes) / 1e6 / took.Seconds() / float64(len(h.account.survivors))
		return fmt.Sprintf("%.1f s, %.1f MB/s rebuilt for each disk, or %.1f hours for a rack of 600 TB", took.Seconds(), each, rackHours/each)
	}
	t.Logf("before the loss: %s\n%s", h.reads(h.calm.at, h.lost.at.Add(-time.Second)), h.account.table(h.calm, h.lost))
	t.Logf("the whole heal: %s; %s\n%s", rate(1, h.healed.Sub(h.declared)), h.reads(h.declared, h.healed), h.account.table(h.start(), h.end()))
	t.Logf("its middle: %s; %s\n%s",
		rate(float64(to.moved()-from.moved())/float64(all), to.at.Sub(from.at)), h.reads(from.at, to.at), h.account.table(from, to))
	t.Log(h.limits())
	t.Log(h.phases())
	t.Log(h.shares())
	t.Log(h.stragglers())
	each := func(bytes int64) float64 { return float64(bytes) / float64(r.RebuiltBytes) }
	t.Logf("for each byte rebuilt: %.2f on disks; between sites, %.3f for repair and %.3f for %d offloaded reads",
		each(r.DiskBytes), each(r.CrossSiteBytes-r.OffloadedBytes), each(r.OffloadedBytes), r.OffloadedReads)
}

func (h heal) reads(from, to time.Time) string {
	requests := h.requests.Between(from, to)
	if len(requests) == 0 {
		return "no requests"
	}
	writes := func(images bool) load.Record {
		return requests.Only(load.Write).Where(func(s load.Sample) bool { return s.Bytes == disktime.ImageBytes == images })
	}
	times := func(name string, r load.Record) string {
		s := r.Summary()
		return fmt.Sprintf("%d %s, p50 %.0f ms, p99 %.0f ms", s.Requests, name, s.P50, s.P99)
	}
	return times("reads", requests.Only(load.Read)) + "; " + times("small PUTs", writes(false)) + "; " + times("images", writes(true))
}
