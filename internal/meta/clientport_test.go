package meta

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

type recordedStream struct {
	grpc.ServerStream
	sent []any
}

func (*recordedStream) Context() context.Context { return context.Background() }

func (s *recordedStream) SendMsg(m any) error {
	s.sent = append(s.sent, m)
	return nil
}

func TestAClosingPortTellsAWatchOnlyToMoveOn(t *testing.T) {
	closing, refuse := context.WithCancel(t.Context())
	port, stream := &clientPort{closing: closing}, &recordedStream{}
	err := port.endWithPort(nil, stream, nil, func(_ any, s grpc.ServerStream) error {
		must(0, s.SendMsg("an event"))
		refuse()
		<-s.Context().Done()
		return s.SendMsg("watcher range is empty")
	})
	if len(stream.sent) != 1 || !errors.Is(err, rpctypes.ErrGRPCStopped) {
		t.Errorf("the client got %q, then %v", stream.sent, err)
	}
}
