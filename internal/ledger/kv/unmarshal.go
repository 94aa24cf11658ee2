package kv

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// unmarshalTxn gives what proto.Unmarshal would. That makes five allocations for each operation, by reflection, and took a fifth of
// a ledger's time in Apply. So it is left only the transactions that have a field which the catalog does not send, or a flaw.
//
// The request shares the bytes that it is given, but for its puts, whose keys and values outlive it as rows.
func unmarshalTxn(content []byte) (*pb.TxnRequest, error) {
	var p parser
	if request := p.txn(content, 0); !p.unusual {
		return request, nil
	}
	request := new(pb.TxnRequest)
	return request, proto.Unmarshal(content, request)
}

const usualDepth = 16 // of transactions within transactions

// A tag is a field's number, and below it the type of its encoding.
const (
	typeBits    = 3
	varintField = uint64(protowire.VarintType)
	bytesField  = uint64(protowire.BytesType)
)

type parser struct{ unusual bool }

type field struct {
	tag, number uint64
	bytes       []byte
}

// next takes a field off a message. It gives false at the end, and once anything was unusual.
func (p *parser) next(message *[]byte, f *field) bool {
	if len(*message) == 0 || p.unusual {
		return false
	}
	tag, tagSize := protowire.ConsumeVarint(*message)
	rest, size := (*message)[max(tagSize, 0):], -1
	switch kind := tag & (1<<typeBits - 1); {
	case tagSize < 0:
	case kind == varintField:
		f.number, size = protowire.ConsumeVarint(rest)
	case kind == bytesField:
		f.bytes, size = protowire.ConsumeBytes(rest)
	}
	f.tag, f.bytes, *message, p.unusual = tag, slices.Clip(f.bytes), rest[max(size, 0):], size < 0
	return !p.unusual
}

func (p *parser) txn(message []byte, depth int) *pb.TxnRequest {
	t := new(pb.TxnRequest)
	p.unusual = p.unusual || depth > usualDepth
	for f := (field{}); p.next(&message, &f); {
		switch f.tag {
		case 1<<typeBits | bytesField:
			t.Compare = append(t.Compare, p.compare(f.bytes))
		case 2<<typeBits | bytesField:
			t.Success = append(t.Success, p.op(f.bytes, depth))
		case 3<<typeBits | bytesField:
			t.Failure = append(t.Failure, p.op(f.bytes, depth))
		default:
			p.unusual = true
		}
	}
	return t
}

func (p *parser) compare(message []byte) *pb.Compare {
	c := new(pb.Compare)
	for f := (field{}); p.next(&message, &f); {
		switch f.tag {
		case 1<<typeBits | varintField:
			c.Result = pb.Compare_CompareResult(f.number)
		case 2<<typeBits | varintField:
			c.Target = pb.Compare_CompareTarget(f.number)
		case 3<<typeBits | bytesField:
			c.Key = f.bytes
		case 4<<typeBits | varintField:
			c.TargetUnion = &pb.Compare_Version{Version: int64(f.number)}
		case 5<<typeBits | varintField:
			c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: int64(f.number)}
		case 6<<typeBits | varintField:
			c.TargetUnion = &pb.Compare_ModRevision{ModRevision: int64(f.number)}
		case 7<<typeBits | bytesField:
			c.TargetUnion = &pb.Compare_Value{Value: f.bytes}
		case 64<<typeBits | bytesField:
			c.RangeEnd = f.bytes
		default:
			p.unusual = true
		}
	}
	return c
}

func (p *parser) op(message []byte, depth int) *pb.RequestOp {
	op := new(pb.RequestOp)
	for f := (field{}); p.next(&message, &f); {
		p.unusual = op.Request != nil // protobuf may merge the two
		switch f.tag {
		case 1<<typeBits | bytesField:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: p.read(f.bytes)}
		case 2<<typeBits | bytesField:
			put := new(pb.PutRequest)
			op.Request, p.unusual = &pb.RequestOp_RequestPut{RequestPut: put}, p.unusual || proto.Unmarshal(f.bytes, put) != nil
		case 3<<typeBits | bytesField:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: p.delete(f.bytes)}
		case 4<<typeBits | bytesField:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: p.txn(f.bytes, depth+1)}
		default:
			p.unusual = true
		}
	}
	return op
}

func (p *parser) read(message []byte) *pb.RangeRequest {
	q := new(pb.RangeRequest)
	for f := (field{}); p.next(&message, &f); {
		switch f.tag {
		case 1<<typeBits | bytesField:
			q.Key = f.bytes
		case 2<<typeBits | bytesField:
			q.RangeEnd = f.bytes
		case 3<<typeBits | varintField:
			q.Limit = int64(f.number)
		default:
			p.unusual = true
		}
	}
	return q
}

func (p *parser) delete(message []byte) *pb.DeleteRangeRequest {
	q := new(pb.DeleteRangeRequest)
	for f := (field{}); p.next(&message, &f); {
		switch f.tag {
		case 1<<typeBits | bytesField:
			q.Key = f.bytes
		case 2<<typeBits | bytesField:
			q.RangeEnd = f.bytes
		case 3<<typeBits | varintField:
			q.PrevKv = f.number != 0
		default:
			p.unusual = true
		}
	}
	return q
}
