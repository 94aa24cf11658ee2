package object

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// A key that this gateway lacks says nothing about the nodes. So it is looked for before any of them is asked, and its
// absence is stripe.ErrNoKey, which nobody takes for damage.

// keysThat gives this gateway's keys. If they are not enough, it first asks the other gateways for theirs.
func (a *Archive) keysThat(ctx context.Context, enough func(*keyring.Keys) bool) *keyring.Keys {
	if !enough(a.Keys()) && a.FetchKeys != nil {
		a.FetchKeys(ctx, enough)
	}
	return a.Keys()
}

// awaitKey returns once there is a key for new data that nobody has distrusted.
func (a *Archive) awaitKey(ctx context.Context) error {
	if a.AwaitDistrust != nil {
		if err := a.AwaitDistrust(ctx); err != nil {
			return err
		}
	}
	return a.keysThat(ctx, func(k *keyring.Keys) bool { return k.Refusal() == nil }).Refusal()
}

var errDistrusted = fmt.Errorf("%w: the key that this write began with has been distrusted; send it again", stripe.ErrNoKey)

// distrusted is true of a write that has been under way since before a distrust. A body may take days.
func (a *Archive) distrusted(l stripe.Label) bool {
	return isEncrypted(l) && a.Keys().Distrusts(l.MACKey)
}

// Finder finds any key of the cluster, trusted or not.
func (a *Archive) Finder(ctx context.Context) stripe.KeyFinder {
	return func(id stripe.KeyID) (stripe.Key, error) {
		return a.keysThat(ctx, func(k *keyring.Keys) bool { return k.Has(id) }).Find(id)
	}
}

// toDecrypt gives the key without which an extent cannot be read, if there is one.
func (a *Archive) toDecrypt(ctx context.Context, e stripe.Extent) (stripe.Key, error) {
	if e.Framing != stripe.Encrypted {
		return stripe.Key{}, nil
	}
	return a.Finder(ctx)(e.Key)
}

// readPlain is readSpan, and then decrypts the blocks. The caches keep ciphertext. Blocks that bypass them are verified by that very pass.
func (a *Archive) readPlain(ctx context.Context, s span) (framed, memory []byte, err error) {
	key, err := a.toDecrypt(ctx, s.Extent)
	if err != nil {
		return nil, nil, err
	}
	if s.Framing == stripe.Encrypted && a.cache == nil && a.authenticates(s.Extent) {
		return a.readDecrypting(ctx, s, key)
	}
	if framed, memory, err = a.readSpan(ctx, s); err == nil && key.Decrypt(s.Extent, s.blocks().first, framed) != nil {
		err = unreadable(s.Stripe, stripe.ErrTag)
	}
	return framed, memory, err
}

func (a *Archive) readDecrypting(ctx context.Context, s span, key stripe.Key) (framed, memory []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, a.stripeLimit())
	defer cancel()
	v, err := a.volumeOf(ctx, s.Extent)
	if err != nil {
		return nil, nil, err
	}
	b := s.blocks()
	got, err := a.pastJunk(v, b.Stripe, func(d gather.Distrust) (decoded, error) {
		got, err := a.decodeBlocks(ctx, v, b, d)
		if err == nil {
			err = key.Decrypt(b.Extent, b.first, got.data)
		}
		return got, err
	})
	if err != nil {
		return nil, nil, unreadable(s.Stripe, err)
	}
	return got.data, got.memory, nil
}

// feed gives the object's bytes in some checked blocks to a hash.
func (a *Archive) feed(ctx context.Context, to stripe.Verifier, b blocks, framed []byte) error {
	key, err := a.toDecrypt(ctx, b.Extent)
	if err != nil {
		return err
	}
	return key.Feed(to, b.Extent, b.first, framed)
}

// stamp adds what the archive says in every label of an object. A label that asks for MACs alone is left so: see catalog.PartsEncrypted.
func (a *Archive) stamp(label stripe.Label) (stripe.Label, error) {
	keys := a.Keys()
	label.Cluster, label.Framing, label.MACKey = a.Map.Snapshot().Cluster(), cmp.Or(label.Framing, keys.Framing()), keys.Writing()
	return label, keys.Refusal()
}

func isEncrypted(l stripe.Label) bool { return l.Framing == stripe.Encrypted }

func allEncrypted(runs []stripe.Label) bool {
	return !slices.ContainsFunc(runs, func(l stripe.Label) bool { return !isEncrypted(l) })
}

// seal writes the labels and trailers of a stripe's runs, and encrypts those that are to be. It does that in place, since a
// stripe may have 64 MiB. Even with an error it gives the extents of the runs that it has sealed.
func (a *Archive) seal(in stripe.Ref, partSize int, data []byte, runs []stripe.Label) (extents []stripe.Extent, err error) {
	offset := 0
	for _, label := range runs {
		var key stripe.Key
		if label.Framing != stripe.Checksummed {
			if key, err = a.Keys().Find(label.MACKey); err != nil {
				return extents, err
			}
		}
		e := label.Extent(in, partSize, key.SealRun(in.ID, data, offset, label))
		extents, offset = append(extents, e), e.End()
	}
	return extents, nil
}

// unseal makes the data of a failed attempt fit for the next.
func (a *Archive) unseal(data []byte, extents []stripe.Extent) error {
	for _, e := range extents {
		key, _ := a.Keys().Find(e.Key) // a ring only grows
		if err := key.Decrypt(e, 0, data[e.Offset:e.End()]); err != nil {
			return fmt.Errorf("%w: %v", errSpoiled, err)
		}
	}
	return nil
}
