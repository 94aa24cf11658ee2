package stripe

import (
	"context"
	"io"
	"slices"
)

type hashedKey struct{}

// Hashed marks reads whose bytes are compared with the catalog's MD5 before any of them counts. Blocks without MACs then need no confirming.
func Hashed(ctx context.Context) context.Context { return context.WithValue(ctx, hashedKey{}, true) }

// IsHashed says whether a read was marked so.
func IsHashed(ctx context.Context) bool { return ctx.Value(hashedKey{}) != nil }

// Whole is an object, or a part of one, whose MD5 the catalog has. No node can change that.
type Whole struct {
	Extents     []Extent
	NewVerifier func() Verifier
}

// Verifier takes in all the bytes of a Whole, in order. Check then fails unless they are right.
type Verifier interface {
	io.Writer
	Check() error
}

// ExtentsOf joins the extents of some wholes.
func ExtentsOf(wholes []Whole) (extents []Extent) {
	for _, w := range wholes {
		extents = append(extents, w.Extents...)
	}
	return extents
}

type wholesKey struct{}

// Within tells a read what its extents belong to. Blocks without MACs can then be read even if no other site can confirm them.
func Within(ctx context.Context, wholes []Whole) context.Context {
	return context.WithValue(ctx, wholesKey{}, wholes)
}

// WholeOf finds an extent among those that a read was told of.
func WholeOf(ctx context.Context, e Extent) (_ Whole, found bool) {
	wholes, _ := ctx.Value(wholesKey{}).([]Whole)
	for _, w := range wholes {
		if slices.Contains(w.Extents, e) {
			return w, true
		}
	}
	return Whole{}, false
}
