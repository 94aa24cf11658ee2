package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

var errNotAlone = errors.New("most of the other ledgers no longer wait for it")

// askers are the voters that have lately said that they cannot start from the archive.
type askers struct {
	mu  sync.Mutex
	ids map[consensus.ID]bool
}

func (a *askers) add(id consensus.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ids == nil {
		a.ids = make(map[consensus.ID]bool)
	}
	a.ids[id] = true
}

// take gives those since the last call.
func (a *askers) take() (ids map[consensus.ID]bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	ids, a.ids = a.ids, nil
	return ids
}

// Bequeathed says that the archive has all that this ledger can give to those that cannot start. Until then no loss may be accepted.
func (l *Ledger) Bequeathed() bool {
	given := l.tidying.bequeathed.Load()
	return given != nil && *given == l.consensus.Load().Stable.Index
}

func (l *Ledger) isMajorityWith(others map[consensus.ID]bool) bool {
	voters, votes := l.consensus.Load().Members.Voters, len(others)
	if slices.Contains(voters, l.config.Self) {
		votes++
	}
	return 2*votes > len(voters)
}

// bequeath mends the archive from a ledger that has no majority, since the others cannot start without that. If the end of
// the log was erased, it cannot know that it has all of that. The others then stay closed, but an operator who accepts the
// loss gives up only the rest.
func (l *Ledger) bequeath(ctx context.Context) (err error) {
	to, stable := l.config.Archive, l.consensus.Load().Stable.Index
	defer func() {
		if err == nil || errors.Is(err, consensus.ErrDiverged) {
			l.tidying.bequeathed.Store(&stable)
		}
	}()
	survey, err := to.Remains(ctx)
	if err != nil {
		return err
	} else if lacking, err := lacks(l.log, stable, survey); err != nil || len(lacking) > 0 || stable < survey.Anchor.Index {
		return err
	}
	size, err := l.store.DiskBytes()
	if err != nil {
		return err
	}
	if survey.Doubt == nil {
		if due, err := to.Tidy(ctx, l.log, survey.Anchor.Index, size); !due {
			return err
		}
	}
	if err := l.storeAlone(ctx, max(survey.Anchor.Index, l.log.Trimmed()), stable); err != nil {
		return err
	}
	if due, err := to.Tidy(ctx, l.log, stable, size); !due {
		return err
	}
	return to.Bequeath(ctx, l.store, l.config.FS, l.config.path(checkpointFolder), func(_ context.Context, at consensus.Position) error {
		if at.Index > stable {
			return errNotAlone
		}
		return nil
	})
}

// storeAlone makes some entries safe, so that names may vouch for them. It is storeSegments for a ledger that has no majority.
func (l *Ledger) storeAlone(ctx context.Context, from, through uint64) error {
	after, err := l.log.Position(from)
	for err == nil && after.Index < through {
		var entries []consensus.Entry
		if entries, err = l.segmentAfter(after, through); err != nil {
			return err
		} else if err := l.config.Archive.Append(ctx, after, entries, 0); err != nil {
			return err
		}
		after, err = entries[len(entries)-1].Position, l.confirmAlone(ctx)
	}
	return err
}

// confirmAlone is confirmHistory by the word of voters that cannot start. Whoever says so from now on, surveys the archive
// again before it goes on. No earlier word will do, since they may have come back on old disks.
func (l *Ledger) confirmAlone(ctx context.Context) error {
	l.tidying.askers.take()
	stuck := make(map[consensus.ID]bool)
	for began := time.Now(); !l.isMajorityWith(stuck); maps.Copy(stuck, l.tidying.askers.take()) {
		if time.Since(began) > tidyEvery {
			return errNotAlone
		} else if err := pace.Sleep(ctx, consensus.TickEvery); err != nil {
			return err
		}
	}
	return nil
}
