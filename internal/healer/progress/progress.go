// Package progress estimates when a site's repair will end. It is pure.
//
// The bytes left over the bytes rebuilt each second would be wrong. The most endangered volumes go first, and they
// cost the disks least: ten slots read make two fragments, where later eleven make one. So work is counted in bytes
// that the disks pass over and bytes that cross the links, and the rate at which that shrinks is measured. A measured
// rate already has the seeks and the clients in it.
package progress

import (
	"math"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const window = 30 * time.Second // over which the rate is taken

// Work is bytes that disks pass over, and bytes that cross links.
type Work struct{ Disks, Links float64 }

func (w Work) plus(times float64, v Work) Work {
	return Work{w.Disks + times*v.Disks, w.Links + times*v.Links}
}

// Estimate follows one site's jobs. The zero value is ready to use.
type Estimate struct {
	jobs map[volume.ID]Work
	// A batch shows in its job only when it ends, so what the disks have done beyond that is counted too.
	underWay float64
	left     Work
	samples  []sample // oldest first
}

type sample struct {
	at          time.Time
	ended, done Work // since the jobs began: by batches that have ended, and by all
}

// Note takes what each job has left now, and the bytes that the disks have passed over since the last call.
func (e *Estimate) Note(now time.Time, jobs map[volume.ID]Work, swept float64) {
	var ended, left Work
	for id, was := range e.jobs {
		ended = ended.plus(1, Work{max(0, was.Disks-jobs[id].Disks), max(0, was.Links-jobs[id].Links)})
	}
	for _, w := range jobs {
		left = left.plus(1, w)
	}
	if left.Disks == 0 {
		*e = Estimate{}
		return
	}
	// Disks also read in vain, and for other sites. That must not add up over a long repair, so it fades.
	e.underWay += swept - ended.Disks
	if n := len(e.samples); n > 0 {
		e.underWay *= math.Exp(-now.Sub(e.samples[n-1].at).Seconds() / (2 * window.Seconds()))
		ended = ended.plus(1, e.samples[n-1].ended)
	}
	e.underWay = min(max(0, e.underWay), 0.9*left.Disks)
	share := e.underWay / left.Disks
	e.jobs, e.left = jobs, left.plus(-share, left)
	e.samples = append(e.samples, sample{now, ended, ended.plus(share, left)})
	for len(e.samples) > 2 && now.Sub(e.samples[1].at) >= window {
		e.samples = e.samples[1:]
	}
}

// SecondsLeft is what the slower of the disks and the links needs, or zero if nothing has been done lately.
func (e *Estimate) SecondsLeft() (seconds float64) {
	if len(e.samples) < 2 {
		return 0
	}
	first, last := e.samples[0], e.samples[len(e.samples)-1]
	consider := func(left, done float64) {
		if done > 0 {
			seconds = max(seconds, last.at.Sub(first.at).Seconds()*left/done)
		}
	}
	ended, done := last.ended.plus(-1, first.ended), last.done.plus(-1, first.done)
	if ended.Links > 0 { // what the disks have read may wait long for a link
		consider(e.left.Links, done.Links)
	}
	if ended.Disks > 0 || e.left.Links == 0 {
		consider(e.left.Disks, done.Disks)
	}
	return seconds
}
