package catalog

import (
	"context"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

// Every setting writes its bucket's record and copies, and so fails the tries of all the bucket's other changes. One that loses
// to it opens a round (see round.go), which new settings wait out. Only fairness depends on that.
//
// So settings that race each other go in batches. The round outlasts their last lost race, and that time is the other changes'
// turn. It comes only if no new setting joins meanwhile, so their wait must be longer than a race and the turn together.

const (
	bucketRoundLasts     = 4 * roundLasts // a round of a hot key must fit in, and so must the steps of a bucket's delete
	mostBucketRoundLooks = int(patience / roundLookEvery)
)

// bucketRound is that of the empty key, which no object has.
func bucketRound(bucket string) string { return roundOf(bucket, "") }

func (c *Catalog) openBucketRound(bucket string) clientv3.Op {
	return clientv3.OpPut(bucketRound(bucket), encode(roundRecord{c.now().Add(bucketRoundLasts).UnixMilli(), rand.Uint64()}))
}

// lostToSetting takes the bucket's copy before each try, and says that the change should open a round if it loses once more.
func (ch *change) lostToSetting(copied *keyValue) bool {
	before := ch.copied
	ch.copied = copied
	shared := slices.Contains(ch.reads, one(bucketRound(ch.bucket))) // no row may be written twice
	return before != nil && before.ModRevision != copied.GetModRevision() && !shared
}

// awaitBucketRound comes before bound, since the race that follows may need all of that time.
func (c *Catalog) awaitBucketRound(ctx context.Context, bucket string) error {
	return c.eachGroup(func(g *group) error {
		var last roundRecord
		for range mostBucketRoundLooks {
			seen, err := g.read(ctx, local, one(bucketRound(bucket)))
			if err != nil {
				return err
			}
			r, _ := decode[roundRecord](seen.first(0).GetValue())
			if !r.lastsAt(c.now()) || r.openedAfter(last) {
				break
			}
			last = r
			pace.Sleep(ctx, roundLookEvery)
		}
		return nil
	})
}

// openedAfter says that a bucket's round, if any was seen, ended before this one began. Those who waited for it belong to this one,
// though they may not have looked in between.
func (r roundRecord) openedAfter(last roundRecord) bool {
	return last.Ends != 0 && r.Ends-bucketRoundLasts.Milliseconds() >= last.Ends
}

// awaitDelete lets a delete of the bucket that is under way take its last step. If writers opened the bucket again at once,
// those that leave it empty, such as parts, would starve the delete.
func (c *Catalog) awaitDelete(ctx context.Context, bucket string) error {
	b, err := c.readBucket(ctx, bucket)
	if err != nil || b.State != closing {
		return err
	}
	return c.home().awaitChange(ctx, b.stored)
}
