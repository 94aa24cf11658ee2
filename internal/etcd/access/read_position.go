package access

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const positionKey = "regrow-ground"

// ErrUndone refuses a call whose ReadPosition is not in the ledger's log. The call has done nothing.
var ErrUndone = status.Error(codes.FailedPrecondition, "the ledgers have been loaded again, and lack changes that this call was decided by")

// ReadPosition is the entry of the ledgers' log that an answer came after, or zero. Ledgers that go on from the archive give out
// again the revisions that were lost. So a revision in a condition means what its caller thinks only in a log that has this entry.
type ReadPosition struct {
	Index uint64
	Hash  uint64 // the start of the entry's
}

// Header is that of an answer at this position. It uses two of etcd's fields that a ledger has no other use for.
func (p ReadPosition) Header(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: revision, RaftTerm: p.Index, MemberId: p.Hash}
}

// PositionIn undoes Header.
func PositionIn(h *pb.ResponseHeader) ReadPosition {
	return ReadPosition{h.GetRaftTerm(), h.GetMemberId()}
}

// RestOn has a ledger refuse a call unless its log has the position.
func RestOn(ctx context.Context, p ReadPosition) context.Context {
	if p == (ReadPosition{}) {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, positionKey, fmt.Sprintf("%x %x", p.Index, p.Hash))
}

// RestsOn gives the position of a call that is being served.
func RestsOn(ctx context.Context) (p ReadPosition, err error) {
	if stated := metadata.ValueFromIncomingContext(ctx, positionKey); len(stated) > 0 {
		_, err = fmt.Sscanf(stated[0], "%x %x", &p.Index, &p.Hash)
	}
	return p, err
}
