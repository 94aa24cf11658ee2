package access

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

const votersKey = "regrow-voters"

// SayVoters adds to the answer to a probe which ledgers vote.
func SayVoters(ctx context.Context, names []string) {
	_ = grpc.SetHeader(ctx, metadata.MD{votersKey: names})
}

// Voters reads that from the answer's header.
func Voters(header metadata.MD) []string { return header[votersKey] }
