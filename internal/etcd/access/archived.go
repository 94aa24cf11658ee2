package access

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const unarchivedKey = "regrow-unarchived"

// Unarchived lets a ledger answer a call before what it has seen is in the archive. Otherwise every call waits for that. It
// is for guesses that a later write checks, and for callers that must go on while the nodes take no writes. Those must not
// acknowledge a change, answer an S3 client or erase anything on the strength of the answer. etcd ignores it.
func Unarchived(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, unarchivedKey, "1")
}

// TakesUnarchived says whether a call that is being served was made so.
func TakesUnarchived(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, unarchivedKey)) > 0
}
