package relay

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// turnstile lets a few transfers onto a link at once, in the order in which their work began. So a batch keeps
// its place between its steps, and the link serves batches in the healer's order, the most endangered first.
type turnstile struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter
}

type waiter struct {
	began    time.Time
	turns    int
	admitted chan struct{}
}

// take waits for some turns, which must be no more than there are.
func (t *turnstile) take(ctx context.Context, turns int, began time.Time) (done func(), err error) {
	w := &waiter{began, turns, make(chan struct{})}
	t.change(func() {
		at := sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].began.After(began) })
		t.waiting = slices.Insert(t.waiting, at, w)
	})
	leave := func() {
		if at := slices.Index(t.waiting, w); at >= 0 {
			t.waiting = slices.Delete(t.waiting, at, at+1)
		} else {
			t.free += turns
		}
	}
	select {
	case <-w.admitted:
		return func() { t.change(leave) }, nil
	case <-ctx.Done():
		t.change(leave)
		return nil, ctx.Err()
	}
}

// change runs edit, and then admits those whose turn it is.
func (t *turnstile) change(edit func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	edit()
	for len(t.waiting) > 0 && t.waiting[0].turns <= t.free {
		t.free -= t.waiting[0].turns
		close(t.waiting[0].admitted)
		t.waiting = slices.Delete(t.waiting, 0, 1)
	}
}
