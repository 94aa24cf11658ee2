package ledgerapi

import (
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The numbers of the extra fields, which are far past etcd's own.
const (
	WeightField = 1000 // of a PutRequest: a Weight
	FoldField   = 1000 // of a RangeRequest: a number and the delimiter
	TotalsField = 1001 // of a RangeRequest: empty
)

// What one transaction may read, compare and delete.
const (
	MostVisitedKeys  = 1 << 17
	MostVisitedBytes = 64 << 20
)

// ErrTooBroad refuses a transaction that would visit more.
var ErrTooBroad = status.Errorf(codes.InvalidArgument,
	"ledger: a transaction may visit at most %d keys and %d MiB", MostVisitedKeys, MostVisitedBytes>>20)

// Weight is what a key adds to the total of its account. An account is a prefix of its keys, such as a bucket's name,
// so it costs a row one byte.
type Weight struct {
	Account int // the length of the prefix; zero for a key that is not weighed
	Amount  uint64
}

// Weigh gives a put a weight. The key keeps it until it is deleted or given another value.
func Weigh(put *pb.PutRequest, w Weight) { setExtra(put, WeightField, w.Append(nil)) }

// Fits says that the key is long enough to have this account.
func (w Weight) Fits(key []byte) bool { return w.Account >= 0 && w.Account <= len(key) }

// Append encodes it, for a request or a stored row.
func (w Weight) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(w.Account)), w.Amount)
}

// Total sums up the keys of one account.
type Total struct {
	Account      string
	Keys, Amount uint64
}

// DecodeTotal reads one answer to AskTotals, which is in the form that a ledger stores.
func DecodeTotal(account string, value []byte) (t Total, sound bool) {
	keys, n := binary.Uvarint(value)
	amount, m := binary.Uvarint(value[max(n, 0):])
	return Total{account, keys, amount}, n > 0 && m > 0
}

// Fold has a range give only the first key of each folder, and seek past the others, however many they are. A folder's
// name is a key's up to the end of the first delimiter that follows so many bytes. An empty delimiter makes none.
func Fold(q *pb.RangeRequest, after int, delimiter string) {
	setExtra(q, FoldField, append(binary.AppendUvarint(nil, uint64(after)), delimiter...))
}

// AskTotals has a range give the accounts in it that have any keys. DecodeTotal reads each.
func AskTotals(q *pb.RangeRequest) { setExtra(q, TotalsField, nil) }

func setExtra(in proto.Message, field protowire.Number, content []byte) {
	in.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), content))
}

// ExtraOf gives the field that a request has beside etcd's own. It gives zero if there is none, or it is malformed.
func ExtraOf(in proto.Message) (field protowire.Number, content []byte) {
	unknown := in.ProtoReflect().GetUnknown()
	field, kind, tagSize := protowire.ConsumeTag(unknown)
	if tagSize < 0 || kind != protowire.BytesType {
		return 0, nil
	}
	content, _ = protowire.ConsumeBytes(unknown[tagSize:])
	return field, content
}
