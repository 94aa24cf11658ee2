package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

// If each try had to find its key as it saw it, the writers of a hot key would starve each other. So they go in rounds.
//
// A try that loses a race opens a round, which is one row. Its members are the changes that had begun by then. Any other change
// removes the row as it commits. So while the row that a try saw is there, only members have changed the key. They all began before that
// try last asked whether it was wanted, and it may overtake them.
//
// So every change that a client can make to a key keeps to its rounds, also one of its tags, retention or hold.
//
// The others wait while members are still trying, and are members of the next round. Only fairness depends on that wait, or on any clock.

const (
	roundLasts      = 500 * time.Millisecond // after a member's last lost race: a few round trips between sites
	roundLookEvery  = 100 * time.Millisecond
	mostRoundLooks  = 20 // which leave a change most of its patience
	mostStrictTries = 16 // of a change that may not overtake
)

type roundRecord struct {
	Ends   int64  `cbor:"1,keyasint"` // in Unix milliseconds
	Opener uint64 `cbor:"2,keyasint"` // random, so that a change knows its own. See also Upload.opener
}

// lastsAt is false for an end that no round has by a clock that is right.
func (r roundRecord) lastsAt(now time.Time) bool {
	left := fromMillis(r.Ends).Sub(now)
	return left > 0 && left < patience+clocksDiffer
}

// entrant is what a change knows of its place in its key's rounds.
type entrant struct {
	began  int64  // the revision of its first linearizable view, or zero. It had begun before the next was written
	waited int64  // the first revision of the last round that it has opened or waited for
	offer  string // the round that its last try would have opened
}

func (e *entrant) isMember(round *keyValue) bool {
	return e.began != 0 && e.began < round.CreateRevision
}

// patience is how long the change should leave its key to the members of a round, which may be nil.
func (e *entrant) patience(round *keyValue, now time.Time) time.Duration {
	if round == nil || e.isMember(round) || e.waited == round.CreateRevision {
		return 0
	}
	r, _ := decode[roundRecord](round.Value) // one that cannot be read has ended
	left := fromMillis(r.Ends).Sub(now)
	if left <= 0 && left > -clocksDiffer { // by its opener's clock it may just have begun. If not, this change removes it
		return roundLasts
	}
	return min(left, roundLasts)
}

// awaitTurn gives errReread unless a try may be made by what was seen.
func (s *replacement) awaitTurn(ctx context.Context, seen snapshot) error {
	return s.await(ctx, s.c.groupOf(s.bucket, s.key), s.c.now, seen, seen.first(seenRound))
}

// await is awaitTurn for any round, which is nil if none was seen.
func (e *entrant) await(ctx context.Context, g *group, clock func() time.Time, seen snapshot, round *keyValue) error {
	if e.began == 0 && seen.how == linearizable {
		e.began = seen.revision
	}
	if round != nil && string(round.Value) == e.offer {
		e.waited = round.CreateRevision
	}
	left := e.patience(round, clock())
	if left <= 0 {
		return nil
	} else if e.began == 0 { // it would wait, and still be no member of the next
		return errReread
	}
	for last, looks := round, 0; left > 0 && looks < mostRoundLooks; looks++ {
		pace.Sleep(ctx, min(left, roundLookEvery))
		now, err := g.read(ctx, local, one(string(round.Key)))
		if err != nil {
			return err
		}
		if left -= roundLookEvery; now.revision >= seen.revision && now.first(0).GetModRevision() != last.ModRevision {
			last = now.first(0)
			left = e.patience(last, clock())
		}
	}
	e.waited = round.CreateRevision
	return errReread
}

// inRound makes a try keep to the rules above. A change that may not overtake is mostly refused after a lost race, and one that may be
// absorbed mostly needs no turn. So only their later tries open a round.
func (s *replacement) inRound(t txn, b bucketRecord, seen snapshot) (txn, error) {
	mayOvertake := s.mayOvertake(b, b.Versioning != Enabled)
	if !mayOvertake && s.tries == mostStrictTries {
		return txn{}, ErrContended
	}
	t = s.keepToRound(t, seen)
	if s.cond.IfMatch == "*" { // which is all that it asks of a version that it overtakes
		t.when = append(t.when, clientv3.Compare(clientv3.ModRevision(objectKey(s.bucket, s.key)), ">", 0))
	}
	if mayOvertake && !s.absorbable(b) || s.tries > 0 {
		t.otherwise = []clientv3.Op{s.openRound(roundOf(s.bucket, s.key), s.c.now())}
	}
	s.tries++
	return t, nil
}

// inTurn makes a change that overtakes nobody keep to the rounds in a row. Its first lost race opens one.
func (c *Catalog) inTurn(ch change, row string) change {
	var e entrant
	tries, decide, at := 0, ch.decide, len(ch.reads)
	ch.reads = append(ch.reads, one(row))
	ch.decide = func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error) {
		round := seen.first(at)
		if err := e.await(ctx, ch.group, c.now, seen, round); err != nil {
			return txn{}, err
		}
		t, err := decide(ctx, b, seen)
		if err != nil {
			return t, err
		} else if tries++; tries > mostStrictTries {
			return txn{}, ErrContended
		}
		// A try that has lost only to the end of a round opens none, or changes that are no rivals would keep rounds going.
		t.otherwise = []clientv3.Op{clientv3.OpTxn(slices.Clone(t.when), nil, []clientv3.Op{e.openRound(row, c.now())})}
		return e.keepTo(t, row, round), nil
	}
	return ch
}

// openRound is for a try that has lost. It opens a round in this row, or prolongs one of which the change is a member.
func (e *entrant) openRound(row string, now time.Time) clientv3.Op {
	opened := func(how string, revision int64) []clientv3.Cmp {
		return []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(row), how, revision)}
	}
	e.offer = encode(roundRecord{now.Add(roundLasts).UnixMilli(), rand.Uint64()})
	put := []clientv3.Op{clientv3.OpPut(row, e.offer)}
	var prolong []clientv3.Op
	if e.began != 0 {
		prolong = []clientv3.Op{clientv3.OpTxn(opened(">", e.began), put, nil)}
	}
	return clientv3.OpTxn(opened("=", 0), put, prolong)
}

func (s *replacement) keepToRound(t txn, seen snapshot) txn {
	return s.keepTo(t, roundOf(s.bucket, s.key), seen.first(seenRound))
}

// keepTo has a try apply only in the round that it saw in this row, and end that unless it is a member.
func (e *entrant) keepTo(t txn, row string, round *keyValue) txn {
	t.when = append(t.when, sameRound(row, round))
	if round != nil && !e.isMember(round) {
		t.then = append(t.then, clientv3.OpDelete(row))
	}
	return t
}

func sameRound(row string, round *keyValue) clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(row), "=", round.GetCreateRevision())
}

// awaitChange gives whoever wrote a row 1.5 s to take the next step. It returns early if the row changes.
func (g *group) awaitChange(ctx context.Context, row *keyValue) error {
	for pause := roundLookEvery; 2*pause <= mostRoundLooks*roundLookEvery; pause *= 2 {
		pace.Sleep(ctx, pause)
		now, err := g.read(ctx, local, one(string(row.Key)))
		if err != nil || now.revision > row.ModRevision && now.first(0).GetModRevision() != row.ModRevision {
			return err
		}
	}
	return nil
}
