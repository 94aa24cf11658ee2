package ledger

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// With one of three sites out no segment can be stored. The keys that were being changed could then not be read or listed until it
// returned. So a ledger whose readers wait deposits those entries in the other two. That lets them be shown, and acknowledges nothing.

const depositEvery = 250 * time.Millisecond

// deposits are an archiver's.
type deposits struct {
	end     consensus.Position // the next goes on from here, unless more has been stored since
	safe    uint64             // readers may see this entry
	readers int
	sought  uint64 // the latest entry that one of them has waited for

	found       uint64 // the end of what the start found whole in the archive. It does not change: see showFound
	foundSought signal
}

// storeDeposits does not wait for a segment to fail, which takes long if the site is silent.
func (l *Ledger) storeDeposits(ctx context.Context) error {
	for pace.Sleep(ctx, depositEvery) == nil {
		after, through, due := l.archiver.nextDeposit()
		if !due || !l.Connected() {
			continue
		} else if through == after.Index { // it takes one more entry to make an epoch's first one safe
			l.queue.barrier()
			continue
		}
		entries, err := l.segmentAfter(after, through)
		if err != nil && after.Index >= l.log.Trimmed() { // or else they have been stored meanwhile
			return err
		} else if err != nil {
			continue
		}
		end := entries[len(entries)-1].Position
		limited, cancel := context.WithTimeout(ctx, segmentLimit)
		if l.config.Archive.Deposit(limited, after, entries, l.digests.at(end.Index)) == nil && l.confirmHistory(limited) == nil {
			l.archiver.deposited(after, end)
		}
		cancel()
	}
	return nil
}

// seek counts a reader that waits for an entry, until leave is called.
func (s *archiver) seek(entry uint64) (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deposits.readers, s.deposits.sought = s.deposits.readers+1, max(s.deposits.sought, entry)
	if entry <= s.deposits.found {
		s.deposits.foundSought.raise()
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.deposits.readers--
	}
}

// shows says whether readers may see an entry.
func (s *archiver) shows(entry uint64) (safe bool, advanced <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return entry <= max(s.archived.Index, s.deposits.safe), s.advanced
}

func (s *archiver) nextDeposit() (after consensus.Position, through uint64, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.deposits
	after = s.stored
	if d.end.Index > after.Index {
		after = d.end
	}
	waiting := d.readers > 0 && d.sought > max(s.archived.Index, d.safe)
	return after, s.applied.Index, waiting && time.Since(s.stalled) > takeOverAfter && s.applied.Index >= after.Index
}

// deposited has the same rule for epochs as done.
func (s *archiver) deposited(after, end consensus.Position) {
	if after.Epoch == end.Epoch {
		s.show(end.Index)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deposits.end = end
}

// show lets readers see an entry, and all before it.
func (s *archiver) show(entry uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.advanced)
	s.deposits.safe, s.advanced = max(s.deposits.safe, entry), make(chan struct{})
}
