package scale_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

// work is what one survivor's disk has done so far.
type work struct {
	node      string
	halfSpeed bool

	reads, writes, other           disk.Counters // the first two are repair's
	firstRead, lastRead, lastWrite time.Time     // of repair
}

// add books a call, and gives what it costs this disk.
func (w *work) add(cause string, cost disk.Counters) disk.Counters {
	if w.halfSpeed {
		cost.Moving, cost.Seeking = 2*cost.Moving, 2*cost.Seeking
	}
	switch now := time.Now(); cause {
	case repairReads:
		if w.firstRead.IsZero() {
			w.firstRead = now
		}
		w.reads, w.lastRead = w.reads.Plus(cost), now
	case repairWrites:
		w.writes, w.lastWrite = w.writes.Plus(cost), now
	default:
		w.other = w.other.Plus(cost)
	}
	return cost
}

func (w work) repair() disk.Counters { return w.reads.Plus(w.writes) }
func (w work) busy() time.Duration   { return w.repair().Busy() + w.other.Busy() }

func (w work) finished() time.Time {
	if w.lastRead.After(w.lastWrite) {
		return w.lastRead
	}
	return w.lastWrite
}

// when gives the times of an event by which half of the disks had met it, 90% and all. Those that never did are left out.
func (h heal) when(event func(work) time.Time) (half, most, all time.Time) {
	var times []time.Time
	for _, w := range h.end().disks {
		if at := event(w); !at.IsZero() {
			times = append(times, at)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	last := len(times) - 1
	return times[last/2], times[last*9/10], times[last]
}

// limits gives the least times in which the disks could have moved repair's bytes.
func (h heal) limits() string {
	var all, most, clients time.Duration
	for i, w := range h.end().disks {
		all, most = all+w.repair().Moving, max(most, w.repair().Moving)
		clients += h.lost.disks[i].busy() - h.calm.disks[i].busy()
	}
	disks := float64(len(h.account.survivors))
	left := 1 - clients.Seconds()/h.lost.at.Sub(h.calm.at).Seconds()/disks
	return fmt.Sprintf("streaming repair's bytes takes the mean disk %.1f s, and the busiest %.1f s; "+
		"in the %.0f%% that the disks had free before the loss, the mean takes %.1f s",
		all.Seconds()/disks, most.Seconds(), 100*left, all.Seconds()/disks/left)
}

func (h heal) phases() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seconds after the nodes counted as dead:\n  %-24s %6s %6s %6s", "a disk had", "half", "90%", "all")
	row := func(name string, event func(work) time.Time) {
		half, most, all := h.when(event)
		fmt.Fprintf(&b, "\n  %-24s %6.1f %6.1f %6.1f", name,
			half.Sub(h.declared).Seconds(), most.Sub(h.declared).Seconds(), all.Sub(h.declared).Seconds())
	}
	row("begun to read", func(w work) time.Time { return w.firstRead })
	row("read all", func(w work) time.Time { return w.lastRead })
	row("written all", func(w work) time.Time { return w.lastWrite })
	row("finished", work.finished)
	return b.String()
}

// shares divides the disks' time until 90% of them had finished. Idle time is told apart by where in a disk's repair it lies.
func (h heal) shares() string {
	_, most, _ := h.when(work.finished)
	from, to := h.start(), h.first(func(r reading) bool { return !r.at.Before(most) })
	var busy, before, between, after time.Duration
	for i, w := range h.end().disks {
		idleUntil := func(at time.Time) time.Duration {
			r := h.first(func(r reading) bool { return !r.at.Before(from.at) && !r.at.Before(at) || r.at.Equal(to.at) })
			return r.at.Sub(from.at) - (r.disks[i].busy() - from.disks[i].busy())
		}
		begun, ended, all := idleUntil(w.firstRead), idleUntil(w.finished()), idleUntil(to.at)
		busy, before, between, after = busy+to.at.Sub(from.at)-all, before+begun, between+ended-begun, after+all-ended
	}
	share := func(d time.Duration) float64 { return 100 * float64(d) / float64(busy+before+between+after) }
	return fmt.Sprintf("until 90%% had finished, the disks worked %.1f%% of the time; they waited %.1f%% for their first run, "+
		"%.1f%% for later ones, and %.1f%% for the others to finish\n%s",
		share(busy), share(before), share(between), share(after), h.account.table(from, to))
}

// stragglers compares the disks that finished last, and those that had most to do, with the mean.
func (h heal) stragglers() string {
	const shown = 4
	disks, began := slices.Clone(h.end().disks), h.start()
	var all work
	for _, w := range disks {
		all.reads, all.writes = all.reads.Plus(w.reads), all.writes.Plus(w.writes)
	}
	var b strings.Builder
	rows := func(title string, order func(a, b work) int) {
		fmt.Fprintf(&b, "\n  %-24s %8s %6s %6s %6s", title, "finished", "read", "wrote", "busy")
		slices.SortFunc(disks, order)
		for _, w := range disks[len(disks)-shown:] {
			until := h.first(func(r reading) bool { return r.at.After(w.finished()) })
			i, name := h.account.survivors[w.node], w.node
			if w.halfSpeed {
				name += ", half speed"
			}
			fmt.Fprintf(&b, "\n  %-24s %6.1f s %5.2f× %5.2f× %5.0f%%", name, w.finished().Sub(h.declared).Seconds(),
				float64(w.reads.Read)*float64(len(disks))/float64(all.reads.Read),
				float64(w.writes.Written)*float64(len(disks))/float64(all.writes.Written),
				100*(until.disks[i].busy()-began.disks[i].busy()).Seconds()/until.at.Sub(began.at).Seconds())
		}
	}
	rows("the last", func(a, b work) int { return a.finished().Compare(b.finished()) })
	rows("the busiest", func(a, b work) int { return int(a.repair().Busy() - b.repair().Busy()) })
	return "single disks, with their bytes over the mean's:" + b.String()
}
