package catalog

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// forgottenVersions is more than a bucket can have gone through, so that no gateway's copy from then passes for a later one.
const forgottenVersions = 1 << 32

// HoldBack gives the rows to put in a group whose later changes are lost. Any of those may have revoked a key, made a bucket
// write-once, extended a lock, deleted an object, or buried a write that is still under way. So keys and buckets wait to be confirmed, marks count
// only from now, and a floor refuses all earlier writes. rows gives those that the group has under a prefix.
func HoldBack(rows func(prefix string) ([]*mvccpb.KeyValue, error), now time.Time) (puts []*mvccpb.KeyValue, _ error) {
	periods, errPeriods := rows(lostSpace)
	marks, errMarks := rows(marksSinceKey)
	seconds, errSeconds := rows(secondSpace)
	if err := errors.Join(errPeriods, errMarks, errSeconds); err != nil {
		return nil, err
	}
	lost := lostVacancies{periods: periods}
	if len(marks) > 0 {
		lost.marksSince = marks[0]
	}
	puts = append(lost.andNow(seconds, now), firstRow(timeKey(floorSpace, now), ""), firstRow(marksSinceKey, timeKey("", now)))
	heldBucket := func(row *keyValue) (string, error) { return heldBucket(row, now) }
	for space, restricted := range map[string]func(*keyValue) (string, error){accessSpace: heldKey, bucketSpace: heldBucket, copySpace: heldBucket} {
		all, err := rows(space)
		if err != nil {
			return nil, err
		}
		for _, row := range all {
			value, err := restricted(row)
			if err != nil {
				return nil, err
			}
			puts = append(puts, firstRow(string(row.Key), value))
			if space == copySpace {
				puts = append(puts, lostEvents(row, now)...)
			}
		}
	}
	return puts, nil
}

// Outdated gives the keys to delete in such a group, since the lost changes may have made them harmful:
//
//   - The vacancies of a pack that was under way. Its commits may have had the originals erased, and those would release it too.
//   - The parts of open uploads that are gone. A completion would acknowledge an object that cannot be read.
func Outdated(rows func(prefix string) iter.Seq[*mvccpb.KeyValue], gone func([]stripe.Extent) map[stripe.Extent]bool) (keys [][]byte) {
	parts := make(map[stripe.Extent][]byte)
	for upload := range rows(uploadSpace) {
		u, _, _ := decodeUpload(upload)
		if u == nil { // so it cannot be completed
			continue
		}
		for row := range rows(u.parts().from) {
			p, _ := decodePart(row)
			for _, e := range p.Extents {
				parts[e] = row.Key
			}
		}
	}
	for e, isGone := range gone(slices.Collect(maps.Keys(parts))) {
		if isGone {
			keys = append(keys, parts[e])
		}
	}
	for row := range rows(vacancySpace) {
		if v, _ := decode[vacancy](row.Value); v.Ahead {
			keys = append(keys, row.Key)
		}
	}
	return keys
}

func heldKey(row *keyValue) (string, error) {
	k, err := decode[accessRecord](row.Value)
	k.Unconfirmed = !k.revoked()
	return encode(k), err
}

func heldBucket(row *keyValue, now time.Time) (string, error) {
	b, err := decodeBucket(row)
	b.Version, b.Unconfirmed = b.Version+forgottenVersions, b.State == open && !b.WriteOnce
	b.Locking, b.Lifecycle = b.Locking.afterLoss(now), b.Lifecycle.afterLoss()
	return b.encode(), err
}
