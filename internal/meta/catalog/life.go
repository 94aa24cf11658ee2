package catalog

import "context"

// Life is the last that is known of a bucket's name, which may have gone from one bucket to another.
type Life struct {
	Created int64 // in milliseconds. It tells a name's buckets apart
	Ended   bool  // that bucket was deleted
}

// Later picks between what two groups know.
func (l Life) Later(other Life) Life {
	if other.Created > l.Created || other.Created == l.Created && other.Ended {
		return other
	}
	return l
}

func (b bucketRecord) life() Life { return Life{Created: b.Created, Ended: b.State == absent} }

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
