package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

const (
	upkeepEvery = 500 * time.Millisecond
	keptPast    = time.Minute // for watches, and for a client that looks back at a write whose answer it lost
)

// upkeep does what goes by the clock. It never waits for the disk or the log.
func (l *Ledger) upkeep(ctx context.Context) error {
	var revisions []int64 // one for each round
	var terms leaseTerms
	for pace.Sleep(ctx, upkeepEvery) == nil {
		l.queue.expire(time.Now().Add(-patience))
		l.reads.expire(time.Now().Add(-patience))
		revisions = append(revisions, l.store.Revision())
		if len(revisions) > int(keptPast/upkeepEvery) {
			l.store.Forget(revisions[0])
			revisions = revisions[1:]
		}
		if closed(l.ready) {
			terms = l.expireLeases(terms)
			l.beginGenerations(ctx)
		} else {
			l.queue.barrier() // which makes an entry of this ledger's own
		}
	}
	return nil
}

// beginGenerations takes a log from before cluster format 3 into its first generation. The log then says how each entry is stored.
func (l *Ledger) beginGenerations(ctx context.Context) {
	if !l.log.End().Epoch.IsGeneration() && l.config.firstEpoch() != 0 {
		ctx, cancel := context.WithTimeout(ctx, upkeepEvery)
		defer cancel()
		l.tell(ctx, func(d *driver) { d.machine.BeginGenerations() })
	}
}

// firstEpoch is the lowest that may be opened now.
func (c Config) firstEpoch() consensus.Epoch {
	if c.Archive == nil || c.inGenerationZero != nil && c.inGenerationZero() {
		return 0
	}
	return consensus.FirstGeneration
}

// leaseTerms has the command that would end each lease's present term, and when to propose it.
type leaseTerms map[kv.LeaseCommand]time.Time

// expireLeases counts a term from when this ledger first saw it, so a lease may end late but never early.
func (l *Ledger) expireLeases(before leaseTerms) leaseTerms {
	terms, now := leaseTerms{}, time.Now()
	for id, lease := range l.store.Leases() {
		expire := kv.LeaseCommand{Action: kv.Expire, ID: id, Term: lease.Term}
		due, seen := before[expire]
		if !seen {
			due = now.Add(time.Duration(lease.Seconds) * time.Second)
		}
		if now.After(due) {
			_, _ = l.enqueue(nil, kv.Command{Lease: &expire}) // or else it is tried again
			due = now.Add(patience)
		}
		terms[expire] = due
	}
	return terms
}

// logBounds gives the log's size, and what a trim leaves of it. That drops an eighth at a time, since the store must be flushed first.
func (c Config) logBounds() (most, kept uint64) {
	most = cmp.Or(c.LogBytes, 16<<30)
	return most, most - most/8
}

// trim keeps the log to its size.
func (l *Ledger) trim(ctx context.Context) error {
	most, kept := l.config.logBounds()
	for pace.Sleep(ctx, upkeepEvery) == nil {
		if l.log.Bytes() <= most {
			continue
		}
		if err := l.trimTo(ctx, kept, math.MaxUint64); err != nil {
			return err
		}
	}
	return nil
}

// trimTo is wal.Log's Trim, but keeps each entry that the store's files or the archive lack.
func (l *Ledger) trimTo(ctx context.Context, keepBytes, atMost uint64) error {
	durable, err := l.store.Flush(ctx)
	if err != nil {
		return err
	} else if archived, _ := l.Archiving(); l.config.Archive != nil {
		atMost = min(atMost, archived.Index)
	}
	return l.ask(ctx, func(*driver) error { return l.log.Trim(keepBytes, min(atMost, durable.Index)) })
}

// Purge has the files keep none of the values that the keys from one to another had lost by some entry. The log has those values
// too, so it is trimmed up to that entry, and a ledger that is further behind must load the archive.
func (l *Ledger) Purge(ctx context.Context, from, to []byte, entry uint64) error {
	if err := l.trimTo(ctx, 0, entry); err != nil {
		return err
	} else if l.log.Trimmed() < entry {
		return fmt.Errorf("entry %d of the log is not yet both in the store and on the nodes", entry)
	}
	return errors.Join(l.log.Purge(ctx), l.store.Purge(ctx, from, to))
}
