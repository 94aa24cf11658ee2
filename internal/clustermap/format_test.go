package clustermap

import (
	"reflect"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestEveryFieldOfVersion2IsRead(t *testing.T) {
	type array = []any
	shape, nodes := code.Shape{Profile: "rs", Sites: 3, PerSite: 3}, []topology.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9}
	stored := map[string]any{
		"m/n/4": array{true, 5, time.Minute},
		"m/v/7": array{
			7, 30, shape, []topology.SiteID{2, 0, 1}, nodes, 20,
			array{array{2, 29, array{array{1, 11, true}}}},
			array{array{0, code.SetOf(3), 2, array{array{[18]byte{9}, 640}}}},
			array{array{0, 0}, array{8, 0}, array{4, 12}},
			true,
		},
	}
	want := &volume.Volume{
		ID: 7, Epoch: 30, Shape: shape, Sites: []topology.SiteID{2, 0, 1}, Nodes: nodes, Moved: 20, Full: true,
		Intents: []volume.Intent{{Site: 2, Epoch: 29, Moves: []volume.Move{{Position: 1, To: 11, Rebalance: true}}}},
		Gaps:    []volume.Gap{{Positions: code.SetOf(3), Count: 2, Named: []volume.Stripe{{ID: [18]byte{9}, Length: 640}}}},
		Former:  []volume.Former{{Position: 4, Node: 12}}, Guessed: code.SetOf(0, 8),
	}
	s := newSnapshot()
	for key, value := range stored {
		if err := s.apply(&mvccpb.KeyValue{Key: []byte(key), Value: versioned.Format{Version: 2}.Encode(value)}, false); err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(s.Volumes[7], want) || s.Nodes[4] != (health.Standing{Dead: true, Boot: 5, Absence: time.Minute}) {
		t.Errorf("got %+v and %+v", s.Volumes[7], s.Nodes[4])
	}
	var saved Saved
	backup := format.Encode(map[string]any{"Volumes": map[int]any{7: stored["m/v/7"]}, "Era": 1<<50 + 700<<8})
	err := versioned.Positional(backup[1:], &saved)
	if saved.FromVersion2(); err != nil || !reflect.DeepEqual(saved.Volumes[7], want) || saved.Cluster != 700 {
		t.Errorf("a backup gives %+v in cluster %d: %v", saved.Volumes[7], saved.Cluster, err)
	}
	var again volume.Volume
	if err := format.Decode(format.Encode(want), &again); err != nil || !reflect.DeepEqual(&again, want) {
		t.Errorf("written again, it is %+v: %v", again, err)
	}
}
