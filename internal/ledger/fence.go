package ledger

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// An operator who replaces the log cannot tell a stopped ledger from one behind a firewall, and only a ledger that starts looks for
// a later log. But every entry passes through etcd. So the operator puts the epoch that it has claimed there, beside the entries.
// A ledger that finds a claim which its survey had not seen takes no later entry from etcd, and starts again.

// fenceKey comes right after Key, so that one watch has both in order.
const fenceKey = Key + "-fence"

// Fence has every ledger that still runs survey the archive again. The epoch must have been claimed there.
func Fence(ctx context.Context, etcd grpc.ClientConnInterface, keyPrefix string, claimed consensus.Epoch) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := pb.NewKVClient(etcd).Put(ctx, &pb.PutRequest{Key: []byte(keyPrefix + fenceKey), Value: format.EncodeFile(claimed)})
	return err
}

// Heeded is for Config.Heeded, at this ledger's next start.
func (l *Ledger) Heeded() consensus.Epoch { return consensus.Epoch(l.heeded.Load()) }

// checkFence follows the opening of a watch, which shows only later fences.
func (l *Ledger) checkFence(ctx context.Context) error {
	got, err := pb.NewKVClient(l.config.Etcd).Range(ctx, &pb.RangeRequest{Key: []byte(l.config.KeyPrefix + fenceKey)})
	if err != nil || len(got.Kvs) == 0 {
		return err
	}
	return l.heed(got.Kvs[0])
}

// heed gives errBehind for a new fence. One that cannot be read is passed over, or it would stop the log for good.
func (l *Ledger) heed(fence *mvccpb.KeyValue) error {
	var claimed consensus.Epoch
	if format.DecodeFile(fence.GetValue(), &claimed) != nil || claimed <= l.Heeded() {
		return nil
	}
	l.heeded.Store(uint64(claimed))
	return fmt.Errorf("%w: a restore may have replaced the log", errBehind)
}
