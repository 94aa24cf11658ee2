package meta

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/access"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// HealerRules give all that a site's healers may do to a group's keys.
type HealerRules func(topology.SiteID) []access.Rule

// Gate gives the gate of one healer to a group, but for its Get.
func (rules HealerRules) Gate(c *topology.Cluster, g *topology.Group, healer *topology.Process) access.Gate {
	return access.Gate{Caller: healer.Name, Rules: rules(healer.Site), Namespace: namespaceOf(c, g), Unwrap: withoutChecksum}
}

// callers decides what a certificate may ask of a member.
type callers struct {
	group   *topology.Group
	healers HealerRules
	latest  func() *topology.Cluster
}

// identify gives the owner of a certificate that still counts. To take a process out of the topology revokes its own.
func (a callers) identify(ctx context.Context) (*topology.Process, error) {
	var name string
	var role topology.Role
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(grpccreds.TLSInfo); ok {
			name, role = pki.PeerOf(&info.State)
		}
	}
	if role == topology.Admin {
		return &topology.Process{Name: name, Role: role}, nil
	} else if p := a.latest().Process(name); p != nil && p.Role == role {
		return p, nil
	}
	return nil, status.Errorf(codes.PermissionDenied, "this member's topology has no %s named %q", role, name)
}

// admit is nil if the caller may make this request.
func (p *clientPort) admit(ctx context.Context, request any) error {
	caller, err := p.callers.identify(ctx)
	if err != nil {
		return err
	}
	switch caller.Role {
	case topology.Admin, topology.Gateway, topology.Meta:
		return nil
	case topology.Healer:
		gate := p.callers.healers.Gate(p.callers.latest(), p.callers.group, caller)
		gate.Get = func(key []byte, applied int64) (*mvccpb.KeyValue, error) { return p.get(ctx, key, applied) }
		return gate.Admit(request)
	}
	return status.Errorf(codes.PermissionDenied, "the certificate of a %s does not open etcd", caller.Role)
}

// get is for access.Gate.
func (p *clientPort) get(ctx context.Context, key []byte, applied int64) (*mvccpb.KeyValue, error) {
	store := p.run.KV()
	if store.Rev() < applied && p.barrier.wait(ctx) != nil {
		return nil, rpctypes.ErrGRPCNoLeader // which says that nothing was done
	}
	now, err := store.Range(ctx, key, nil, mvcc.RangeOptions{})
	switch {
	case err != nil:
		return nil, err
	case now.Rev < applied:
		return nil, rpctypes.ErrGRPCFutureRev // as when the group has gone back
	case len(now.KVs) == 0:
		return nil, nil
	}
	return now.KVs[0], nil
}

// checkStream checks each request of a stream as it arrives.
func (p *clientPort) checkStream(srv any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(srv, checkedStream{s, p})
}

type checkedStream struct {
	grpc.ServerStream
	port *clientPort
}

func (s checkedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.port.admit(s.Context(), request)
}

// SendMsg stops a watch that was opened before its caller was removed.
func (s checkedStream) SendMsg(answer any) error {
	if _, err := s.port.callers.identify(s.Context()); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(answer)
}
