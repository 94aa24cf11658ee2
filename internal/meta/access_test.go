package meta

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestAHealerHasNoOtherWayToASecret(t *testing.T) {
	a := access{"c/g/", Restrictions{ReadOnly: []string{"o"}, Secret: []string{"k"}}}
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
