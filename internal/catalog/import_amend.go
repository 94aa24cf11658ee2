package catalog

import (
	"cmp"
	"context"
	"errors"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Digests stand for what can be amended in a version. An imported one records those that it last shared with its source, so that a
// later run can tell a change at the source from a client's change here.
// They are zero in one that 0.3.0 has imported or rewritten.
type Digests struct {
	Tags      uint32 `cbor:"1,keyasint"`
	Retention uint32 `cbor:"2,keyasint"`
	Hold      uint32 `cbor:"3,keyasint"`
}

// byClient is added to a recorded digest once a client has changed that property. The record then differs from the version's own
// digest even if the client changes the property back.
const byClient = 4

// Shared is the record without its notes of clients' changes.
func (d Digests) Shared() Digests {
	return Digests{d.Tags &^ byClient, d.Retention &^ byClient, d.Hold &^ byClient}
}

// DigestsOf gives none that is zero.
func DigestsOf(tags Tags, l Lock) Digests {
	digest := func(isSet bool, value any) uint32 {
		if !isSet {
			return 1 // which takes one byte
		}
		return uint32(xxh3.HashString(encode(value)))&^byClient | 2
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

// asImport gives an amendment's edit with those checks, if it is an import's. A client's edit of an imported version is noted.
func asImport(ctx context.Context, edit func(bucketRecord, *Object) error) func(bucketRecord, *Object) error {
	step, _ := ctx.Value(importStepKey{}).(Import)
	imports := step != (Import{})
	return func(b bucketRecord, o *Object) error {
		if !imports && o.AsImported == (Digests{}) {
			return edit(b, o)
		}
		was := DigestsOf(o.Tags, o.Lock)
		if imports && o.Headers.Imported.Mark != step.Mark {
			return ErrPrecondition
		} else if err := edit(b, o); err != nil {
			return err
		}
		is, undoes := DigestsOf(o.Tags, o.Lock), false
		follow := func(given *uint32, was, is uint32) {
			if was != is && imports {
				undoes, *given = undoes || *given != was, is
			} else if was != is {
				*given |= byClient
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

// NoteShared records the properties that an imported version, as it was read, has in common with its source. The version itself stays
// as it is now, so a client's change since the read counts as one.
func (c *Catalog) NoteShared(ctx context.Context, bucket string, read *Object, source Digests) error {
	here := DigestsOf(read.Tags, read.Lock)
	shared := func(d Digests) Digests {
		follow := func(given, here, source uint32) uint32 {
			if here == source {
				return here
			}
			return given
		}
		return Digests{follow(d.Tags, here.Tags, source.Tags), follow(d.Retention, here.Retention, source.Retention), follow(d.Hold, here.Hold, source.Hold)}
	}
	if read.AsImported == (Digests{}) || shared(read.AsImported) == read.AsImported {
		return nil
	}
	err := c.apply(ctx, c.amendment(bucket, read, nil, func(now *Object, _ snapshot) ([]clientv3.Op, error) {
		now.AsImported = shared(now.AsImported)
		return nil, nil
	}))
	if errors.Is(err, ErrPrecondition) { // it is gone, or the next run finds it in its new place
		return nil
	}
	return err
}
