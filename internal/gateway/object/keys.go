package object

import (
	"cmp"
	"context"
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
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

// feed gives the object's bytes in some checked blocks to a hash.
func (a *Archive) feed(ctx context.Context, to stripe.Verifier, b blocks, framed []byte) error {
	key, err := a.toDecrypt(ctx, b.Extent)
	if err != nil {
		return err
	}
	return key.Plain(b.Extent, b.first, framed, 0).Feed(to)
}

// stamp adds what the archive says in every label of an object. A label that asks for MACs alone is left so: see catalog.PartsEncrypted.
func (a *Archive) stamp(label stripe.Label) (stripe.Label, error) {
	keys := a.Keys()
	label.Cluster, label.Framing, label.MACKey = a.Map.Snapshot().Cluster(), cmp.Or(label.Framing, keys.Framing()), keys.Writing()
	return label, keys.Refusal()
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
		if err := key.UnsealRun(e, data); err != nil {
			return fmt.Errorf("%w: %v", errSpoiled, err)
		}
	}
	return nil
}
