package catalog

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// TombstonesLast is how long after its blob's date a tombstone is kept.
const TombstonesLast = keepMarks

const (
	rowBytes       = 48   // about what a tombstone takes beside its value
	smallTombstone = 16   // bytes of a value
	mostTerms      = 1000 // of TombstonesLast, that a tombstone is charged for
)

// Burial is what a healer adds to one tombstone.
type Burial struct {
	Stripes []stripe.ID // of one blob, and at least one
	size    int         // of the new value
}

// References begins the keys that show the blob to have been committed.
func (b Burial) References() string { return blobKey(refSpace, b.Stripes[0].Blob()) }

// Cost is the room to charge a burial with. A small tombstone of a committed blob is free, since there is at most one for
// each write, and deletes must not wait. A blob that is dated ahead keeps its tombstone for longer, and pays for that.
func (b Burial) Cost(committed bool, now time.Time) (bytes int) {
	if committed {
		return max(b.size-smallTombstone, 0)
	}
	ahead := max(b.Stripes[0].Blob().Time().Sub(now), 0)
	return (rowBytes + b.size) * int(min(1+ahead/TombstonesLast, mostTerms))
}

// HealerRules are what a healer may do in a catalog group. It reads no S3 key, and changes nothing that says that a
// stripe is in use, so it cannot have the other sites erase one. note is told of each burial, which is yet to be judged.
func HealerRules(note func(Burial)) []access.Rule {
	buries := func(key string, old, next []byte) bool {
		added := addedTo(key, old, next)
		if len(added) > 0 {
			note(Burial{added, len(next)})
		}
		return len(added) > 0 // even to write the same again would make a commit start over
	}
	rules := []access.Rule{
		extendingLog(),
		{May: access.Put, On: access.Prefix(markSpace), Follows: buries},
	}
	for _, space := range []string{
		objectSpace, versionSpace, indexSpace, refSpace, uploadSpace, partSpace, markSpace, floorSpace, logSpace, vacancySpace,
		copySpace, bucketSpace, groupSpace, stampKey, holdSpace,
	} {
		rules = append(rules, access.Rule{May: access.Read, On: access.Prefix(space)})
	}
	return rules
}

// addedTo gives the stripes that a tombstone's next value adds to the old one, if there is one. It gives none if the key is no
// tombstone's, or if a stripe is left out. Only a tombstone keeps a stripe that was freed from being committed.
func addedTo(key string, old, next []byte) (added []stripe.ID) {
	buried, err := decode[[]uint16](next)
	if err != nil || len(key) != len(markSpace)+blobLen {
		return nil
	}
	var before []uint16
	if old != nil {
		if before, err = decode[[]uint16](old); err != nil {
			return nil
		}
	}
	buried, before = slices.Compact(slices.Sorted(slices.Values(buried))), slices.Compact(slices.Sorted(slices.Values(before)))
	for _, seq := range buried {
		if _, had := slices.BinarySearch(before, seq); !had {
			added = append(added, blobOf([]byte(key)).Stripe(seq))
		}
	}
	if len(before)+len(added) != len(buried) {
		return nil
	}
	return added
}
