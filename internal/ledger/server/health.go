package server

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errCatchingUp = errors.New("it is catching up with the other ledgers")
	errStranded   = errors.New("it was away for longer than the others keep their log")
	errCutOff     = errors.New("it hears too few of the other ledgers")
	errNoLog      = errors.New("the etcd group that orders its log has no leader that it can reach")
)

// serving is nil once the ledger answers reads from what it has.
func (s *server) serving() error {
	if _, err := s.ledger.Local(); err == nil {
		return nil
	} else if s.ledger.Status().Stranded {
		return errStranded
	}
	return errCatchingUp
}

// health is nil while it can commit too.
func (s *server) health() error {
	switch {
	case !s.etcd.Leads():
		return errNoLog
	case s.ledger.Status().Stranded:
		return errStranded
	case !s.ledger.Connected():
		return errCutOff
	}
	return s.serving()
}

// probed answers the clients' probes in etcd's terms: a ledger that cannot commit has no leader.
type probed struct {
	pb.UnimplementedMaintenanceServer
	*server
}

func (p probed) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	p.door().StateFormats(ctx)
	if err := p.serving(); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	state := new(pb.StatusResponse)
	if p.health() == nil {
		state.Leader = 1
	}
	return state, nil
}
