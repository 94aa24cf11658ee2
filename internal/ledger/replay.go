package ledger

import (
	"cmp"
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// mostSurveys bounds the tries of catchUpLoaded. Each has to replay only what was written during the one before.
const mostSurveys = 4

// catchUpLoaded is catchUp for a store that has just been loaded. That and the replay take long, and meanwhile the others merge
// the survey's last segments and delete them. So after a gap it renews the survey, and does not throw its work away.
func catchUpLoaded(ctx context.Context, c Config, survey *archive.Survey) error {
	for surveys := 1; ; surveys++ {
		err := catchUp(ctx, c, survey, true, noDonors)
		if !errors.Is(err, archive.ErrGap) || surveys == mostSurveys {
			return err
		}
		later, unsure := c.Archive.Survey(ctx)
		if unsure != nil || later.Anchor.Index < survey.Anchor.Index {
			return err
		}
		*survey = *later
	}
}

// replay adds the archive's next entries to the log of a ledger that does not run yet. All those since a checkpoint, and even
// those of one segment, may be more than it has room for. So it keeps the log to its size, as a ledger that runs does.
func (l *Ledger) replay(ctx context.Context, log *appender, entries []consensus.Entry) error {
	most, kept := l.config.logBounds()
	for len(entries) > 0 {
		if l.log.Bytes() > most {
			if err := l.shed(ctx, log.Stable.Index, kept); err != nil {
				return err
			}
		}
		n := 0
		for bytes := uint64(0); n < len(entries) && bytes <= most-kept; n++ {
			bytes += uint64(len(entries[n].Data))
		}
		if err := log.add(entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// shed applies the stable entries, which end at an index and are all in the archive, and then trims the log to so many bytes.
func (l *Ledger) shed(ctx context.Context, stable, keepBytes uint64) error {
	l.store.Settle(stable)
	for l.store.Applied().Index < stable {
		entries, err := l.log.Stable(l.store.Applied().Index, readAtOnce)
		if err == nil {
			_, err = l.store.Apply(entries)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	durable, err := l.store.Flush(ctx)
	if err != nil {
		return err
	}
	return l.log.Trim(keepBytes, durable.Index)
}
