package etcdport

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// etcd's database has no checksums, and a member serves a flipped bit until it next compares itself with
// its peers. So the client stores each value followed by the CRC-32C of its key and itself, big-endian.

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	ErrGarbled  = status.Error(codes.Unavailable, "an etcd member gave a value that fails its checksum")
	ErrChecksum = status.Error(codes.DataLoss, "a value in etcd fails its checksum on every member tried")
)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

func withChecksum(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value))
}

// ChecksumHolds checks a value as etcd stores it.
func ChecksumHolds(key, stored []byte) bool {
	end := len(stored) - crc32.Size
	return end >= 0 && checksum(key, stored[:end]) == binary.BigEndian.Uint32(stored[end:])
}

// WithoutChecksum gives the value that the client put.
func WithoutChecksum(key, stored []byte) (value []byte, sound bool) {
	if !ChecksumHolds(key, stored) {
		return nil, false
	}
	return slices.Clip(stored[:len(stored)-crc32.Size]), true
}

// AddChecksums returns a request whose values have checksums. The caller's own may be sent again.
func AddChecksums(req any) any {
	switch r := req.(type) {
	case *pb.PutRequest:
		r = proto.CloneOf(r)
		addToPut(r)
		return r
	case *pb.TxnRequest:
		r = proto.CloneOf(r)
		addToTxn(r)
		return r
	}
	return req
}

func addToPut(r *pb.PutRequest) {
	if r != nil && !r.IgnoreValue {
		r.Value = withChecksum(r.Key, r.Value)
	}
}

func addToTxn(r *pb.TxnRequest) {
	for _, c := range r.GetCompare() {
		if v, ok := c.TargetUnion.(*pb.Compare_Value); ok && (c.Result == pb.Compare_EQUAL || c.Result == pb.Compare_NOT_EQUAL) {
			v.Value = withChecksum(c.Key, v.Value)
		}
	}
	for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
		addToPut(op.GetRequestPut())
		addToTxn(op.GetRequestTxn())
	}
}

// StripChecksums takes them off a reply's values, and says whether all were right.
func StripChecksums(reply any) bool {
	switch r := reply.(type) {
	case *pb.RangeResponse:
		return strip(r.GetKvs()...)
	case *pb.RangeStreamResponse:
		return strip(r.GetRangeResponse().GetKvs()...)
	case *pb.PutResponse:
		return strip(r.GetPrevKv())
	case *pb.DeleteRangeResponse:
		return strip(r.GetPrevKvs()...)
	case *pb.TxnResponse:
		return !slices.ContainsFunc(r.GetResponses(), func(op *pb.ResponseOp) bool {
			return !(StripChecksums(op.GetResponseRange()) && StripChecksums(op.GetResponsePut()) &&
				StripChecksums(op.GetResponseDeleteRange()) && StripChecksums(op.GetResponseTxn()))
		})
	case *pb.WatchResponse:
		return !slices.ContainsFunc(r.Events, func(e *mvccpb.Event) bool { return !strip(e.Kv, e.PrevKv) })
	}
	return true
}

func strip(pairs ...*mvccpb.KeyValue) bool {
	for _, kv := range pairs {
		if len(kv.GetValue()) == 0 {
			continue // a deletion, or only keys were asked for
		}
		value, sound := WithoutChecksum(kv.Key, kv.Value)
		if !sound {
			return false
		}
		kv.Value = value
	}
	return true
}
