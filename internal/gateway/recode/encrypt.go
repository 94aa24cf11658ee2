package recode

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Every copy is sealed anew. So to encrypt old data is only to recode more: whatever is exposed, while an operator asks for that.

// Encryption is what a Recoder needs for that.
type Encryption struct {
	Asked func() bool
	// Exposed says that an extent is not encrypted, or only with a key that is distrusted.
	Exposed func(stripe.Extent) bool
	// LabelOf reads the label in front of an extent.
	LabelOf func(context.Context, stripe.Extent) (stripe.Label, error)
}

func (r *Recoder) encrypting() bool { return r.Encryption != nil && r.Encryption.Asked() }

// wanted says whether a write is to be copied.
func (r *Recoder) wanted(extents []stripe.Extent) bool {
	return r.narrow(extents) || r.encrypting() && slices.ContainsFunc(extents, r.Encryption.Exposed)
}

// errPartsFirst leaves a trace to the next pass, like a lost race.
var errPartsFirst = errors.Join(catalog.ErrPrecondition, errors.New("the object's parts are not encrypted yet"))

// label is labelOfCopy for a write that is copied by itself.
func (r *Recoder) label(ctx context.Context, e catalog.Entry, w catalog.Write) (stripe.Label, error) {
	label := labelOfCopy(e, w)
	if w.Part == catalog.TracePart && !catalog.PartsEncrypted(e.Parts) {
		if label.Framing = stripe.Authenticated; !r.narrow(w.Extents) {
			return label, errPartsFirst
		}
	}
	// Only encryption copies a copy. Its label must still lead back to the client's write, by which a trace names its parts.
	if first := w.Extents[0]; r.encrypting() && first.Sharers == 0 {
		had, err := r.Encryption.LabelOf(ctx, first)
		if err != nil {
			return label, err
		} else if had.Origin != nil {
			label.Origin = had.Origin
		}
	}
	return label, nil
}
