package catalog

import "context"

// A client that has given up a change may have made it elsewhere, and made later ones, which this one would undo.

type wantedKey struct{}

// WhileWanted gives a context under which a change asks wanted just before it sends each copy of a transaction that would
// make it. An error from that is the change's refusal, unless an earlier copy may have applied. What has to follow a change
// goes on regardless, which it would not if the context were ended.
func WhileWanted(ctx context.Context, wanted func() error) context.Context {
	return context.WithValue(ctx, wantedKey{}, wanted)
}

// wantedIn gives nil if the change is always wanted.
func wantedIn(ctx context.Context) func() error {
	wanted, _ := ctx.Value(wantedKey{}).(func() error)
	return wanted
}

type authorKey struct{}

// MadeWith gives a context under which no change applies once an access key has been revoked, even one that was sent before.
func MadeWith(ctx context.Context, accessKey string) context.Context {
	return context.WithValue(ctx, authorKey{}, accessKey)
}

func authorIn(ctx context.Context) string {
	id, _ := ctx.Value(authorKey{}).(string)
	return id
}
