package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/sim/network"
)

// member is one run of one member. The group's lock guards it.
type member struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedMaintenanceServer

	g     *Group
	name  string
	site  topology.SiteID
	host  *network.Host
	meter topology.Meter

	applied int64
	news    chan struct{} // closed and replaced when it applies something, or finds itself without a leader
}

// Serve runs one member until ctx ends.
func (g *Group) Serve(ctx context.Context, self *topology.Process, id *pki.Identity, host *network.Host, meter topology.Meter, gates Gates) error {
	certFile, keyFile, _ := id.Etcd()
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return err
	}
	l, err := host.Listen(self.Addr)
	if err != nil {
		return err
	}
	return g.serve(ctx, &member{name: self.Name, site: self.Site, host: host, meter: meter}, l,
		grpc.Creds(credentials.NewTLS(&tls.Config{
			Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		})),
		grpc.UnaryInterceptor(door{g, gates}.call), grpc.StreamInterceptor(door{g, gates}.stream))
}

// ServeAlone runs a group of one member in the first site, with no TLS and no rules, until ctx ends.
func ServeAlone(ctx context.Context, n *network.Network, host *network.Host, l net.Listener) error {
	return New(n, 1).serve(ctx, &member{name: "alone", host: host}, l)
}

func (g *Group) serve(ctx context.Context, m *member, l net.Listener, options ...grpc.ServerOption) error {
	m.g, m.news = g, make(chan struct{})
	g.mu.Lock()
	m.applied = g.store.revision
	g.members = append(slices.DeleteFunc(g.members, func(old *member) bool { return old.name == m.name }), m)
	g.mu.Unlock()

	server := grpc.NewServer(append(options,
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}),
		grpc.InitialWindowSize(4<<20), grpc.InitialConnWindowSize(4<<20))...)
	pb.RegisterKVServer(server, m)
	pb.RegisterWatchServer(server, m)
	pb.RegisterLeaseServer(server, m)
	pb.RegisterMaintenanceServer(server, m)
	defer server.Stop()
	defer context.AfterFunc(ctx, server.Stop)()
	return server.Serve(l)
}

func (m *member) apply(revision int64) {
	if revision > m.applied {
		m.applied = revision
		m.announce()
	}
}

func (m *member) announce() {
	close(m.news)
	m.news = make(chan struct{})
}

func (m *member) led() bool { return m.g.inTouch(m.g.lead(), m) }

// Status is asked several times a second, so this is where a member that was out of touch catches up.
func (m *member) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	if err := grpc.SetHeader(ctx, metadata.Pairs(release.Header, release.Supported.String())); err != nil {
		return nil, err
	}
	m.g.mu.Lock()
	defer m.g.mu.Unlock()
	if !m.led() {
		m.announce()
		return new(pb.StatusResponse), nil
	}
	m.apply(m.g.store.revision)
	if m.g.crowded {
		return &pb.StatusResponse{Leader: 1, DbSize: 95 << 20, DbSizeInUse: 95 << 20, DbSizeQuota: 100 << 20}, nil
	}
	return &pb.StatusResponse{Leader: 1}, nil
}

// SetCrowded has the members say that they are past their soft limit.
func (g *Group) SetCrowded(crowded bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.crowded = crowded
}

// agree runs f under the group's lock, once an entry of this size has reached the leader and a majority has answered.
func (m *member) agree(ctx context.Context, size int, f func() error) error {
	g := m.g
	g.mu.Lock()
	if !m.led() {
		g.mu.Unlock()
		return rpctypes.ErrGRPCNoLeader
	}
	hop, trip := g.network.Delay(m.site, g.leader.site), g.quorumTrip()
	g.charge(m, size)
	g.mu.Unlock()
	time.Sleep(hop + trip) // a proposal goes on, whatever becomes of its caller

	g.mu.Lock()
	err := rpctypes.ErrGRPCTimeoutDueToLeaderFail
	if m.led() {
		err = f()
	}
	revision := g.store.revision
	g.mu.Unlock()
	if err != nil {
		return err
	}
	err = pace.Sleep(ctx, hop)
	g.mu.Lock()
	defer g.mu.Unlock()
	m.apply(revision)
	return err
}

func (m *member) Txn(ctx context.Context, t *pb.TxnRequest) (r *pb.TxnResponse, err error) {
	g := m.g
	if txn.IsTxnReadonly(t) && txn.IsTxnSerializable(t) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if err := g.check(t, m.applied); err != nil {
			return nil, err
		}
		return g.store.txn(t, m.applied), nil
	}
	size := 0
	if !txn.IsTxnReadonly(t) {
		size = proto.Size(t)
	}
	err = m.agree(ctx, size, func() error {
		err := g.check(t, g.store.revision)
		if err == nil {
			r = g.commit(t)
		}
		return err
	})
	return r, err
}

func (g *Group) check(t *pb.TxnRequest, revision int64) error {
	for _, op := range t.Success {
		if op.GetRequestRange().GetRevision() > revision {
			return rpctypes.ErrGRPCFutureRev
		}
		if id := op.GetRequestPut().GetLease(); id != 0 && g.lease(id) == nil {
			return rpctypes.ErrGRPCLeaseNotFound
		}
	}
	return nil
}

func (m *member) do(ctx context.Context, op *pb.RequestOp) (*pb.ResponseOp, error) {
	r, err := m.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{op}})
	if err != nil {
		return nil, err
	}
	return r.Responses[0], nil
}

func (m *member) Range(ctx context.Context, q *pb.RangeRequest) (*pb.RangeResponse, error) {
	r, err := m.do(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: q}})
	return r.GetResponseRange(), err
}

func (m *member) Put(ctx context.Context, q *pb.PutRequest) (*pb.PutResponse, error) {
	r, err := m.do(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: q}})
	return r.GetResponsePut(), err
}

func (m *member) DeleteRange(ctx context.Context, q *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	r, err := m.do(ctx, deleteOp(q))
	return r.GetResponseDeleteRange(), err
}

func (m *member) LeaseGrant(ctx context.Context, q *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	r := &pb.LeaseGrantResponse{TTL: q.TTL}
	err := m.agree(ctx, 0, func() error {
		r.ID = cmp.Or(q.ID, int64(len(m.g.leases)+1))
		m.g.leases[r.ID] = &lease{seconds: q.TTL}
		m.g.renew(r.ID)
		return nil
	})
	return r, err
}

func (m *member) LeaseRevoke(ctx context.Context, q *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return new(pb.LeaseRevokeResponse), m.agree(ctx, 0, func() error {
		if m.g.lease(q.ID) == nil {
			return rpctypes.ErrGRPCLeaseNotFound
		}
		m.g.revoke(q.ID)
		return nil
	})
}

func (m *member) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		q, err := stream.Recv()
		if err != nil {
			return err
		}
		r := &pb.LeaseKeepAliveResponse{ID: q.ID}
		err = m.agree(stream.Context(), 0, func() error {
			if l := m.g.lease(q.ID); l != nil {
				r.TTL = l.seconds
				m.g.renew(q.ID)
			}
			return nil
		})
		if err == nil {
			err = stream.Send(r)
		}
		if err != nil {
			return err
		}
	}
}
