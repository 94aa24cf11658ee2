package catalog

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"
)

// Digests stand for what can be amended in a version. An imported one records those of what the import gave it, so that a later run
// can tell a change at the source from a client's change here. They are zero in one that 0.3.0 has imported or rewritten.
type Digests struct {
	Tags      uint32 `cbor:"1,keyasint"`
	Retention uint32 `cbor:"2,keyasint"`
	Hold      uint32 `cbor:"3,keyasint"`
}

// DigestsOf gives none that is zero.
func DigestsOf(tags Tags, l Lock) Digests {
	digest := func(isSet bool, value any) uint32 {
		if !isSet {
			return 1 // which takes one byte
		}
		return uint32(xxh3.HashString(encode(value))) | 2
	}
	return Digests{digest(len(tags) > 0, tags), digest(l.Mode != "", l.Retention), digest(l.Hold == HoldOn, HoldOn)}
}

// Retagged says that a client may have changed the tags of an imported version.
func (o *Object) Retagged() bool {
	return DigestsOf(o.Tags, Lock{}).Tags != cmp.Or(o.AsImported.Tags, DigestsOf(nil, Lock{}).Tags)
}

type importStepKey struct{}

// AsImport makes the amendments under ctx an import's. One gives ErrPrecondition unless its version has the step's Mark, and what it
// changes is still as an import has left it.
func AsImport(ctx context.Context, step Import) context.Context {
	return context.WithValue(ctx, importStepKey{}, step)
}

// asImport gives an amendment's edit with those checks, if it is an import's.
func asImport(ctx context.Context, edit func(bucketRecord, *Object) error) func(bucketRecord, *Object) error {
	step, _ := ctx.Value(importStepKey{}).(Import)
	if step == (Import{}) {
		return edit
	}
	return func(b bucketRecord, o *Object) error {
		was := DigestsOf(o.Tags, o.Lock)
		if o.Headers.Imported.Mark != step.Mark {
			return ErrPrecondition
		} else if err := edit(b, o); err != nil {
			return err
		}
		is, undoes := DigestsOf(o.Tags, o.Lock), false
		follow := func(given *uint32, was, is uint32) {
			if was != is {
				undoes, *given = undoes || *given != was, is
			}
		}
		follow(&o.AsImported.Tags, was.Tags, is.Tags)
		follow(&o.AsImported.Retention, was.Retention, is.Retention)
		follow(&o.AsImported.Hold, was.Hold, is.Hold)
		if undoes && !step.Overrides {
			return ErrPrecondition
		}
		return nil
	}
}
