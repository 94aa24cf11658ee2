package server

import (
	"context"
	"errors"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/ledger/etcdapi"
)

// callWorkers are about as many as the calls that wait in a ledger at the target's load. Any more get goroutines of their own, and to
// grow a new one's stack is a sixth of a lookup's work.
const callWorkers = 512

// serveCatalog serves the catalog port until ctx ends. Calls under way then fail, and their clients turn to another ledger.
func (s *server) serveCatalog(ctx context.Context, l net.Listener) error {
	door := s.door()
	check := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := door.Check(ctx, request); err != nil {
			return nil, err
		}
		return s.checkPosition(ctx, request, handle)
	}
	port := s.port(grpc.UnaryInterceptor(check), grpc.StreamInterceptor(door.CheckStream), grpc.NumStreamWorkers(callWorkers))
	etcdapi.Register(port, showing{s.ledger})
	pb.RegisterMaintenanceServer(port, probed{server: s})
	port.RegisterService(&peerService, s)
	defer port.Stop() // only here: it waits for the handlers under a mutex, on which a second Stop would block
	served := make(chan error, 1)
	go func() { served <- port.Serve(l) }()
	select {
	case <-ctx.Done():
	case err := <-served:
		if ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (s *server) port(options ...grpc.ServerOption) *grpc.Server {
	config := s.Identity.Server()
	config.SessionTicketsDisabled = true // no client resumes
	return grpc.NewServer(etcdport.ServerOptions(append(options, grpc.Creds(credentials.NewTLS(config)), grpc.WaitForHandlers(true))...)...)
}

func (s *server) door() etcdport.Door { return etcdport.Door{Latest: s.Cluster, Admit: s.admit} }

func (s *server) admit(ctx context.Context, caller *topology.Process, request any) error {
	_, fromPeer := request.(*peerMessage)
	switch {
	case fromPeer != (caller.Role == topology.Ledger):
	case fromPeer, caller.Role == topology.Admin:
		return nil
	case caller.Role == topology.Gateway:
		return admitGateway(request, time.Now())
	case caller.Role == topology.Healer:
		return s.admitHealer(ctx, caller, request)
	}
	return status.Errorf(codes.PermissionDenied, "the certificate of a %s does not allow this request to a ledger", caller.Role)
}

// admitHealer allows what the rules of any one catalog group do.
func (s *server) admitHealer(ctx context.Context, healer *topology.Process, request any) (err error) {
	if _, grant := request.(*pb.LeaseGrantRequest); grant { // it needs none here, and could take all that there are
		return access.ErrDenied
	}
	var burials []catalog.Burial
	gate := access.Gate{
		Caller: healer.Name, Rules: catalog.HealerRules(func(b catalog.Burial) { burials = append(burials, b) }),
		Unwrap: func(_, stored []byte) ([]byte, bool) { return stored, true },
		Get:    func(key []byte, applied int64) (*mvccpb.KeyValue, error) { return s.get(ctx, key, applied) },
	}
	for g := range stripe.Group(len(s.Cluster().Groups) - 1) {
		gate.Namespace, burials = etcdport.LedgerNamespace(g), nil
		if err = gate.Admit(request); !errors.Is(err, access.ErrDenied) {
			break
		}
	}
	if err != nil || len(burials) == 0 {
		return err
	}
	return s.admitBurials(ctx, healer.Site, gate.Namespace, burials)
}

// get is for access.Gate.
func (s *server) get(ctx context.Context, key []byte, applied int64) (*mvccpb.KeyValue, error) {
	store, err := s.ledger.Local()
	if err == nil && store.Revision() < applied {
		store, err = s.ledger.Latest(ctx)
	}
	if err != nil {
		return nil, err
	}
	r, err := store.Read(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}})
	if err != nil {
		return nil, err
	} else if r.Header.Revision < applied {
		return nil, rpctypes.ErrGRPCFutureRev
	} else if found := r.Responses[0].GetResponseRange().Kvs; len(found) > 0 {
		return found[0], nil
	}
	return nil, nil
}
