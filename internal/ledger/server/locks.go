package server

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/catalog"
)

var errEndsLock = status.Error(codes.PermissionDenied, "the certificate of a gateway does not allow it to end a lock before its date")

// admitGateway allows all but the removal of a later lock. Each group's namespace is one byte.
func admitGateway(request any, now time.Time) error {
	var op pb.RequestOp
	switch r := request.(type) {
	case *pb.TxnRequest:
		op.Request = &pb.RequestOp_RequestTxn{RequestTxn: r}
	case *pb.DeleteRangeRequest:
		op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}
	case *pb.PutRequest:
		op.Request = &pb.RequestOp_RequestPut{RequestPut: r}
	}
	if endsLock([]*pb.RequestOp{&op}, now) {
		return errEndsLock
	}
	return nil
}

// endsLock is given the operations of one branch, which apply together or not at all.
func endsLock(branch []*pb.RequestOp, now time.Time) bool {
	return slices.ContainsFunc(branch, func(op *pb.RequestOp) bool {
		switch r := op.GetRequest().(type) {
		case *pb.RequestOp_RequestTxn:
			return endsLock(r.RequestTxn.GetSuccess(), now) || endsLock(r.RequestTxn.GetFailure(), now)
		case *pb.RequestOp_RequestPut: // the end of a lease would delete it
			key := r.RequestPut.GetKey()
			return r.RequestPut.GetLease() != 0 && len(key) > 0 && catalog.IsLaterLock(string(key[1:]))
		case *pb.RequestOp_RequestDeleteRange:
			return !mayDelete(r.RequestDeleteRange.GetKey(), r.RequestDeleteRange.GetRangeEnd(), branch, now)
		}
		return false
	})
}

func mayDelete(key, end []byte, branch []*pb.RequestOp, now time.Time) bool {
	if len(key) == 0 || len(end) > 0 && (len(end) == 1 || end[0] != key[0]) { // it leaves its group
		return false
	}
	return catalog.KeepsLaterLocks(string(key[1:]), string(end[min(1, len(end)):]), now, func(match func(string) bool) bool {
		return slices.ContainsFunc(branch, func(op *pb.RequestOp) bool {
			put := op.GetRequestPut()
			return len(put.GetKey()) > 0 && put.Key[0] == key[0] && !put.IgnoreValue && match(string(put.Key[1:]))
		})
	})
}
