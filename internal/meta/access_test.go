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
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

func TestAHealerHasNoOtherWayToASecret(t *testing.T) {
	a := access{namespace: "c/g/", healers: Restrictions{ReadOnly: []string{"o"}, Secret: []string{"k"}}}
	watch := func(key, end string) any {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end)},
		}}
	}
	for request, allowed := range map[any]bool{
		watch("c/g/j", "c/g/k"): true, watch("c/g/l", "\x00"): true, watch("c/g/o", "c/g/p"): true,
		watch("c/g/j", "c/g/k\x00"): false, watch("\x00", "\x00"): false, watch("c/g/kID", ""): false,
		new(pb.SnapshotRequest): false, new(pb.MemberAddRequest): false, new(pb.AuthEnableRequest): false,
	} {
		if a.allows(topology.Healer, request) != allowed || a.allows(topology.Console, request) || !a.allows(topology.Admin, request) {
			t.Errorf("%T %v: a healer's should be allowed: %v", request, request, allowed)
		}
	}
}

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
		client := must(Dial(g.cluster, g.cluster.Groups[0], 2, must(pki.Load(pki.Beside(g.file()), name)), slog.New(slog.DiscardHandler)))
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
	conn := must(endpointsOf(g.cluster, &topology.Group{Members: g.members[2:3]}, 2, must(pki.Load(pki.Beside(g.file()), "thief"))))[0].conn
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

func TestAHealerPutsAKeyOfOnceOnlyWhileItIsAbsent(t *testing.T) {
	a, era := access{healers: Restrictions{Once: []string{"era"}}}, []byte("era")
	put := func(lease int64) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: era, Lease: lease}}}}
	}
	created := func(key []byte, how pb.Compare_CompareResult) []*pb.Compare {
		return []*pb.Compare{{Key: key, Target: pb.Compare_CREATE, Result: how}}
	}
	absent := created(era, pb.Compare_EQUAL)
	for request, allowed := range map[any]bool{
		&pb.TxnRequest{Compare: absent, Success: put(0)}:                                 true,
		&pb.TxnRequest{Compare: absent, Success: put(1)}:                                 false,
		&pb.TxnRequest{Compare: absent, Failure: put(0)}:                                 false,
		&pb.TxnRequest{Compare: created(era, pb.Compare_GREATER), Success: put(0)}:       false,
		&pb.TxnRequest{Compare: created([]byte("x"), pb.Compare_EQUAL), Success: put(0)}: false,
		&pb.PutRequest{Key: era}:                                                         false,
		&pb.DeleteRangeRequest{Key: []byte("e"), RangeEnd: []byte("f")}:                  false,
	} {
		if a.allows(topology.Healer, request) != allowed {
			t.Errorf("%v should be allowed: %t", request, allowed)
		}
	}
}
