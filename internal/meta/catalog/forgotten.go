package catalog

import (
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// forgottenVersions is more than a bucket can have gone through, so that no gateway's copy from then passes for a later one.
const forgottenVersions = 1 << 32

// HoldBack gives the rows to put in a group whose later changes are lost. Any of those may have revoked a key, made a bucket
// write-once, deleted an object, or buried a write that is still under way. So keys and buckets wait to be confirmed, marks count
// only from now, and a floor refuses all earlier writes. rows gives those that the group has under a prefix.
func HoldBack(rows func(prefix string) ([]*mvccpb.KeyValue, error), now time.Time) (puts []*mvccpb.KeyValue, _ error) {
	puts = append(puts, firstRow(timeKey(floorSpace, now), ""), firstRow(marksSinceKey, timeKey("", now)))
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
		}
	}
	return puts, nil
}

func heldKey(row *keyValue) (string, error) {
	k, err := decode[accessRecord](row.Value)
	k.Unconfirmed = k.Secret != ""
	return encode(k), err
}

func heldBucket(row *keyValue) (string, error) {
	b, err := decodeBucket(row)
	b.Version, b.Unconfirmed = b.Version+forgottenVersions, b.State == open && !b.WriteOnce
	return b.encode(), err
}
