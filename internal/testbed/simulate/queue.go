package simulate

import (
	"slices"
	"time"
)

// queue is a disk or a link. It serves one turn at a time, the least rank first, and equals in the order of their arrival.
type queue struct {
	w       *world
	waiting []turn
	serving bool
	busy    time.Duration // so far
}

type turn struct {
	rank  int
	takes func() time.Duration
	done  func()
}

func (q *queue) add(t turn) {
	at := len(q.waiting)
	for at > 0 && q.waiting[at-1].rank > t.rank {
		at--
	}
	q.waiting = slices.Insert(q.waiting, at, t)
	q.serve()
}

func (q *queue) serve() {
	if !q.serving && len(q.waiting) > 0 {
		t := q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
		took := t.takes()
		q.serving, q.busy = true, q.busy+took
		q.w.after(took, func() {
			q.serving = false
			t.done()
			q.serve()
		})
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
