package ledger

import (
	"context"
	"sync"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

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

// bequeath mends the archive from a ledger that has no majority, since the others cannot start without that. No other majority
// can go on meanwhile, so it may vouch for all that it knows to be stable. If the end of the log was erased, it cannot know that it
// has all of that. The others then stay closed, but an operator who accepts the loss gives up only the rest.
func (l *Ledger) bequeath(ctx context.Context) error {
	to, stable := l.config.Archive, l.consensus.Load().Stable.Index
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
	if due, err := to.Tidy(ctx, l.log, stable, size); !due {
		return err
	}
	return to.Bequeath(ctx, l.store, l.config.FS, l.config.path(checkpointFolder))
}
