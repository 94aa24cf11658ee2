package catalog

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A PUT is blind if it asks nothing of the version that it replaces. One that loses a race to another blind PUT can be absorbed:
// it counts as made just before the winner, which then replaced it at once. This is Thomas's write rule.
//
// The winner must have been wanted still when the loser began, or a client that gave up one PUT could lose its next. So it must
// have seen a revision from after that, since it asks whether it is wanted after it looks. Whoever follows the PUT that beat a first
// try has seen such a revision. So among blind PUTs none needs a third try, or a round.
//
// Nothing but the key's record may have shown the loser. So a bucket that keeps versions or sends events absorbs nothing.

// hotFor is how long after a write of a key another expects a race. A wrong guess costs a call or a try, and nothing else.
const hotFor = 2 * time.Second

// absorbs says whether a PUT is blind, and would leave only its record.
func (c *Catalog) absorbs(b bucketRecord, cond Condition) bool {
	cond.BypassGovernance = false
	return cond == Condition{} && cond.mayReplace(b) == nil && b.Versioning == Unversioned && b.Notifications == ""
}

// beginning asks a quorum for a revision with every change that anyone has been shown so far. That takes a round trip between sites,
// which a PUT has to spare while its bytes are stored. The channel gives zero if it fails.
func (g *group) beginning(ctx context.Context) <-chan int64 {
	began := make(chan int64, 1)
	go func() {
		defer close(began)
		if seen, err := g.read(ctx, linearizable, one(stampKey)); err == nil { // a row that changes would wait for the nodes
			began <- seen.revision
		}
	}()
	return began
}

// absorbable says that a PUT's try may absorb others, or be absorbed. Only one that has met or expects a race pays for that.
// A copy's answer has a date, which would be later than that of the version that stays.
func (s *replacement) absorbable(b bucketRecord) bool {
	return s.creates == EventPut && s.began != 0 && s.date.IsZero() && s.bucket != AsideBucket && s.c.absorbs(b, s.cond)
}

// orAbsorbed adds both to a try.
func (s *replacement) orAbsorbed(t txn, o *Object, b bucketRecord, seen snapshot) txn {
	if !s.absorbable(b) {
		return t
	}
	cell := blindCellOf(s.bucket, s.key)
	// A winner must stop every try that was given up before it, and a member leaves its round open to those that overtake.
	if round := seen.first(seenRound); round == nil || !s.isMember(round) {
		t.then = append(t.then, clientv3.OpPut(cell, s.blindMark(seen.revision)))
	}
	t.instead = &txn{
		when: []clientv3.Cmp{
			clientv3.Compare(clientv3.Value(cell), ">", s.blindMark(s.began)),
			clientv3.Compare(clientv3.Value(cell), "<", s.blindMark(math.MaxInt64)),
			// A winner from before this try would do, but a long upload should not yield to a write that ended minutes ago.
			clientv3.Compare(clientv3.ModRevision(cell), ">", seen.revision),
		},
		then: s.c.giveUp(s.c.groupOf(s.bucket, s.key), s.bucket, slices.Concat(o.Extents, o.Trace)),
	}
	return t
}

// blindMark names the key, and the revision that a winner had seen. One key's marks sort by that, with no other's between them.
func (s *replacement) blindMark(seen int64) string {
	own := name(s.bucket, s.key)
	return string(binary.BigEndian.AppendUint64(append(binary.AppendUvarint(nil, uint64(len(own))), own...), uint64(seen)))
}
