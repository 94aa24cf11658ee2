package stripe

import "context"

type hashedKey struct{}

// Hashed marks reads whose bytes are compared with the catalog's MD5 before they count. Blocks without MACs then need no confirming.
func Hashed(ctx context.Context) context.Context { return context.WithValue(ctx, hashedKey{}, true) }

// IsHashed says whether a read was marked so.
func IsHashed(ctx context.Context) bool { return ctx.Value(hashedKey{}) != nil }
