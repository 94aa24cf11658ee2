package etcdport

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// Door stands before a gRPC port with etcd's API, a member's or a ledger's. It lets in only the processes that the topology
// has, and that have a format in common with this one.
type Door struct {
	Latest func() *topology.Cluster
	// Admit is nil if the caller may make this request.
	Admit func(_ context.Context, caller *topology.Process, request any) error
}

// Caller gives the owner of a certificate that still counts. To take a process out of the topology revokes its own.
func (d Door) Caller(ctx context.Context) (*topology.Process, error) {
	var name string
	var role topology.Role
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(grpccreds.TLSInfo); ok {
			name, role = pki.PeerOf(&info.State)
		}
	}
	if role == topology.Admin {
		return &topology.Process{Name: name, Role: role}, nil
	} else if p := d.Latest().Process(name); p != nil && p.Role == role {
		return p, nil
	}
	return nil, status.Errorf(codes.PermissionDenied, "this member's topology has no %s named %q", role, name)
}

// Check is nil if a call may go on.
func (d Door) Check(ctx context.Context, request any) error {
	if err := d.checkFormats(ctx); err != nil {
		return err
	}
	return d.admit(ctx, request)
}

func (d Door) admit(ctx context.Context, request any) error {
	caller, err := d.Caller(ctx)
	if err != nil {
		return err
	}
	return d.Admit(ctx, caller, request)
}

func (d Door) checkFormats(ctx context.Context) error {
	product, _, _ := strings.Cut(strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " "), " ")
	if err := release.Check(release.ParseFormats(strings.TrimPrefix(product, agentPrefix)), d.Latest().Edition.Formats()); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// StateFormats belongs in the answer to each probe.
func (d Door) StateFormats(ctx context.Context) {
	_ = grpc.SetHeader(ctx, metadata.Pairs(release.Header, d.Latest().Edition.Formats().String())) // which fails only once it is sent
}

// CheckStream checks each request of a stream as it arrives.
func (d Door) CheckStream(srv any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if err := d.checkFormats(s.Context()); err != nil {
		return err
	}
	return handle(srv, checkedStream{s, d})
}

type checkedStream struct {
	grpc.ServerStream
	door Door
}

func (s checkedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.door.admit(s.Context(), request)
}

// SendMsg stops a watch that was opened before its caller was removed.
func (s checkedStream) SendMsg(answer any) error {
	if _, err := s.door.Caller(s.Context()); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(answer)
}
