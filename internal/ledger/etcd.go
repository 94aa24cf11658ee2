package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Key is the one key that ledgers write in etcd. Whoever may write it may change the whole catalog.
const Key = "log"

// KeyPrefix is a cluster's.
func KeyPrefix(cluster string) string { return cluster + "/" }

// format is that of proposals and messages. They have a checksum, since etcd's database has none.
var format = versioned.Format{Version: 1}

const (
	// etcd's history is needed only by a watch that lags, and the other ledgers have the same entries.
	compactEvery = 10 * time.Second
	// mostWatchBytes bounds one message of a watch. A watch that lags by more breaks, and its ledger fetches instead.
	mostWatchBytes = 64 << 20
)

// put is never repeated. What became of the proposal shows in the log.
func (l *Ledger) put(ctx context.Context, p consensus.Proposal) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := pb.NewKVClient(l.config.Etcd).Put(ctx, &pb.PutRequest{Key: []byte(l.config.KeyPrefix + Key), Value: format.EncodeFile(p)})
	l.etcdErr.Store(&err)
	return err
}

// watch keeps one stream open. It does not use etcd's client, which would hide that a stream has broken.
func (l *Ledger) watch(ctx context.Context) error {
	for ctx.Err() == nil {
		opened, err := l.watchOnce(ctx)
		if errors.Is(err, errBehind) {
			return err
		}
		l.etcdErr.Store(&err)
		if opened && ctx.Err() == nil {
			l.config.Log.Warn("the watch on etcd has ended", "error", err)
			l.tell(ctx, func(d *driver) { d.machine.WatchClosed() })
		}
		_ = pace.Sleep(ctx, consensus.TickEvery)
	}
	return nil
}

func (l *Ledger) watchOnce(ctx context.Context) (opened bool, _ error) {
	var compactions errgroup.Group
	compactions.SetLimit(1)
	defer compactions.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()

	tooSlow := time.AfterFunc(patience, end)
	stream, err := l.openWatch(ctx)
	if err == nil {
		err = l.checkFence(ctx)
	}
	tooSlow.Stop()
	if err != nil {
		return false, err
	}
	l.tell(ctx, func(d *driver) {
		d.endWatch = end
		d.machine.WatchOpened()
	})
	old, compactAt := int64(0), time.Now()
	for {
		r, err := stream.Recv()
		if err != nil {
			return true, err
		} else if r.Canceled {
			return true, fmt.Errorf("etcd cancelled it, or has compacted what came next: %s", r.CancelReason)
		}
		if err := l.hear(ctx, r.Events); err != nil {
			return true, err
		}
		if time.Now().After(compactAt) && !l.config.SharedEtcd {
			request := &pb.CompactionRequest{Revision: old}
			compactions.TryGo(func() error { return l.compact(ctx, request) })
			old, compactAt = r.Header.GetRevision(), time.Now().Add(compactEvery)
		}
	}
}

func (l *Ledger) openWatch(ctx context.Context) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(l.config.Etcd).Watch(ctx, grpc.MaxCallRecvMsgSize(mostWatchBytes))
	if err != nil {
		return nil, err
	}
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(l.config.KeyPrefix + Key), RangeEnd: []byte(l.config.KeyPrefix + fenceKey + "\x00"),
	}}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: create}); err != nil {
		return nil, err
	}
	r, err := stream.Recv()
	if err == nil && (!r.Created || r.Canceled) {
		err = errors.New("etcd refused the watch: " + r.CancelReason)
	}
	return stream, err
}

func (l *Ledger) hear(ctx context.Context, events []*mvccpb.Event) error {
	for _, e := range events {
		if string(e.Kv.GetKey()) != l.config.KeyPrefix+Key {
			if err := l.heed(e.Kv); err != nil {
				return err
			}
			continue
		}
		var p consensus.Proposal
		if err := format.DecodeFile(e.Kv.GetValue(), &p); err != nil {
			return fmt.Errorf("revision %d is no proposal: %w", e.Kv.GetModRevision(), err)
		}
		l.tell(ctx, func(d *driver) { d.machine.Watched(p, e.Kv.Version) })
	}
	return ctx.Err()
}

// compact usually fails, because another ledger has gone further.
func (l *Ledger) compact(ctx context.Context, request *pb.CompactionRequest) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := pb.NewKVClient(l.config.Etcd).Compact(ctx, request)
	return err
}
