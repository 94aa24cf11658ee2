package etcdapi

import (
	"errors"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

const (
	mostWatches = 256 // on one stream
	noWatch     = -1  // as an id, in an answer that concerns the whole stream
)

type watch struct {
	*pb.WatchCreateRequest
	id      int64
	through int64 // the revision up to which it has been sent everything
}

// watcher serves the watches of one stream.
type watcher struct {
	pb.Watch_WatchServer
	store       *kv.Store
	watches     []*watch
	ids         int64
	progressDue bool
}

func (s *server) Watch(stream pb.Watch_WatchServer) error {
	ctx := stream.Context()
	requests, broken := make(chan *pb.WatchRequest), make(chan error, 1)
	go func() {
		q, err := stream.Recv()
		for ; err == nil; q, err = stream.Recv() {
			select {
			case requests <- q:
			case <-ctx.Done():
			}
		}
		if !errors.Is(err, io.EOF) {
			broken <- err
		}
	}()
	w := &watcher{Watch_WatchServer: stream}
	for {
		var err error
		if w.store, err = s.local(ctx); err != nil {
			return err
		}
		more, err := w.sendEvents()
		if err != nil {
			return err
		}
		select {
		case q := <-requests:
			err = w.answer(q)
		case <-more:
		case <-time.After(time.Second): // to see whether the ledger is cut off
		case err = <-broken:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

func (w *watcher) answer(q *pb.WatchRequest) error {
	if create := q.GetCreateRequest(); create != nil {
		return w.Send(w.create(create))
	}
	if cancel := q.GetCancelRequest(); cancel != nil {
		return w.end(cancel.WatchId, 0)
	}
	w.progressDue = true
	return nil
}

func (w *watcher) create(q *pb.WatchCreateRequest) *pb.WatchResponse {
	r := &pb.WatchResponse{Header: header(w.store.Revision()), Created: true, WatchId: noWatch}
	switch {
	case len(q.Filters) > 0 || q.ProgressNotify || q.WatchId != 0:
		r.Canceled, r.CancelReason = true, "ledger: a watch cannot have filters, periodic progress or an id of its own"
	case len(w.watches) >= mostWatches:
		r.Canceled, r.CancelReason = true, "ledger: too many watches on one stream"
	default:
		added := &watch{q, w.ids, r.Header.Revision}
		if q.StartRevision > 0 {
			added.through = max(1, q.StartRevision-1) // the first change has revision 2
		}
		w.watches, w.ids, r.WatchId = append(w.watches, added), w.ids+1, added.id
	}
	return r
}

func (w *watcher) end(id, compacted int64) error {
	w.watches = slices.DeleteFunc(w.watches, func(one *watch) bool { return one.id == id })
	return w.Send(&pb.WatchResponse{Header: header(w.store.Revision()), WatchId: id, Canceled: true, CompactRevision: compacted})
}

// sendEvents brings every watch up to date, and gives a channel that is closed when there may be more.
func (w *watcher) sendEvents() (more <-chan struct{}, _ error) {
	now, more := w.store.Changed()
	for _, one := range slices.Clone(w.watches) {
		if err := w.catchUp(one, now); err != nil {
			return nil, err
		}
	}
	if !w.progressDue {
		return more, nil
	}
	// A client resumes each watch from the revision in this answer, so it must not be earlier than any event sent.
	if slices.ContainsFunc(w.watches, func(one *watch) bool { return one.through != now }) {
		return more, nil
	}
	w.progressDue = false
	return more, w.Send(&pb.WatchResponse{Header: header(now), WatchId: noWatch})
}

func (w *watcher) catchUp(one *watch, revision int64) error {
	for one.through < revision {
		events, through, err := w.store.Changes(one.Key, one.RangeEnd, one.through, revision)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return w.end(one.id, w.store.Oldest()+1)
		} else if err != nil {
			return err
		}
		one.through = through
		if len(events) == 0 {
			continue
		}
		for _, e := range events {
			if !one.PrevKv {
				e.PrevKv = nil
			}
		}
		if err := w.Send(&pb.WatchResponse{Header: header(through), WatchId: one.id, Events: events}); err != nil {
			return err
		}
	}
	return nil
}
