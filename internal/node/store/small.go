package store

import (
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
)

// A sync costs a disk that seeks as much for one small write as for a hundred. Group commit alone would still keep it
// syncing without a break. So while small writes keep coming, the disk rests after each commit of them, and they get
// a fifth of its time. On a fast disk the rests shrink to nothing.
const (
	// A round is a commit and its rest. Its limit includes the commit's wait for the disk, which the next writes have shared.
	roundFactor  = 5 // times as long as the commit took
	longestRound = 125 * time.Millisecond
	mostSmall    = 1024 // that wait
)

// smallWrites wait for their next commit.
type smallWrites struct {
	leading   lock      // held by the one that rests, and then commits for all
	restUntil time.Time // the leader's

	mu      sync.Mutex
	waiting []*request
}

// WriteSmall is Write for a fragment that can wait a little, to share its sync with others. It takes its own place
// in the disk's queue, and only when the wait is over.
func (s *Store) WriteSmall(epoch volume.Epoch, f Fragment) error {
	batches, release, err := encode([]Fragment{f})
	if err != nil {
		return err
	}
	defer release()
	return s.withIndex(func(*index) error {
		r := &request{batches: batches, epoch: epoch, verdict: f.Stripe.Verdict(), done: make(chan struct{})}
		if err := s.small.add(r); err != nil {
			return err
		}
		select {
		case <-r.done:
		case s.small.leading <- struct{}{}:
			defer s.small.leading.Unlock()
			s.commitSmall(r)
		}
		return r.err
	})
}

// commitSmall serves all who wait, unless the last leader has served this one.
func (s *Store) commitSmall(leader *request) {
	select {
	case <-leader.done:
		return
	default:
	}
	_ = pace.Sleep(s.life, time.Until(s.small.restUntil)) // a store that has closed refuses them below
	group, size := s.small.take()
	began := time.Now()
	err := s.queue.Do(s.life, queue.Client, size, func() error {
		s.turn.Lock()
		defer s.turn.Unlock()
		if s.closed() {
			return ErrClosed
		}
		s.commitWrites(group)
		return nil
	})
	// A client that writes alone has nobody to wait for, however soon it comes again.
	if len(group)+s.small.count() > 1 {
		s.small.restUntil = began.Add(min(roundFactor*time.Since(began), longestRound))
	}
	for _, r := range group {
		if err != nil {
			r.err = err
		}
		close(r.done)
	}
}

func (w *smallWrites) add(r *request) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) >= mostSmall {
		return queue.ErrBusy
	}
	w.waiting = append(w.waiting, r)
	return nil
}

func (w *smallWrites) count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.waiting)
}

func (w *smallWrites) take() (group []*request, size int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	group, w.waiting = w.waiting, nil
	for _, r := range group {
		size += len(r.batches[0].bytes)
	}
	return group, size
}
