package etcd

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// Gates gives the gate that a real member would hold a caller to, if that is a healer. So every simulation also shows that
// the rules allow what honest healers do.
type Gates func(caller string) (_ access.Gate, isHealer bool)

// TrustHealers has the group check no rules from now on, like a user's own etcd.
func (g *Group) TrustHealers() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lenient = true
}

type door struct {
	*Group
	gates Gates
}

func (d door) admit(ctx context.Context, request any) error {
	caller, _ := peer.FromContext(ctx)
	gate, isHealer := d.gates(caller.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0].Subject.CommonName)
	d.mu.Lock()
	lenient := d.lenient
	d.mu.Unlock()
	if !isHealer || lenient {
		return nil
	}
	gate.Get = func(key []byte, applied int64) (*mvccpb.KeyValue, error) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.store.revision < applied {
			return nil, rpctypes.ErrGRPCFutureRev
		} else if found := d.store.at(d.store.revision, key, nil); len(found) > 0 {
			return found[0], nil
		}
		return nil, nil
	}
	return gate.Admit(request)
}

func (d door) call(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := d.admit(ctx, request); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (d door) stream(srv any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(srv, admittedStream{s, d})
}

type admittedStream struct {
	grpc.ServerStream
	door door
}

func (s admittedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.door.admit(s.Context(), request)
}
