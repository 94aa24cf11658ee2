package etcdclient

import (
	"context"

	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// call makes one attempt. A ledger says in the header that a call is applied and waits for the archive, and only a stream shows
// a header before the answer. The caller's patience is then held, for as long as the probes give hope of that answer.
func (r *router) call(ctx context.Context, e *endpoint, ordered func(), method string, req, reply any, opts ...grpc.CallOption) (err error) {
	if !e.ledger {
		return e.conn.Invoke(ctx, method, req, reply, opts...)
	}
	s, err := e.conn.NewStream(ctx, new(grpc.StreamDesc), method, opts...)
	if err != nil {
		return err
	} else if err := s.SendMsg(req); err != nil {
		return err
	}
	if header, _ := s.Header(); !access.Applied(header) { // RecvMsg gives any error
		if err = s.RecvMsg(reply); err == nil {
			ordered()
		}
		return err
	}
	ordered()
	if hope := r.hope(e); hope != nil {
		release := access.Hold(ctx)
		stop := context.AfterFunc(hope, func() { release(false) })
		defer func() {
			if stop() {
				release(err == nil)
			}
		}()
	}
	return s.RecvMsg(reply)
}

// hope ends when e no longer archives. It is nil if e does not now.
func (r *router) hope(e *endpoint) context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !e.archives() {
		return nil
	}
	return e.held.get()
}

func (e *endpoint) archives() bool { return e.health >= shunned && !e.notArchiving }

func (r *router) archives() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current != nil && r.current.archives()
}
