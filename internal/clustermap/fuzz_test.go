package clustermap

import (
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// FuzzRecords checks that a record is either refused or safe to act on.
func FuzzRecords(f *testing.F) {
	v := &volume.Volume{
		ID: 1, Epoch: 1, Shape: code.Shape{Profile: "mbr", Sites: 3, PerSite: 3},
		Sites: []topology.SiteID{2, 0, 1}, Nodes: []topology.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9},
	}
	twice := *v
	twice.Sites = []topology.SiteID{2, 0, 2}
	for _, op := range []clientv3.Op{
		put(volumeKey(1), v.Seal(0, []volume.Move{{Position: 4, To: 10}})),
		put(volumeKey(1), nil), put(volumeKey(2), v), put(volumeKey(1), &twice),
		put("m/n/1", health.Standing{Dead: true, Boot: 1}), put(drainKey(1), true), put(totalsKey(1), report.Totals{}),
		put(budgetKey(Link{0, 1}), 1000), put(nextKey, 2),
	} {
		f.Add(op.KeyBytes()[len(prefix):], op.ValueBytes())
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		s := newSnapshot()
		if s.apply(&mvccpb.KeyValue{Key: append([]byte(prefix), key...), Value: value}, false) != nil {
			return
		}
		for id, v := range s.Volumes {
			if v.ID != id {
				t.Fatalf("volume %d is filed as %d, so a change to one would land on the other", v.ID, id)
			}
			var all code.Set
			for _, site := range v.Sites {
				all = all.Union(v.Positions(site))
				if swapped, err := v.Swap(site, v.Epoch, volume.Findings{}); err == nil && swapped.Check() != nil {
					t.Fatalf("a swap spoilt %+v", v)
				}
			}
			if all.Len() != v.Code().Fragments() {
				t.Fatalf("no site answers for some positions of %+v", v)
			}
		}
	})
}
