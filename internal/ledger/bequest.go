package ledger

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

var errNotAlone = errors.New("most of the other ledgers no longer wait for it")

// askers are the voters that have lately said that they cannot start from the archive. A message may be of any age when it
// arrives, so a voter shows that it was still stuck at some moment by echoing a challenge that was drawn then.
type askers struct {
	mu        sync.Mutex
	ids       map[consensus.ID]bool
	challenge uint64 // or zero
	echoed    map[consensus.ID]bool
}

// add gives the challenge that the voter has yet to echo, or zero.
func (a *askers) add(id consensus.ID, echo uint64) (challenge uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ids == nil {
		a.ids = make(map[consensus.ID]bool)
	}
	a.ids[id] = true
	if echo == 0 || echo != a.challenge {
		return a.challenge
	}
	a.echoed[id] = true
	return 0
}

// challengeAll forgets all echoes so far.
func (a *askers) challengeAll() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.challenge, a.echoed = rand.Uint64()|1, make(map[consensus.ID]bool)
}

// stillStuck gives those that have been so at some time since challengeAll.
func (a *askers) stillStuck() map[consensus.ID]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.echoed)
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
	survey, err := l.survey(ctx)
	if err != nil {
		return err
	} else if err := hasAll(l.log, stable, survey); errors.Is(err, errBehind) {
		return nil // it has nothing to give
	} else if err != nil {
		return err
	}
	size, err := l.store.DiskBytes()
	if err != nil {
		return err
	}
	if survey.Doubt == nil {
		if due, err := to.Tidy(ctx, l.log, survey.Durable, size); !due {
			return err
		}
	}
	if err := l.storeAlone(ctx, max(survey.Durable, l.log.Trimmed()), stable); err != nil {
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

// storeAlone makes some entries safe. It is storeSegments for a ledger that has no majority.
func (l *Ledger) storeAlone(ctx context.Context, from, through uint64) error {
	after, err := l.log.Position(from)
	if err != nil || from >= through {
		return err
	}
	p := plan{after: after, durable: from}
	if p.through, err = l.log.Position(through); err == nil && p.through.Epoch.IsGeneration() {
		err = l.claim(ctx, p.through.Epoch, l.confirmAlone)
	}
	for err == nil && p.after != p.through {
		var s archive.Segment
		if s, err = l.segment(p); err != nil {
			return err
		} else if _, err := l.config.Archive.Append(ctx, s, false); err != nil {
			return err
		}
		p.after, err = s.End(), l.confirmAlone(ctx)
	}
	return err
}

// confirmAlone is confirmHistory by the word of voters that cannot start. Whoever is stuck from now on, surveys the archive
// again before it goes on. No earlier word will do, since they may have come back on old disks.
//
// Unlike a ledger that vouches for this log, they may also have gone on without it before. The archive then shows that.
func (l *Ledger) confirmAlone(ctx context.Context) error {
	l.tidying.askers.challengeAll()
	for began := time.Now(); !l.isMajorityWith(l.tidying.askers.stillStuck()); {
		if time.Since(began) > tidyEvery {
			return errNotAlone
		} else if err := pace.Sleep(ctx, consensus.TickEvery); err != nil {
			return err
		}
	}
	survey, err := l.survey(ctx)
	if err != nil {
		return err
	}
	return hasAll(l.log, l.consensus.Load().Stable.Index, survey)
}
