package catalog

import (
	"context"
	"errors"
	"reflect"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Write is what one request stored for an object. Its extents are of one blob, and there is at least one.
type Write struct {
	Part    int // as in stripe.Label: a part's number, TracePart, or zero for the whole object
	Extents []stripe.Extent
}

// Size is the number of bytes that were written.
func (w Write) Size() (size int64) {
	for _, e := range w.Extents {
		size += int64(e.Length)
	}
	return size
}

// Writes are those that make up an entry's object, in order, and then its trace.
func (e Entry) Writes() (writes []Write) {
	o := e.Object
	switch {
	case o.paged():
		for _, p := range e.Parts {
			writes = append(writes, Write{p.Number, p.Extents})
		}
	case o.Upload == "":
		writes = append(writes, Write{0, o.Extents})
	default:
		rest := o.Extents
		for _, p := range o.Parts {
			n := 0
			for left := p.Size; left > 0 && n < len(rest); n++ {
				left -= int64(rest[n].Length)
			}
			writes, rest = append(writes, Write{p.Number, rest[:n]}), rest[n:]
		}
	}
	writes = append(writes, Write{TracePart, o.Trace})
	return slices.DeleteFunc(writes, func(w Write) bool { return len(w.Extents) == 0 })
}

// Replace puts a copy in the place of one of the object's writes, or says that it has no such write.
func (e Entry) Replace(old Write, copied []stripe.Extent) bool {
	lists := []*[]stripe.Extent{&e.Object.Extents, &e.Object.Trace}
	for i := range e.Parts {
		if e.Parts[i].Number == old.Part {
			lists = append(lists, &e.Parts[i].Extents)
		}
	}
	for _, list := range lists {
		if at := slices.Index(*list, old.Extents[0]); at >= 0 {
			end := min(at+len(old.Extents), len(*list))
			if slices.Equal((*list)[at:end], old.Extents) {
				*list = slices.Concat((*list)[:at], copied, (*list)[end:])
				return true
			}
		}
	}
	return false
}

// Relocate moves one of o's writes to a copy of its bytes, and releases the old stripes. Nothing that
// a client can see changes, so it works in a write-once bucket. It gives ErrPrecondition if the key no
// longer has that write: stripe ids are never used again, so no other version can. It does so too if the record has
// just moved among the key's versions, or got other tags, and then the next pass finds it. After any error the caller should GiveUp the copy.
func (c *Catalog) Relocate(ctx context.Context, bucket string, o *Object, old Write, copied []stripe.Extent) error {
	if err := checkSize(old.Size(), copied); err != nil {
		return err
	}
	return c.apply(ctx, c.relocation(bucket, o, old, copied))
}

// Follow is Relocate for a copy that a search has found, whose commit was lost. No floor refuses it, since nothing is erased
// during the Hold. It gives false if the record has changed, or something else has the copy's reference.
func (h *Hold) Follow(ctx context.Context, e Entry, old Write, copied []stripe.Extent) (bool, error) {
	ch := h.c.relocation(e.Bucket, e.Object, old, copied)
	if err := errors.Join(checkSize(old.Size(), copied), ch.identify(ctx, h.c)); err != nil {
		return false, err
	}
	seen, err := ch.group.read(ctx, linearizable, ch.reads...)
	if err != nil {
		return false, err
	}
	t, err := ch.decide(ctx, bucketRecord{}, seen)
	if errors.Is(err, ErrPrecondition) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	t.when = append(t.when, h.stands(), unchanged(ch.receipt, nil))
	t.then = slices.Concat(t.then, ch.putReceipt(encode(ch.owner)), h.c.occupy(e.Bucket, copied, t.then))
	t.otherwise = gets(linearizable, []span{one(h.key)})
	r, err := ch.group.write(ctx, t)
	if err != nil {
		return false, err
	} else if !r.Succeeded && snapshotOf(r, linearizable).first(0).GetCreateRevision() != h.began {
		return false, errHoldEnded
	}
	return r.Succeeded, nil
}

func (c *Catalog) relocation(bucket string, o *Object, old Write, copied []stripe.Extent) change {
	inPart := o.paged() && old.Part != TracePart
	var more []span
	if inPart {
		more = []span{one(partKey(o.Upload, old.Part))}
	} else if o.Upload == "" && o.Lock != (Lock{}) {
		more = []span{o.lockedWrite().rows()}
	}
	ch := c.amendment(bucket, o, more, func(now *Object, seen snapshot) ([]clientv3.Op, error) {
		e := Entry{Object: now}
		if inPart && seen.first(0) != nil {
			p, err := decodePart(seen.first(0))
			if err != nil {
				return nil, err
			}
			e.Parts = []Part{p}
		}
		if !slices.Equal(now.Tags, o.Tags) || !e.Replace(old, copied) { // a restore would believe the tags in the copy's label
			return nil, ErrPrecondition
		}
		ops := c.giveUp(c.groupOf(bucket, o.Key), bucket, old.Extents)
		if o.Upload == "" { // its locks go by its write, and the copy's label has only the one that it had when it was read
			longest := now.Lock
			if len(more) > 0 {
				longest = longest.With(longestIn(seen.all(0)))
			}
			ops = append(ops, now.lockedWrite().grow(o.Lock, longest)...)
		}
		for _, p := range e.Parts {
			ops = append(ops, clientv3.OpPut(partKey(o.Upload, p.Number), encodePart(&p)))
		}
		return ops, nil
	})
	ch.extents, ch.owner = copied, reference{Bucket: bucket, Key: o.Key}
	if o.rank != 0 {
		ch.owner.Version = o.VersionID
	}
	if inPart {
		ch.owner.Upload, ch.owner.Part, ch.record = o.Upload, uint16(old.Part), more[0].from
	}
	return ch
}

// Relocates says that o is the same object as an earlier Revision, with some of its writes moved.
func (o *Object) Relocates(earlier *Object) bool {
	return o.Revision != earlier.Revision && o.sameAs(earlier)
}

// sameAs says that no client could tell two objects apart.
func (o *Object) sameAs(other *Object) bool {
	return o.id() == other.id() && o.Modified.Equal(other.Modified) && o.MD5 == other.MD5 && o.Size == other.Size && o.Upload == other.Upload &&
		reflect.DeepEqual(o.Headers, other.Headers) && reflect.DeepEqual(o.Checksum, other.Checksum)
}
