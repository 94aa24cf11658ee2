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
// removes the row as it commits. So while the row is as a try saw it, only members have changed the key. They all began before that
// try last asked whether it was wanted, and it may overtake them.
//
// The others wait a moment for the members, and are members of the next round. Only fairness depends on that wait, or on any clock.

const (
	roundLasts     = 500 * time.Millisecond // a few round trips between sites
	roundLookEvery = 100 * time.Millisecond
)

type roundRecord struct {
	Ends   int64  `cbor:"1,keyasint"` // in Unix milliseconds
	Opener uint64 `cbor:"2,keyasint"` // random, so that a change knows its own
}

// entrant is what a change knows of its place in its key's rounds.
type entrant struct {
	began  int64    // the revision of its first linearizable view, or zero. It had begun before the next was written
	waited int64    // the revision of the last round that it has waited for
	offers []string // the rounds that its tries would have opened
}

func (e *entrant) isMember(round *keyValue) bool { return e.began != 0 && e.began < round.ModRevision }

// patience is how long the change should leave its key to the members of a round, which may be nil.
func (e *entrant) patience(round *keyValue, now time.Time) time.Duration {
	if round == nil || e.isMember(round) || e.waited == round.ModRevision || slices.Contains(e.offers, string(round.Value)) {
		return 0
	}
	r, _ := decode[roundRecord](round.Value) // one that cannot be read has ended
	return min(fromMillis(r.Ends).Sub(now), roundLasts)
}

// awaitTurn gives errReread unless a try may be made by what was seen.
func (s *replacement) awaitTurn(ctx context.Context, seen snapshot) error {
	if s.began == 0 && seen.how == linearizable {
		s.began = seen.revision
	}
	round := seen.first(seenRound)
	left := s.patience(round, s.c.now())
	if left <= 0 {
		return nil
	} else if s.began == 0 { // it would wait, and still be no member of the next
		return errReread
	}
	s.waited = round.ModRevision
	for ; left > 0 && pace.Sleep(ctx, min(left, roundLookEvery)) == nil; left -= roundLookEvery {
		now, err := s.c.groupOf(s.bucket, s.key).read(ctx, local, one(roundOf(s.bucket, s.key)))
		if err != nil || now.revision >= seen.revision && now.first(0).GetModRevision() != s.waited {
			break
		}
	}
	return errReread
}

// inRound makes a try keep to the rules above. A change with a condition is mostly refused after a lost race, so only its later tries open a round.
func (s *replacement) inRound(t txn, b bucketRecord, seen snapshot) txn {
	key, round := roundOf(s.bucket, s.key), seen.first(seenRound)
	t.when = append(t.when, unchanged(key, round))
	if round != nil && !s.isMember(round) {
		t.then = append(t.then, s.endRound())
	}
	if s.blind(b) || s.tries > 0 {
		offer := encode(roundRecord{s.c.now().Add(roundLasts).UnixMilli(), rand.Uint64()})
		s.offers = append(s.offers, offer)
		t.otherwise = []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{unchanged(key, nil)}, []clientv3.Op{clientv3.OpPut(key, offer)}, nil)}
	}
	s.tries++
	return t
}

func (s *replacement) endRound() clientv3.Op { return clientv3.OpDelete(roundOf(s.bucket, s.key)) }

// blind says that the change does not depend on what its key holds.
func (s *replacement) blind(b bucketRecord) bool {
	return s.cond == (Condition{}) && !b.WriteOnce && !b.Unconfirmed
}
