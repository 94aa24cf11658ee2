package kv

import (
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// Class says what a transaction needs.
type Class int

const (
	Serializable Class = iota // any state that a ledger has applied
	Linearizable              // one with all that was answered before it began
	Writes                    // a place in the log
)

// Classify looks at both branches, at every depth.
func Classify(request *pb.TxnRequest) (class Class) {
	if len(request.GetSuccess())+len(request.GetFailure()) == 0 {
		return Linearizable // nothing says that its conditions may see an old state
	}
	for _, succeeded := range []bool{true, false} {
		for _, op := range branch(request, succeeded) {
			switch {
			case op.GetRequestTxn() != nil:
				class = max(class, Linearizable, Classify(op.GetRequestTxn()))
			case op.GetRequestRange() == nil:
				return Writes
			case !op.GetRequestRange().Serializable:
				class = max(class, Linearizable)
			}
		}
	}
	return class
}

// Validate refuses what is wrong with a transaction whatever the store holds, so that it never reaches the log.
func Validate(request *pb.TxnRequest) error {
	if proto.Size(request) > MostRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	_, err := validator{writes: Classify(request) == Writes}.txn(request, mostOps)
	return err
}

type validator struct{ writes bool }

// footprint is what some operations may write.
type footprint struct {
	puts    []string
	deletes []span
}

func (f *footprint) add(other footprint) {
	f.puts, f.deletes = append(f.puts, other.puts...), append(f.deletes, other.deletes...)
}

func (f footprint) covers(key string) bool {
	return slices.Contains(f.puts, key) || slices.ContainsFunc(f.deletes, func(s span) bool { return s.contains(key) })
}

// collides says that a key would have two changes in one revision.
func (f footprint) collides(other footprint) bool {
	return slices.ContainsFunc(other.puts, f.covers) || len(other.deletes) > 0 && slices.ContainsFunc(f.puts, other.covers)
}

func (v validator) txn(request *pb.TxnRequest, opsLeft int) (both footprint, _ error) {
	opsLeft -= max(len(request.GetCompare()), len(request.GetSuccess()), len(request.GetFailure()))
	if opsLeft < 0 {
		return both, rpctypes.ErrGRPCTooManyOps
	}
	for _, c := range request.GetCompare() {
		if err := checkCompare(c); err != nil {
			return both, err
		}
	}
	for _, succeeded := range []bool{true, false} {
		var earlier footprint
		for _, op := range branch(request, succeeded) {
			f, err := v.op(op, opsLeft)
			if err != nil {
				return both, err
			}
			if earlier.collides(f) {
				return both, rpctypes.ErrGRPCDuplicateKey
			}
			earlier.add(f)
			if len(earlier.puts)+len(earlier.deletes) > 2*mostOps { // which bounds the time that collides takes
				return both, rpctypes.ErrGRPCTooManyOps
			}
		}
		both.add(earlier)
	}
	return both, nil
}

func (v validator) op(op *pb.RequestOp, opsLeft int) (footprint, error) {
	if q := op.GetRequestRange(); q != nil {
		if v.writes && q.Revision > 0 {
			return footprint{}, ErrPastInWrite
		} else if v.writes && hasForm(q) {
			return footprint{}, ErrUnsupported
		}
		return footprint{}, checkRange(q)
	}
	if q := op.GetRequestPut(); q != nil {
		return footprint{puts: []string{string(q.Key)}}, checkPut(q)
	}
	if q := op.GetRequestDeleteRange(); q != nil {
		return footprint{deletes: []span{spanOf(q.Key, q.RangeEnd)}}, checkKey(q.Key)
	}
	if q := op.GetRequestTxn(); q != nil {
		return v.txn(q, opsLeft)
	}
	return footprint{}, ErrUnsupported
}

func checkKey(key []byte) error {
	if len(key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

func checkCompare(c *pb.Compare) error {
	if uint32(c.GetTarget()) > uint32(pb.Compare_LEASE) || uint32(c.GetResult()) > uint32(pb.Compare_NOT_EQUAL) {
		return ErrUnsupported
	}
	return checkKey(c.GetKey())
}

func checkRange(q *pb.RangeRequest) error {
	byKey := q.SortTarget == pb.RangeRequest_KEY && (q.SortOrder == pb.RangeRequest_NONE || q.SortOrder == pb.RangeRequest_ASCEND)
	filtered := cmp.Or(q.MinModRevision, q.MaxModRevision, q.MinCreateRevision, q.MaxCreateRevision) != 0
	if !byKey || filtered {
		return ErrUnsupported
	}
	return checkKey(q.Key)
}

func checkPut(q *pb.PutRequest) error {
	switch {
	case len(q.Key) > mostKeyBytes:
		return ErrLongKey
	case q.IgnoreValue && len(q.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case q.IgnoreLease && q.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	_, err := weightOf(q)
	return cmp.Or(checkKey(q.Key), err)
}
