package clustermap

import (
	"reflect"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// The rules about who writes what go by a record's key, and so does whatever deletes it.
func TestARecordCountsOnlyUnderItsOwnKey(t *testing.T) {
	for _, key := range []string{
		"m/p", "m/p/x", "m/p/00", "m/p/256", "m/l", "m/d", "m/b", "m/b/0", "m/t/01", "m/t/1/", "m/n/+1", "m/v/01",
		"m/s", "m/w/", "m/next/1", "m/stamp/", "m/topology/", "m/tick/",
	} {
		for _, value := range []any{true, 1} {
			s := newSnapshot()
			err := s.apply(&mvccpb.KeyValue{Key: []byte(key), Value: format.Encode(value), ModRevision: 1}, false)
			if clear(s.revisions); err != nil || !reflect.DeepEqual(s, newSnapshot()) {
				t.Errorf("%s = %v is heeded: %v", key, value, err)
			}
		}
	}
}
