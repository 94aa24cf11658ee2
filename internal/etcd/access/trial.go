package access

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const trialHeader = "regrow-trial"

// AsTrial has a ledger fail a read unless a gateway would take its next segment.
func AsTrial(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(Unarchived(ctx), trialHeader, "")
}

// IsTrial says that a caller has used AsTrial.
func IsTrial(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, trialHeader)) > 0
}

const mendHeader = "regrow-mend"

// AsMending has a ledger tidy its log on the nodes, and fail a read unless that was whole.
func AsMending(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(Unarchived(ctx), mendHeader, "")
}

// IsMending says that a caller has used AsMending.
func IsMending(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, mendHeader)) > 0
}

// SetsWork says that a read with this context of the caller's has a ledger do more than look keys up.
func SetsWork(ctx context.Context) bool {
	headers, _ := metadata.FromOutgoingContext(ctx)
	return len(headers[trialHeader])+len(headers[mendHeader]) > 0
}
