package meta

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/pkg/v3/notify"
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

type follower struct {
	term   atomic.Uint64
	leader *notify.Notifier
}

func (f *follower) Term() uint64                         { return f.term.Load() }
func (f *follower) LeaderChangedNotify() <-chan struct{} { return f.leader.Receive() }

func TestAWriteIsGivenUpOnlyOnceALaterTermIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &follower{leader: notify.NewNotifier()}
		var behind, givenUp atomic.Bool
		round := func(context.Context) error {
			if behind.Load() {
				return context.DeadlineExceeded
			}
			return nil
		}
		outlast := watchTerm(f, newBarrier(t.Context(), round, round))
		go func() { outlast(t.Context()); givenUp.Store(true) }()
		for _, step := range []struct {
			what    string
			do      func()
			givenUp bool
		}{
			{"the same leader was found again", f.leader.Notify, false},
			{"a new one was found", func() { behind.Store(true); f.term.Add(1); f.leader.Notify() }, false},
			{"the member caught up with it", func() { behind.Store(false) }, true},
		} {
			step.do()
			if time.Sleep(time.Second); givenUp.Load() != step.givenUp {
				t.Fatalf("after %s, given up: %v", step.what, !step.givenUp)
			}
		}
	})
}
