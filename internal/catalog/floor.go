package catalog

import (
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A write may take a week, and the floor cannot wait for it: all the group's marks would wait too. So a floor's value lists
// the blobs that it spares. Their marks are kept, and they may still commit. A blob is listed only by the floor that first
// passes it, and by those after that, until it commits or falls silent. A restore's floor lists none, and so ends them all.

func putFloor(key string, spared []stripe.Blob) clientv3.Op {
	if len(spared) == 0 {
		return clientv3.OpPut(key, "")
	}
	return clientv3.OpPut(key, encode(spared))
}

func sparedBy(floor *keyValue) []stripe.Blob {
	spared, err := decode[[]stripe.Blob](floor.Value)
	if err != nil {
		return nil
	}
	return spared
}

// passes says that none of these floors refuses a change with this blob.
func passes(floors []*keyValue, b stripe.Blob) bool {
	return !slices.ContainsFunc(floors, func(floor *keyValue) bool {
		return string(floor.Key) >= blobKey(floorSpace, b) && !slices.Contains(sparedBy(floor), b)
	})
}

// passFloors lets a change through the floors that spare it, once. To write them anew stops late copies of the change,
// and the burials that have not seen it, as when a floor is raised.
func passFloors(floors []*keyValue, b stripe.Blob) (t txn) {
	var latest int64
	for _, floor := range floors {
		latest = max(latest, floor.ModRevision)
		others := slices.DeleteFunc(sparedBy(floor), func(other stripe.Blob) bool { return other == b })
		t.then = append(t.then, putFloor(string(floor.Key), others))
	}
	t.when = []clientv3.Cmp{unwrittenSince(floorsFrom(b), latest)}
	return t
}
