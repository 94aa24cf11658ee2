package access

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// gate is of a group at revision 10, in which every key was given the value "old" at revision 5.
func gate(namespace string, rules ...Rule) Gate {
	return Gate{
		Caller: "a-healer1", Namespace: namespace, Rules: rules,
		Unwrap: func(_, stored []byte) ([]byte, bool) { return stored, string(stored) != "garbled" },
		Get: func(key []byte, applied int64) (*mvccpb.KeyValue, error) {
			if applied > 10 {
				return nil, ErrDenied
			}
			return &mvccpb.KeyValue{Key: key, Value: []byte("old"), ModRevision: 5}, nil
		},
	}
}

func want(t *testing.T, g Gate, allowed map[any]bool) {
	t.Helper()
	for request, is := range allowed {
		if err := g.Admit(request); (err == nil) != is {
			t.Errorf("%T %v gives %v", request, request, err)
		}
	}
}

func puts(p *pb.PutRequest) []*pb.RequestOp {
	return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: p}}}
}

func nested(t *pb.TxnRequest) []*pb.RequestOp {
	return []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: t}}}
}

func when(what clientv3.Cmp, result string, value int) []*pb.Compare {
	c := clientv3.Compare(what, result, value)
	return []*pb.Compare{c.GetCompare()}
}

func TestAHealerHasNoOtherWayToASecret(t *testing.T) {
	watch := func(key, end string) any {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end)},
		}}
	}
	want(t, gate("c/g/", Rule{May: Read, On: Prefix("j")}, Rule{May: Read, On: Prefix("l")}), map[any]bool{
		watch("c/g/j", "c/g/k"): true, watch("c/g/l1", ""): true,
		watch("c/g/j", "c/g/k\x00"): false, watch("\x00", "\x00"): false, watch("c/g/kID", ""): false,
		watch("c/g/j", "\x00"): false, watch("c/g/j", "c/g/m"): false, watch("c/g/j", "k"): false, watch("j", ""): false,
		&pb.TxnRequest{Compare: when(clientv3.Version("c/g/kID"), "=", 1)}: false,

		new(pb.SnapshotRequest): false, new(pb.MemberAddRequest): false, new(pb.AuthEnableRequest): false,
	})
}

func TestAHealerPutsAKeyOfOnceOnlyWhileItIsAbsent(t *testing.T) {
	created, era := clientv3.CreateRevision("era"), []byte("era")
	g := gate("", Rule{May: Read, On: Prefix("e")}, Rule{May: Put, On: Key("era"), If: []clientv3.Cmp{clientv3.Compare(created, "=", 0)}})
	absent, put := when(created, "=", 0), puts(&pb.PutRequest{Key: era})
	want(t, g, map[any]bool{
		&pb.TxnRequest{Compare: absent, Success: put}:                                      true,
		&pb.TxnRequest{Compare: absent, Success: nested(&pb.TxnRequest{Failure: put})}:     true,
		&pb.TxnRequest{Compare: absent, Failure: nested(&pb.TxnRequest{Success: put})}:     false,
		&pb.TxnRequest{Compare: absent, Failure: put}:                                      false,
		&pb.TxnRequest{Compare: when(created, ">", 0), Success: put}:                       false,
		&pb.TxnRequest{Compare: when(created.WithRange("era"), "=", 0), Success: put}:      false,
		&pb.TxnRequest{Compare: when(clientv3.CreateRevision("ex"), "=", 0), Success: put}: false,

		&pb.TxnRequest{Compare: absent, Success: puts(&pb.PutRequest{Key: era, Lease: g.newLease()})}:      false,
		&pb.TxnRequest{Compare: absent, Success: puts(&pb.PutRequest{Key: era, IgnoreLease: true})}:        false,
		&pb.TxnRequest{Compare: absent, Success: puts(&pb.PutRequest{Key: era, Value: []byte("garbled")})}: false,

		&pb.PutRequest{Key: era}: false,
		&pb.DeleteRangeRequest{Key: []byte("e"), RangeEnd: []byte("f")}: false,
	})
}

func TestAPutIsJudgedByTheValueThatItWillReplace(t *testing.T) {
	grows := func(_ string, old, next []byte) bool { return bytes.HasPrefix(next, old) }
	written := clientv3.ModRevision("m")
	put := func(value string, guard []*pb.Compare) any {
		return &pb.TxnRequest{Compare: guard, Success: puts(&pb.PutRequest{Key: []byte("m"), Value: []byte(value)})}
	}
	want(t, gate("", Rule{May: Read | Put, On: Prefix("m"), Follows: grows}), map[any]bool{
		put("older", when(written, "=", 5)):               true,
		put("older", when(written.WithPrefix(), "<", 11)): true,
		put("older", nil):                                 false,
		put("older", when(written, ">", 4)):               false,
		put("older", when(written, "=", 11)):              false,
		put("older", when(written, "<", 12)):              false,
		put("new", when(written, "=", 5)):                 false,
		put("new", when(written, "<", 6)):                 false,
		put("new", when(written.WithRange("m"), "<", 5)):  false, // an empty range, of which anything holds
		put("new", when(written, "=", 4)):                 true,  // and fails its comparison
	})
}

func TestAHealerUsesOnlyItsOwnLeases(t *testing.T) {
	g, other := gate("", Rule{May: PutLeased, On: Key("leader")}), Gate{Caller: "a-healer2"}
	own, foreign := new(pb.LeaseGrantRequest), new(pb.LeaseGrantRequest)
	want(t, other, map[any]bool{foreign: true})
	own.ID = foreign.ID + 1
	want(t, g, map[any]bool{own: true})
	for id, allowed := range map[int64]bool{own.ID: true, foreign.ID: false, foreign.ID + 1: false, 0: false} {
		want(t, g, map[any]bool{
			&pb.LeaseRevokeRequest{ID: id}:                   allowed,
			&pb.LeaseKeepAliveRequest{ID: id}:                allowed,
			&pb.PutRequest{Key: []byte("leader"), Lease: id}: allowed,
		})
	}
}
