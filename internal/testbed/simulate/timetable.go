package simulate

import "time"

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

func (e event) before(f event) bool { return e.at < f.at || e.at == f.at && e.order < f.order }

// timetable is a heap of events, the earliest first. container/heap would allocate for each, and there are hundreds of millions.
type timetable []event

func (t *timetable) push(e event) {
	h := append(*t, e)
	i := len(h) - 1
	for ; i > 0 && e.before(h[(i-1)/2]); i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i], *t = e, h
}

func (t *timetable) pop() event {
	h, n := *t, len(*t)-1
	first, last, i := h[0], h[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(last) {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = last
	h[n], *t = event{}, h[:n]
	return first
}
