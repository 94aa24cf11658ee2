package access

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const unarchivedKey = "regrow-unarchived"

// Unarchived lets a ledger answer a call before what it has seen is in the archive. Otherwise every write, every linearizable
// read and every call of a healer waits for that. It is for callers that must go on while the nodes take no writes, and that neither acknowledge a change nor
// erase anything on the strength of the answer. etcd ignores it.
func Unarchived(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, unarchivedKey, "1")
}

// TakesUnarchived says whether a call that is being served was made so.
func TakesUnarchived(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, unarchivedKey)) > 0
}
