package recode

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/jobs"
)

// Shard is one gateway's piece of the work: the keys of a catalog group whose hash falls in one of so many slices.
type Shard struct {
	Group     stripe.Group
	Slice, Of int
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d-of-%d", s.Group, s.Slice, s.Of) }

// has hashes with a seed of its own, so that the slices are independent of the groups.
func (s Shard) has(key string) bool {
	return xxh3.HashStringSeed(key, 2)%uint64(s.Of) == uint64(s.Slice)
}

// hasTurn gives a bucket's turns to the slices in rotation.
func (s Shard) hasTurn(bucket string, start time.Time) bool {
	return (xxh3.HashStringSeed(bucket, 2)+uint64(start.Unix()/int64(turn.Seconds())))%uint64(s.Of) == uint64(s.Slice)
}

// split cuts the catalog into at least one shard for each worker. A shard's worker reads its whole group, so groups are
// sliced only when there are more workers than groups.
func split(groups, workers int) (shards []Shard) {
	of := (workers + groups - 1) / groups
	for n := range groups * of {
		shards = append(shards, Shard{stripe.Group(n / of), n % of, of})
	}
	return shards
}

// Shards deals the catalog out to some gateways.
func (r *Recoder) Shards(groups int, workers []string) []jobs.Shard {
	return deal(groups, workers, r.step)
}

func deal(groups int, workers []string, work func(context.Context, Shard, []byte) (jobs.Progress, error)) (shards []jobs.Shard) {
	for n, s := range split(groups, len(workers)) {
		step := func(ctx context.Context, after []byte) (jobs.Progress, error) { return work(ctx, s, after) }
		shards = append(shards, jobs.Shard{Name: s.String(), Candidates: jobs.Rotate(workers, n), Step: step})
	}
	return shards
}
