package ledger

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	tidyEvery = time.Minute
	// A ledger that has stored nothing new tidies all the same now and then, for the sake of nodes that have missed a delete.
	tidyIdleEvery = time.Hour
	// A ledger whose checkpoint has failed leaves the job to the next one for so long.
	checkpointRest = 3 * tidyEvery

	checkpointFolder = "checkpoint"
)

var errMending = errors.New("the log in the archive is being stored again, or lacks a checkpoint")

// tidying is how this ledger has fared in keeping the archive whole and short.
type tidying struct {
	anchor     uint64 // of the archive at the start. A ledger that can store no segment learns of nothing later
	err        atomic.Pointer[error]
	checkpoint atomic.Pointer[failure] // the last one's, while another is due
	grown      atomic.Int64            // about how many bytes the archive has gained since the last round began
	askers     askers
	due        signal                 // a checkpoint is
	round      chan struct{}          // taken while one runs
	bequeathed atomic.Pointer[uint64] // its stable entry, when a bequest was last completed
}

type failure struct {
	error
	at time.Time
}

// Untidy says why the log in the archive grows or is incomplete, if it falls to this ledger to see to that and it has failed.
// Or it gives a report.ErrUndone.
func (l *Ledger) Untidy() error {
	if l.config.Archive != nil && l.config.Archive.Undone() != nil {
		return l.config.Archive.Undone()
	} else if err := l.tidying.err.Load(); err != nil {
		return *err
	} else if failed := l.tidying.checkpoint.Load(); failed != nil {
		return failed.error
	}
	return nil
}

func (t *tidying) rests() bool {
	failed := t.checkpoint.Load()
	return failed != nil && time.Since(failed.at) < checkpointRest
}

func (l *Ledger) tidy(ctx context.Context) error {
	var tidied uint64
	var lastErr error
	stuck := false // its last round has failed, and no checkpoint would help
	for rounds, last := 0, time.Now(); l.awaitRound(ctx) == nil; {
		stuckPeers := l.tidying.askers.take()
		archived, _ := l.Archiving()
		safe := max(archived.Index, l.tidying.anchor)
		if len(stuckPeers) > 0 || safe != tidied || time.Since(last) >= tidyIdleEvery || l.config.Archive.Room() <= 0 {
			rounds = 2 // the second prunes behind the checkpoint that the first may ask for
		}
		serves := closed(l.ready) && l.Connected()
		if !serves && l.isMajorityWith(stuckPeers) {
			if err := l.bequeath(ctx); damaged(err) {
				return err
			} else if err != nil && ctx.Err() == nil {
				l.config.Log.Warn("cannot store this ledger's catalog in the archive, for the others", "error", err)
			}
		}
		if !l.archiver.tidies() {
			lastErr, stuck = nil, false
			l.archiver.setUntidy(false)
			l.tidying.err.Store(nil)
			l.tidying.checkpoint.Store(nil)
			_ = l.config.Archive.Recount(ctx) // or else it runs out of room, and says so
			continue
		} else if rounds == 0 || !serves {
			continue
		}
		size, err := l.store.DiskBytes()
		if err != nil {
			return err
		}
		due, err := l.tidying.inTurn(ctx, func() (bool, error) { return l.config.Archive.Tidy(ctx, l.log, safe, size) })
		err = cmp.Or(err, l.config.Archive.Undeleted())
		// After an outage several ledgers tidy once, and only one should go on to store a checkpoint.
		if due && !stuck && !l.tidying.rests() {
			l.tidying.due.raise()
		} else if !due {
			l.tidying.checkpoint.Store(nil)
		}
		stuck = err != nil && !due
		l.archiver.setUntidy(stuck || l.tidying.rests())
		if err == nil {
			l.tidying.err.Store(nil)
			if tidied, last = safe, time.Now(); !due {
				rounds--
			}
		} else if ctx.Err() == nil {
			l.config.Log.Warn("cannot merge or prune the log in the archive", "error", err)
			if lastErr != nil {
				l.tidying.err.Store(&err)
			}
		}
		lastErr = err
	}
	return nil
}

// inTurn runs one round at a time.
func (t *tidying) inTurn(ctx context.Context, round func() (checkpointDue bool, _ error)) (bool, error) {
	select {
	case t.round <- struct{}{}:
		defer func() { <-t.round }()
		return round()
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// MendArchive tidies now, whichever ledger's job that is. It fails unless it has found the log whole, so a caller asks until then.
func (l *Ledger) MendArchive(ctx context.Context) error {
	archived, _ := l.Archiving()
	safe := max(archived.Index, l.tidying.anchor)
	if !closed(l.ready) || !l.Connected() || safe == 0 {
		return ErrNotReady
	}
	lacking, err := l.tidying.inTurn(ctx, func() (bool, error) { return l.config.Archive.Mend(ctx, l.log, safe) })
	if !lacking {
		return err
	}
	if !l.tidying.rests() {
		l.tidying.due.raise()
	}
	return cmp.Or(err, errMending)
}

func (l *Ledger) storeCheckpoints(ctx context.Context) error {
	safe := func(ctx context.Context, at consensus.Position) error { return l.awaitArchived(ctx, at.Index) }
	for {
		select {
		case <-l.tidying.due:
		case <-ctx.Done():
			return nil
		}
		err := l.config.Archive.Checkpoint(ctx, l.store, l.config.FS, l.config.path(checkpointFolder), safe)
		if damaged(err) {
			return err
		} else if err == nil {
			l.tidying.checkpoint.Store(nil)
			size, _ := l.store.DiskBytes() // whose error the next round meets
			l.tidying.grown.Add(int64(size))
		} else if ctx.Err() == nil {
			l.tidying.checkpoint.Store(&failure{err, time.Now()})
			l.archiver.setUntidy(true)
			l.config.Log.Warn("cannot store a checkpoint of the catalog in the archive", "error", err)
		}
		select {
		case <-l.tidying.due: // which was for want of this one
		default:
		}
	}
}
