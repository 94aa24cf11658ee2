package catalog

import (
	"context"
	"time"
)

// clocksDiffer is the most by which two gateways can disagree about the time.
const clocksDiffer = 10 * time.Second

// Life is the last that is known of a bucket's name, which may have gone from one bucket to another.
type Life struct {
	Created int64 // in milliseconds. It tells a name's buckets apart, and rises from one to the next
	Ended   bool  // that bucket was deleted
	Reused  bool  // the name had an earlier one
	Guessed bool  // a restore made it for objects that it had found, so these are older than it
}

// Outlives says that something was written to a bucket which has been deleted since. life is that bucket's Created, or
// zero if that is not on record. The time of the write then tells, unless it is close.
func (l Life) Outlives(life int64, written time.Time) bool {
	switch {
	case l.Ended && life != 0:
		return life <= l.Created
	case l.Guessed:
		return false
	case life != 0:
		return life < l.Created
	}
	return l.Reused && written.Before(fromMillis(l.Created).Add(-clocksDiffer))
}

// Later picks between what two groups know.
func (l Life) Later(other Life) Life {
	if other.Created > l.Created || other.Created == l.Created && other.Ended {
		return other
	}
	return l
}

func (b bucketRecord) life() Life {
	return Life{Created: b.Created, Ended: b.State == absent, Reused: b.Born > 1, Guessed: b.Guessed}
}

// Lives gives what the group knows of each name. Group 0 has the records, and the others have copies.
func (s Contents) Lives(ctx context.Context) (map[string]Life, error) {
	lives, space := make(map[string]Life), copySpace
	if s.group.id == 0 {
		space = bucketSpace
	}
	return lives, s.group.walkLatest(ctx, under(space), func(kv *keyValue) error {
		if b, err := decodeBucket(kv); err == nil { // one spoilt record must not hide the others
			lives[string(kv.Key[len(space):])] = b.life()
		}
		return nil
	})
}
