package catalog

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/release"
)

// A PUT is blind if it asks nothing of the version that it replaces. One that loses a race to another blind PUT needs no second try.
// It is absorbed: it counts as made just before the winner, which then replaced it at once. This is Thomas's write rule.
//
// No client can tell the difference, provided that the winner was shown to nobody before the loser began, and that nothing but the
// key's record would have shown the loser. So a bucket that keeps versions or sends events absorbs nothing.

// hotFor is how long after a write of a key another expects a race. A wrong guess costs a call or a try, and nothing else.
const hotFor = 2 * time.Second

// absorbs says whether a PUT is blind, and would leave only its record.
func (c *Catalog) absorbs(b bucketRecord, cond Condition) bool {
	cond.BypassGovernance = false
	return cond == Condition{} && cond.mayReplace(b) == nil && b.Versioning == Unversioned && b.Notifications == "" &&
		c.clusterFormat() >= release.ThirdFormat // before which an absorbed write cannot tell its receipt from a restore's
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

// orAbsorbed lets a PUT's try absorb others, or be absorbed. Only one that has met or expects a race pays for that.
func (s *replacement) orAbsorbed(t txn, o *Object, b bucketRecord, seen snapshot) txn {
	if s.began == 0 || !s.date.IsZero() || s.bucket == AsideBucket || !s.c.absorbs(b, s.cond) {
		return t
	}
	cell, own := blindCellOf(s.bucket, s.key), name(s.bucket, s.key)
	t.then = append(t.then, clientv3.OpPut(cell, own))
	release := s.c.giveUp(s.c.groupOf(s.bucket, s.key), s.bucket, slices.Concat(o.Extents, o.Trace))
	t.instead = &txn{
		when: []clientv3.Cmp{
			clientv3.Compare(clientv3.Value(cell), "=", own),
			// A winner from before this try would do, but a long upload should not yield to a write that ended minutes ago.
			clientv3.Compare(clientv3.ModRevision(cell), ">", max(s.began, seen.revision)),
		},
		// A try that was given up before this PUT began must not land on it. The winner stops those that need the record
		// unchanged, and the round's end those that overtake.
		then: append(release, s.endRoundUnlessMember(roundOf(s.bucket, s.key))),
	}
	return t
}
