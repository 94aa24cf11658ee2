package meta

import (
	"context"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// setGateways gives site 2 these, with certificates. It changes a copy of the topology, since the links are reading the first.
func (g *group) setGateways(names ...string) {
	var c topology.Cluster
	must(0, json.Unmarshal(must(json.Marshal(g.cluster)), &c))
	c.Sites[2].Gateways = nil
	for _, name := range names {
		gateway := &topology.Process{Name: name, Role: topology.Gateway, Site: 2, Addr: "127.0.0.1:1", S3Addr: "127.0.0.1:2"}
		c.Sites[2].Gateways = append(c.Sites[2].Gateways, gateway)
	}
	g.cluster = c.Index()
	must(pki.Init(pki.Beside(g.file()), g.cluster, false))
}

// To remove a process from the topology revokes its certificate. A gateway's opens all the metadata, with the S3 secrets.
func TestTheCertificateOfARemovedGatewayOpensNoMember(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	g.setGateways("kept", "removed")
	g.setGateways("kept")
	g.start(everyone...)
	g.awaitServing(everyone...)
	must(g.dial(0).Put(t.Context(), "secret", "of an S3 key"))

	use := func(name string) (read, write error) {
		client := must(etcdclient.Dial(g.cluster, g.cluster.Groups[0], 2, must(pki.Load(pki.Beside(g.file()), name)), slog.New(slog.DiscardHandler)))
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, read = client.Get(ctx, "secret")
		_, write = client.Put(ctx, "forged", "record")
		return read, write
	}
	if read, write := use("kept"); read != nil || write != nil {
		t.Fatalf("a gateway of the topology is refused: %v, %v", read, write)
	}
	if read, write := use("removed"); read == nil || write == nil {
		t.Errorf("a gateway that is no longer in the topology reads the metadata (error: %v) and changes it (error: %v)", read, write)
	}
}

// A thief does not use our client, and keeps a connection and a watch open.
func TestAGatewayThatIsRemovedLosesTheConnectionsThatItHas(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	g.setGateways("thief")
	g.start(everyone...)
	g.awaitServing(everyone...)
	conn := must(etcdclient.DialMember(g.cluster, g.members[2], 2, must(pki.Load(pki.Beside(g.file()), "thief"))))
	defer conn.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	secret := []byte("test/map/secret")
	watch := must(pb.NewWatchClient(conn).Watch(ctx))
	must(0, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: secret}}}))
	must(watch.Recv())
	must(g.dial(0).Put(ctx, "secret", "old"))
	must(watch.Recv())

	g.setGateways()
	g.publish()
	must(g.dial(0).Put(ctx, "secret", "new"))
	if _, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: secret}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a read gave %v", err)
	}
	time.AfterFunc(3*time.Second, cancel)
	if got, err := watch.Recv(); err == nil {
		t.Errorf("the watch gave %v", got)
	}
}
