package meta

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpccreds "google.golang.org/grpc/credentials"

	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

func TestAMemberServesOnlyClientsOfItsFormats(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	target, admin := g.members[0], must(etcdport.LoadCredentials(g.admin()))
	for want, agent := range map[string]grpc.DialOption{
		"the caller runs a release before 0.2.0": grpc.EmptyDialOption{},
		"the caller needs format 900":            etcdport.Stating(release.Formats{Oldest: 900, Newest: 901}),
		"<nil>":                                  etcdport.Stating(release.Formats{Oldest: 1, Newest: 901}),
	} {
		conn := must(etcdport.Dial(route.Local(target.Addr), grpccreds.NewTLS(admin.Client(target.Name)), agent))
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

func TestAMemberIsBarredByItsGroupsFormatButNotByAPeerThatIsLeftBehind(t *testing.T) {
	for theirs, want := range map[string]bool{"": true, "4-5": true, "1-1": false} {
		err := &incompatible{"peer", release.ParseFormats("2-3"), release.ParseFormats(theirs)}
		if got := barred([]error{refusal("busy"), err}); (got != nil) != want {
			t.Errorf("beside %q: %v", theirs, got)
		}
	}
}
