// Package etcdapi serves a ledger through etcd's gRPC API for keys, watches and leases, so that etcd's client can use it.
// Package kv lists where the two differ. Who may do what is for the caller's interceptors to decide.
package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// Ledger is the part of ledger.Ledger that answers clients.
type Ledger interface {
	Connected() bool
	Local() (*kv.Store, error)
	Latest(context.Context) (*kv.Store, error)
	Commit(context.Context, kv.Command) (kv.Result, error)
	AwaitSafe(_ context.Context, entry uint64) error
}

type server struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedWatchServer
	ledger Ledger
	reads  pace.Intake
}

// Register adds the three services to a gRPC server.
func Register(to grpc.ServiceRegistrar, l Ledger) {
	s := &server{ledger: l}
	pb.RegisterKVServer(to, s)
	pb.RegisterLeaseServer(to, s)
	pb.RegisterWatchServer(to, s)
}

func header(revision int64) *pb.ResponseHeader { return &pb.ResponseHeader{Revision: revision} }

// local refuses a client that requires a leader while the ledger is cut off, so that it can try another.
func (s *server) local(ctx context.Context) (*kv.Store, error) {
	required := metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)
	if slices.Contains(required, rpctypes.MetadataHasLeader) && !s.ledger.Connected() {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return s.ledger.Local()
}

func (s *server) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	store, err := s.local(ctx)
	if err != nil {
		return nil, err
	}
	class := kv.Classify(request)
	if class == kv.Writes {
		r, err := s.ledger.Commit(ctx, kv.Command{Txn: request})
		return r.Txn, err
	}
	if err := kv.Validate(request); err != nil {
		return nil, err
	}
	if class == kv.Linearizable {
		if store, err = s.ledger.Latest(ctx); err != nil {
			return nil, err
		}
	}
	ticket, admitted := s.reads.Enter()
	if !admitted {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	answer, shows, err := store.Show(request)
	s.reads.Leave(ticket)
	if err == nil && shows > 0 {
		err = s.ledger.AwaitSafe(ctx, shows)
	}
	return answer, err
}

func (s *server) alone(ctx context.Context, op *pb.RequestOp) (*pb.ResponseOp, error) {
	r, err := s.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{op}})
	if err != nil {
		return nil, err
	}
	return r.Responses[0], nil
}

func (s *server) Range(ctx context.Context, q *pb.RangeRequest) (*pb.RangeResponse, error) {
	r, err := s.alone(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: q}})
	return r.GetResponseRange(), err
}

func (s *server) Put(ctx context.Context, q *pb.PutRequest) (*pb.PutResponse, error) {
	r, err := s.alone(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: q}})
	return r.GetResponsePut(), err
}

func (s *server) DeleteRange(ctx context.Context, q *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	r, err := s.alone(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: q}})
	return r.GetResponseDeleteRange(), err
}

// Compact affects only this ledger, since each keeps its own history.
func (s *server) Compact(ctx context.Context, q *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	store, err := s.ledger.Latest(ctx)
	if err != nil {
		return nil, err
	} else if q.Revision > store.Revision() {
		return nil, rpctypes.ErrGRPCFutureRev
	}
	store.Forget(q.Revision)
	return &pb.CompactionResponse{Header: header(store.Revision())}, nil
}

func (s *server) changeLease(ctx context.Context, action kv.LeaseAction, id, seconds int64) (kv.Result, error) {
	return s.ledger.Commit(ctx, kv.Command{Lease: &kv.LeaseCommand{Action: action, ID: id, Seconds: seconds, Term: rand.Uint64()}})
}

func (s *server) LeaseGrant(ctx context.Context, q *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	id := cmp.Or(q.ID, rand.Int64()|1)
	r, err := s.changeLease(ctx, kv.Grant, id, q.TTL)
	return &pb.LeaseGrantResponse{Header: header(r.Revision), ID: id, TTL: r.Lease.Seconds}, err
}

func (s *server) LeaseRevoke(ctx context.Context, q *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	r, err := s.changeLease(ctx, kv.Revoke, q.ID, 0)
	return &pb.LeaseRevokeResponse{Header: header(r.Revision)}, err
}

// LeaseKeepAlive answers for a lease that has ended with a time of zero.
func (s *server) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		q, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		r, err := s.changeLease(stream.Context(), kv.Renew, q.ID, 0)
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
			return err
		}
		if err := stream.Send(&pb.LeaseKeepAliveResponse{Header: header(r.Revision), ID: q.ID, TTL: r.Lease.Seconds}); err != nil {
			return err
		}
	}
}
