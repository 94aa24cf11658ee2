// Package bill says who has sent how much between sites, and what that cost.
//
// Each connection between sites is counted by one of its ends, in both directions and under TLS, on that process's Meter. Its bytes are
// metadata, unless a call's context names an Account. Package billing keeps the counts and adds them up.
package bill

import "context"

// Cause is why bytes crossed a link. The names are a public interface.
type Cause string

// The causes.
const (
	Reads    Cause = "reads"
	Writes   Cause = "writes"
	Repair   Cause = "repair"
	Moves    Cause = "moves" // of shares from one site to another
	Checks   Cause = "checks"
	Recoding Cause = "recoding"
	Packing  Cause = "packing"
	Metadata Cause = "metadata" // the catalog and its archive, the cluster map, heartbeats and handshakes
)

// Account is what bytes are billed to. The cluster's own work has no bucket and no key.
type Account struct {
	Cause  Cause  `cbor:"1,keyasint,omitzero"`
	Bucket string `cbor:"2,keyasint,omitzero"`
	Key    string `cbor:"3,keyasint,omitzero"` // an access key's id
}

// Share is an account's part in work that is done for several.
type Share struct {
	Account
	Weight int
}

type sharesKey struct{}

// To has the calls that are made with a context billed to an account.
func To(ctx context.Context, a Account) context.Context { return Shared(ctx, []Share{{a, 1}}) }

// Shared has them billed to several, in proportion.
func Shared(ctx context.Context, shares []Share) context.Context {
	return context.WithValue(ctx, sharesKey{}, shares)
}

// SharesOf gives nil for a context that names no account.
func SharesOf(ctx context.Context) []Share {
	shares, _ := ctx.Value(sharesKey{}).([]Share)
	return shares
}

// Of gives the account of a request's context, for passing its work on.
func Of(ctx context.Context) Account {
	if shares := SharesOf(ctx); len(shares) > 0 {
		return shares[0].Account
	}
	return Account{}
}
