// Package etcdport has what both ends of a port with etcd's API agree on: certificates, formats, headers, the prefixes of keys
// and the checksums of values. The server is an etcd member or a ledger, and the client is package etcdclient.
package etcdport

import (
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
)

const (
	// ProbeEvery is how often a client asks a member how it is.
	ProbeEvery = 250 * time.Millisecond
	// PingEvery is how often a client makes sure of a quiet connection.
	PingEvery = 10 * time.Second
	// ElectionTimeout is that of etcd's members. Each waits between one and two of these.
	ElectionTimeout = time.Second
	// LagAfter is for how long a member may get nothing done before its clients prefer another.
	LagAfter = time.Second
	// ScrubEvery is the longest that a member goes without comparing some of its keys with its peers'.
	ScrubEvery = 5 * time.Second

	// LagHeader comes with the answer to a probe of a member that gets nothing done.
	LagHeader = "regrow-lags"
	// LateHeader comes with the answer of a member whose calls through Raft are late, and says by how much.
	LateHeader = "regrow-late"
	// HungHeader goes ahead of an answer that is held back, so that the status can tell a hung member from a stopped one.
	HungHeader = "regrow-hung"

	grpcWindow  = 4 << 20 // a fixed window also spares gRPC's pings, which measure the link
	agentPrefix = "regrow/"
)

// Namespace comes before all of a group's keys in its etcd.
func Namespace(c *topology.Cluster, g *topology.Group) string { return c.Name + "/" + g.Name + "/" }

// LedgerNamespace comes before all of a catalog group's keys in the ledgers' store.
func LedgerNamespace(g stripe.Group) string { return string([]byte{1 + byte(g)}) }

// Stating has a client state its formats, in its user agent, which adds no byte to a call. A member states its own in the answer
// to each probe, and either refuses the other by release.Check. A program that does not know the cluster's format would drop
// fields from the records that it rewrites, and one that is too new would write what the others cannot read.
func Stating(formats release.Formats) grpc.DialOption {
	return grpc.WithUserAgent(agentPrefix + formats.String())
}

// Dial makes an idle connection to one port.
func Dial(target string, security grpccreds.TransportCredentials, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+target, append(more,
		grpc.WithTransportCredentials(security),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.2, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: PingEvery,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: PingEvery, Timeout: PingEvery / 2}),
		grpc.WithIdleTimeout(PingEvery), // or it would redial for ever a member that is no longer wanted
		grpc.WithInitialWindowSize(grpcWindow), grpc.WithInitialConnWindowSize(grpcWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)...)
}

// ServerOptions suit a server to the clients of Dial.
func ServerOptions(more ...grpc.ServerOption) []grpc.ServerOption {
	return append(more,
		grpc.InitialWindowSize(grpcWindow), grpc.InitialConnWindowSize(grpcWindow),
		grpc.ConnectionTimeout(PingEvery), // when a client gives a handshake up. A port cannot stop during one
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: PingEvery / 2}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}))
}
