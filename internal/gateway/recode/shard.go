package recode

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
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

// Assign deals the catalog out to the workers, and gives the shards of one. Each shard's worker reads its whole
// group, so groups are sliced only when there are more workers than groups. A worker that does not answer leaves
// its shards to the next that does, and no other shard changes hands.
func Assign(groups int, workers []string, answers func(string) bool, self string) (shards []Shard) {
	if len(workers) == 0 {
		return nil
	}
	of := (len(workers) + groups - 1) / groups
	for n := range groups * of {
		for i := range workers {
			if w := workers[(n+i)%len(workers)]; w == self {
				shards = append(shards, Shard{stripe.Group(n / of), n % of, of})
				break
			} else if answers(w) {
				break
			}
		}
	}
	return shards
}

// Cursors keep each shard's place in its group where every gateway can find it. nil is the start.
type Cursors interface {
	Load(context.Context, Shard) ([]byte, error)
	Save(context.Context, Shard, []byte) error
}
