package kv

import (
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Command is a transaction, or else a change of a lease.
type Command struct {
	Txn   *pb.TxnRequest
	Lease *LeaseCommand

	entry uint64 // that it was unpacked from
}

// In the log, a command is one of these bytes, a length and the content.
const (
	txnCommand   = 1 // protobuf
	leaseCommand = 2 // a format byte and CBOR
)

// Encode gives a command as it is logged. Any number may be joined.
func (c Command) Encode() []byte {
	if c.Lease != nil {
		return protowire.AppendBytes([]byte{leaseCommand}, format.Encode(c.Lease))
	}
	content, _ := proto.Marshal(c.Txn) // which could fail only for a string that is not UTF-8, and it has none
	return protowire.AppendBytes([]byte{txnCommand}, content)
}

// split cuts joined commands into slices of about so many bytes. What is malformed is left to decode.
func split(joined []byte, bytes int) (slices [][]byte) {
	for len(joined) > 0 {
		end := 0
		for end < min(bytes, len(joined)) {
			_, size := protowire.ConsumeBytes(joined[end+1:])
			if end += 1 + size; size < 0 {
				end = len(joined)
			}
		}
		slices, joined = append(slices, joined[:end]), joined[end:]
	}
	return slices
}

func decode(joined []byte, entry uint64) (commands []Command, _ error) {
	for len(joined) > 0 {
		content, size := protowire.ConsumeBytes(joined[1:])
		if size < 0 {
			return nil, errors.New("a command is cut short")
		}
		c := Command{entry: entry}
		var err error
		switch kind := joined[0]; kind {
		case txnCommand:
			c.Txn = new(pb.TxnRequest)
			err = proto.Unmarshal(content, c.Txn)
		case leaseCommand:
			c.Lease = new(LeaseCommand)
			err = format.Decode(content, c.Lease)
		default:
			err = fmt.Errorf("a command is of kind %d, which this version of regrow does not know", kind)
		}
		if err != nil {
			return nil, err
		}
		commands, joined = append(commands, c), joined[1+size:]
	}
	return commands, nil
}
