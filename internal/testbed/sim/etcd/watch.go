package etcd

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
)

// watcher is the watches of one stream.
type watcher struct {
	*member
	watches []*watch // by id; nil once cancelled
}

type watch struct {
	*pb.WatchCreateRequest
	seen int64
}

func (m *member) Watch(stream pb.Watch_WatchServer) error {
	ctx, requests := stream.Context(), make(chan *pb.WatchRequest)
	needsLeader := slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
	go func() {
		for q, err := stream.Recv(); err == nil; q, err = stream.Recv() {
			select {
			case requests <- q:
			case <-ctx.Done():
			}
		}
	}()
	w := watcher{member: m}
	for q := (*pb.WatchRequest)(nil); ; {
		m.g.mu.Lock()
		answers, news, orphaned := w.answer(q), m.news, needsLeader && !m.led()
		m.g.mu.Unlock()
		if orphaned {
			return rpctypes.ErrGRPCNoLeader
		}
		for _, a := range answers {
			if err := stream.Send(a); err != nil {
				return err
			}
		}
		select {
		case q = <-requests:
		case <-news:
			q = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// answer gives the reply to a request, if there is one, and the events that are due.
func (w *watcher) answer(q *pb.WatchRequest) (answers []*pb.WatchResponse) {
	header := &pb.ResponseHeader{Revision: w.applied}
	if create := q.GetCreateRequest(); create != nil {
		answers = append(answers, &pb.WatchResponse{Header: header, WatchId: int64(len(w.watches)), Created: true})
		added := &watch{create, w.applied}
		if create.StartRevision > 0 {
			added.seen = create.StartRevision - 1
		}
		w.watches = append(w.watches, added)
	}
	if cancel := q.GetCancelRequest(); cancel != nil {
		answers = append(answers, &pb.WatchResponse{Header: header, WatchId: cancel.WatchId, Canceled: true})
		w.watches[cancel.WatchId] = nil
	}
	for id, one := range w.watches {
		if events := one.due(w.g.store, w.applied); len(events) > 0 {
			answers = append(answers, &pb.WatchResponse{Header: header, WatchId: int64(id), Events: events})
		}
	}
	if q.GetProgressRequest() != nil {
		answers = append(answers, &pb.WatchResponse{Header: header, WatchId: clientv3.InvalidWatchID})
	}
	return answers
}

func (w *watch) due(s *store, applied int64) (events []*mvccpb.Event) {
	if w == nil {
		return nil
	}
	for _, e := range s.between(w.seen, applied) {
		if !inRange(e.Kv.Key, w.Key, w.RangeEnd) {
			continue
		}
		if !w.PrevKv {
			e = &mvccpb.Event{Type: e.Type, Kv: e.Kv}
		}
		events = append(events, e)
	}
	w.seen = max(w.seen, applied)
	return events
}
