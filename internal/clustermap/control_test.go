package clustermap

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// holding keeps a transaction back, and gives no answer.
type holding struct {
	pb.KVClient
	held *pb.TxnRequest
}

func (h *holding) Txn(_ context.Context, r *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	h.held = r
	return nil, errors.New("no answer")
}

// Each later command finds things as it wants them.
func TestACommandThatWasGivenUpUndoesNoLaterOne(t *testing.T) {
	g := startGroup(t, Saved{})
	ctx, etcd, must, now := t.Context(), g.etcd, g.must, g.now
	sites, nodes := []topology.SiteID{1}, []topology.NodeID{7}
	for name, set := range map[string]func(c *clientv3.Client, on bool) error{
		"pause":  func(c *clientv3.Client, on bool) error { return SetPaused(ctx, c, sites, on) },
		"resume": func(c *clientv3.Client, on bool) error { return SetPaused(ctx, c, sites, !on) },
		"limit": func(c *clientv3.Client, on bool) error {
			return SetLimit(ctx, c, sites, map[bool]int64{true: 1}[on])
		},
		"drain": func(c *clientv3.Client, on bool) error {
			if on {
				return StartDrains(ctx, c, now(), nodes)
			}
			return SetDraining(ctx, c, nodes, false)
		},
		"cancel a drain": func(c *clientv3.Client, on bool) error {
			if on {
				return SetDraining(ctx, c, nodes, false)
			}
			return StartDrains(ctx, c, now(), nodes)
		},
		"maintenance": func(c *clientv3.Client, on bool) error {
			if on {
				return SetMaintenance(ctx, c, now(), maintenance.Windows{"a": 1})
			}
			return Confirm(ctx, c, now())
		},
		"pause a job": func(c *clientv3.Client, on bool) error {
			return Controls{SharedRecords(c)}.Set(ctx, map[string]any{"paused": on})
		},
	} {
		must(set(etcd, false))
		slow := &holding{KVClient: pb.NewKVClient(etcd.ActiveConnection())}
		if set(&clientv3.Client{KV: clientv3.NewKVFromKVClient(slow, etcd)}, true) == nil {
			t.Fatalf("%s was answered", name)
		}
		must(set(etcd, false))
		if landed, err := slow.KVClient.Txn(ctx, slow.held); err != nil || landed.Succeeded {
			t.Errorf("%s has landed on a later command: %v", name, err)
		}
	}
}
