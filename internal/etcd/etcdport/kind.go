package etcdport

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
)

// Kind says what a request needs of a group, and whether it may be sent again.
type Kind int

const (
	LocalRead Kind = iota
	LinearizableRead
	Write
)

func KindOf(req any) Kind {
	switch r := req.(type) {
	case *pb.StatusRequest:
		return LocalRead
	case *pb.RangeRequest:
		if r.Serializable {
			return LocalRead
		}
		return LinearizableRead
	case *pb.TxnRequest:
		switch {
		case !txn.IsTxnReadonly(r):
			return Write
		case txn.IsTxnSerializable(r):
			return LocalRead
		}
		return LinearizableRead
	}
	return Write
}
