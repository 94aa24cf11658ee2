package access

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const groundKey = "regrow-ground"

// ErrUndone refuses a call whose Ground is not in the ledger's log. The call has done nothing.
var ErrUndone = status.Error(codes.FailedPrecondition, "the ledgers have been loaded again, and lack changes that this call was decided by")

// Ground is the entry of the ledgers' log that an answer came after, or zero. Ledgers that go on from the archive give out
// again the revisions that were lost. So a revision in a condition means what its caller thinks only in a log that has this entry.
type Ground struct {
	Index uint64
	Hash  uint64 // the start of the entry's
}

// Header is that of an answer on this ground. It uses two of etcd's fields that a ledger has no other use for.
func (g Ground) Header(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: revision, RaftTerm: g.Index, MemberId: g.Hash}
}

// GroundIn undoes Header.
func GroundIn(h *pb.ResponseHeader) Ground { return Ground{h.GetRaftTerm(), h.GetMemberId()} }

// RestOn has a ledger refuse a call unless its log has the ground.
func RestOn(ctx context.Context, g Ground) context.Context {
	if g == (Ground{}) {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, groundKey, fmt.Sprintf("%x %x", g.Index, g.Hash))
}

// RestsOn gives the ground of a call that is being served.
func RestsOn(ctx context.Context) (g Ground, err error) {
	if stated := metadata.ValueFromIncomingContext(ctx, groundKey); len(stated) > 0 {
		_, err = fmt.Sscanf(stated[0], "%x %x", &g.Index, &g.Hash)
	}
	return g, err
}
