package server

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// A ledger reports to each peer up to a thousand times a second, over a billed link. So reports go on a stream that
// has no answers, and one that has not left yet gives way to the next. Each begins with how full its sender is, in
// percent. An empty one repeats the last.

// peerMessage is all that ledgers send each other, and no client sends one.
type peerMessage = wrapperspb.BytesValue

const (
	reportsMethod = "/regrow.Ledger/Reports"
	supplyMethod  = "/regrow.Ledger/Supply"
)

var peerService = grpc.ServiceDesc{
	ServiceName: "regrow.Ledger", HandlerType: (*any)(nil),
	Streams: []grpc.StreamDesc{
		{StreamName: "Reports", ClientStreams: true, Handler: func(s any, in grpc.ServerStream) error { return s.(*server).receive(in) }},
		// gRPC puts no interceptor before a stream that flows in neither direction.
		{StreamName: "Supply", ServerStreams: true, Handler: func(s any, in grpc.ServerStream) error { return s.(*server).supply(in) }},
	},
}

func (s *server) receive(stream grpc.ServerStream) error {
	ctx := stream.Context()
	from, err := s.door().Caller(ctx)
	for last := []byte{0}; err == nil; {
		var m peerMessage
		if err = stream.RecvMsg(&m); err != nil {
			break
		} else if len(m.Value) > 0 {
			last = m.Value
		}
		s.room.hear(from.Name, last[0])
		err = s.ledger.Receive(ctx, IDOf(from), last[1:])
	}
	return err
}

func (s *server) supply(stream grpc.ServerStream) error {
	var request peerMessage
	if err := stream.RecvMsg(&request); err != nil {
		return err
	}
	answer, err := s.ledger.Supply(request.Value)
	if err != nil {
		return err
	}
	return stream.SendMsg(wrapperspb.Bytes(answer))
}

// peers is a ledger.Peers.
type peers struct {
	config  Config
	room    *room
	ctx     context.Context
	end     context.CancelFunc
	senders sync.WaitGroup

	mu    sync.Mutex
	links map[string]*link // by name
}

// link is the way to one other ledger.
type link struct {
	conn *grpc.ClientConn
	next chan []byte // the report that has not left yet
}

func newPeers(c Config, r *room) *peers {
	ctx, end := context.WithCancel(context.Background())
	return &peers{config: c, room: r, ctx: ctx, end: end, links: map[string]*link{}}
}

// close comes after the last Send and Fetch.
func (p *peers) close() {
	p.end()
	p.senders.Wait()
}

func (p *peers) linkTo(id consensus.ID) (*link, error) {
	c := p.config
	members := c.Cluster().Ledgers.Members
	i := slices.IndexFunc(members, func(m *topology.Process) bool { return IDOf(m) == id })
	if i < 0 {
		return nil, fmt.Errorf("the topology has no ledger %v", id)
	}
	name := members[i].Name
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links[name] == nil {
		conn, err := etcdclient.DialLedger(c.Cluster, c.Self.Site, c.Identity, name)
		if err != nil {
			return nil, err
		}
		l := &link{conn, make(chan []byte, 1)}
		p.links[name] = l
		p.senders.Go(func() {
			defer conn.Close()
			pace.Every(p.ctx, consensus.TickEvery, func() { l.stream(p.ctx) })
		})
	}
	return p.links[name], nil
}

// Send is called by one goroutine.
func (p *peers) Send(to consensus.ID, message []byte) {
	l, err := p.linkTo(to)
	if err != nil {
		return
	}
	select {
	case <-l.next:
	default:
	}
	l.next <- append([]byte{p.room.percent()}, message...)
}

// stream sends reports until that fails.
func (l *link) stream(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var out grpc.ClientStream
	var last []byte
	for err := error(nil); err == nil; {
		select {
		case <-ctx.Done():
			return
		case message := <-l.next:
			if out == nil {
				if out, err = l.conn.NewStream(ctx, &peerService.Streams[0], reportsMethod); err != nil {
					return
				}
			}
			var m peerMessage
			if !bytes.Equal(message, last) {
				m.Value, last = message, message
			}
			err = out.SendMsg(&m)
		}
	}
}

func (p *peers) Fetch(ctx context.Context, from consensus.ID, request []byte) ([]byte, error) {
	l, err := p.linkTo(from)
	if err != nil {
		return nil, err
	}
	var answer peerMessage
	err = l.conn.Invoke(ctx, supplyMethod, wrapperspb.Bytes(request), &answer)
	return answer.Value, err
}
