package meta

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

func TestAMemberServesOnlyClientsOfItsFormats(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	target, admin := g.members[0], must(loadCredentials(g.admin()))
	for want, agent := range map[string]grpc.DialOption{
		"the caller runs a release before 0.2.0": grpc.EmptyDialOption{},
		"the caller needs format 900":            stating(release.Formats{Oldest: 900, Newest: 901}),
		"<nil>":                                  stating(release.Formats{Oldest: 1, Newest: 901}),
	} {
		conn := must(connect(route.Local(target.Addr), grpccreds.NewTLS(admin.client(target.Name)), agent))
		defer conn.Close()
		_, put := pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: []byte("k")})
		watch := must(pb.NewWatchClient(conn).Watch(t.Context()))
		_ = watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}})
		_, watched := watch.Recv()
		if !strings.Contains(fmt.Sprint(put), want) || !strings.Contains(fmt.Sprint(watched), want) {
			t.Errorf("a put got %v and a watch %v, want %q", put, watched, want)
		}
	}
}

func TestAClientWritesNothingToAMemberThatStatesNoFormats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, server, port := new(lagging), grpc.NewServer(), bufconn.Listen(1<<16)
		pb.RegisterKVServer(server, old)
		pb.RegisterMaintenanceServer(server, old)
		go server.Serve(port)
		t.Cleanup(server.Stop)
		dial := func(ctx context.Context, _ string) (net.Conn, error) { return port.DialContext(ctx) }
		e := &endpoint{member: true, local: true, conn: must(connect("member", insecure.NewCredentials(), grpc.WithContextDialer(dial)))}
		client := pb.NewKVClient(newRouter(t.Context(), "map", []*endpoint{e}, slog.New(slog.DiscardHandler)))
		_, err := client.Put(t.Context(), &pb.PutRequest{Key: []byte("k")})
		if old.puts.Load() > 0 || !strings.Contains(fmt.Sprint(err), "runs a release before 0.2.0") {
			t.Errorf("it has taken %d puts: %v", old.puts.Load(), err)
		}
	})
}

func TestAMemberIsBarredByItsGroupsFormatButNotByAPeerThatIsLeftBehind(t *testing.T) {
	for theirs, want := range map[string]bool{"": true, "4-5": true, "1-1": false} {
		err := &incompatible{"peer", release.ParseFormats("2-3"), release.ParseFormats(theirs)}
		if got := barred([]error{refusal("busy"), err}); (got != nil) != want {
			t.Errorf("beside %q: %v", theirs, got)
		}
	}
}
