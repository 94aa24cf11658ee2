package kv

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// MostRequestBytes is the size of the largest transaction. Its entry must fit the 4 MiB that the cluster's etcd members take.
	MostRequestBytes = 4<<20 - 16<<10
	mostOps          = 1024
	mostKeyBytes     = 8 << 10

	countAtLeast = 1024

	mostLeases     = 256
	mostLeasedKeys = 64 // that have ever been put with one lease
)

// Requests fail with these, with ledgerapi.ErrTooBroad, or with etcd's own errors in package rpctypes.
var (
	ErrLongKey     = status.Errorf(codes.InvalidArgument, "ledger: a key may have at most %d bytes", mostKeyBytes)
	ErrWeight      = status.Error(codes.InvalidArgument, "ledger: a weight is malformed, or its account is longer than its key")
	ErrPastInWrite = status.Error(codes.InvalidArgument, "ledger: a transaction that writes cannot read an earlier revision")
	ErrUnsupported = status.Error(codes.Unimplemented, "ledger: the request has a sort order, filter or operation that is not supported")
	ErrLeaseLimit  = status.Errorf(codes.InvalidArgument, "ledger: there may be at most %d leases, with %d keys each", mostLeases, mostLeasedKeys)
)
