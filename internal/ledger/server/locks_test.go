package server

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestAGatewayEndsNoLaterLockBeforeItsDate(t *testing.T) {
	type ops = []*pb.RequestOp
	now := time.UnixMilli(1000)
	row := func(version string, until uint64) string {
		return string(binary.BigEndian.AppendUint64([]byte("\x01K"+strings.Repeat(version, 20)), until))
	}
	del := func(key, end string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
	}
	put := func(key string, lease int64) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Lease: lease}}}
	}
	nested := func(then, otherwise ops) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: then, Failure: otherwise}}}
	}
	end := del(row("a", 2000), "")
	for name, c := range map[string]struct {
		ops     ops
		allowed bool
	}{
		"delete other rows":             {ops{del("\x01o", "\x01p"), del("\x01A", "\x01K"), del("\x01L", "")}, true},
		"delete one that has ended":     {ops{del(row("a", 1000), "")}, true},
		"extend one":                    {ops{end, put(row("a", 3000), 0)}, true},
		"delete one":                    {ops{end}, false},
		"do so in a branch":             {ops{nested(nil, ops{end})}, false},
		"shorten one":                   {ops{end, put(row("a", 1500), 0)}, false},
		"extend another's":              {ops{end, put(row("b", 3000), 0)}, false},
		"extend it in another group":    {ops{end, put("\x02"+row("a", 3000)[1:], 0)}, false},
		"extend it in the other branch": {ops{nested(ops{end}, ops{put(row("a", 3000), 0)})}, false},
		"delete a range of them":        {ops{del("\x01A", "\x01Z")}, false},
		"delete all from a key on":      {ops{del("\x01A", "\x00")}, false},
		"delete into the next group":    {ops{del("\x01z", "\x02z")}, false},
		"have a lease take it":          {ops{put(row("a", 2000), 7)}, false},
	} {
		if err := admitGateway(&pb.TxnRequest{Success: c.ops}, now); (err == nil) != c.allowed {
			t.Errorf("to %s gives %v", name, err)
		}
	}
	if admitGateway(end.GetRequestDeleteRange(), now) == nil {
		t.Error("it can be deleted outside a transaction")
	}
}
