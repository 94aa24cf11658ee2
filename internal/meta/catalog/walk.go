package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Name is an object's bucket and key.
type Name struct {
	_           struct{} `cbor:",toarray"`
	Bucket, Key string
}

func (n Name) String() string { return n.Bucket + "/" + n.Key }

// Stored is where one version of an object has its bytes.
type Stored struct {
	Name
	Revision int64 // as in Object; zero if there is no such object
	Extents  []stripe.Extent
	Writes   []Write // the same extents by part, and the trace
	Corrupt  bool    // its record cannot be read, so nobody knows
}

// Place is how far a walk has come. The zero value is the start.
type Place struct {
	_     struct{} `cbor:",toarray"`
	Group stripe.Group
	After []byte
}

// Walk is a pass over objects, one group after another.
type Walk struct {
	Bucket, Prefix string // empty for all
	// Local reads only this site's members, so the walk crosses no link but may be a little behind.
	Local bool
	Place
}

// Next gives the walk's next objects, until they have about so many extents, and moves its Place past them.
// At the end it reports done, and is back at the start. After an error the Place is as it was.
func (c *Catalog) Next(ctx context.Context, w *Walk, extents int) (objects []Stored, done bool, err error) {
	for at := w.Place; int(at.Group) < len(c.groups); at = (Place{Group: at.Group + 1}) {
		g, keys := c.groups[at.Group], under(objectSpace)
		if w.Bucket != "" {
			keys = under(objectKey(w.Bucket, w.Prefix))
		}
		keys.from = max(keys.from, after(string(at.After)))
		var since int64
		if w.Local {
			since = 1
		}
		scan := newScanner(g, keys, extents, since)
		for {
			kv, err := scan.next(ctx)
			if err != nil {
				return nil, false, err
			} else if kv == nil {
				break
			}
			o, err := g.stored(ctx, scan.revision(), nameOf(kv.Key), kv)
			if err != nil {
				return nil, false, err
			}
			objects, extents = append(objects, o), extents-max(1, len(o.Extents))
			if extents <= 0 {
				w.Place = Place{Group: at.Group, After: kv.Key}
				return objects, false, nil
			}
		}
	}
	w.Place = Place{}
	return objects, true, nil
}

// Page gives up to n of a group's objects after a place, from this site's member, and the place after them. That is
// nil at the start and at the end. Records that cannot be read are left out.
func (c *Catalog) Page(ctx context.Context, group stripe.Group, place []byte, n int) (entries []Entry, next []byte, err error) {
	g, keys := c.groups[group], under(objectSpace)
	keys.from = max(keys.from, after(string(place)))
	scan := newScanner(g, keys, n, 1)
	for range n {
		kv, err := scan.next(ctx)
		if kv == nil {
			return entries, nil, err
		}
		e, err := g.objectEntry(ctx, scan.revision(), nameOf(kv.Key), kv)
		next = kv.Key
		if err == nil {
			entries = append(entries, *e)
		} else if !errors.Is(err, ErrCorrupt) {
			return nil, nil, err
		}
	}
	return entries, next, nil
}

// nameOf undoes objectKey. A malformed key is given as it is, in no bucket.
func nameOf(key []byte) Name {
	size, n := binary.Uvarint(key[len(objectSpace):])
	if rest := key[len(objectSpace)+max(n, 0):]; n > 0 && size <= uint64(len(rest)) {
		return Name{Bucket: string(rest[:size]), Key: string(rest[size:])}
	}
	return Name{Key: string(key)}
}

// Current gives the version that each object has now, in one linearizable read for many.
func (c *Catalog) Current(ctx context.Context, names []Name) (map[Name]Stored, error) {
	byGroup := make(map[*group][]Name)
	for _, n := range names {
		g := c.groupOf(n.Bucket, n.Key)
		byGroup[g] = append(byGroup[g], n)
	}
	current := make(map[Name]Stored, len(names))
	for g, names := range byGroup {
		err := g.eachRecord(ctx, names, func(n Name, kv *keyValue, revision int64) (err error) {
			current[n], err = g.stored(ctx, revision, n, kv)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return current, nil
}

// eachRecord visits each name's record, or nil, as it is now.
func (g *group) eachRecord(ctx context.Context, names []Name, visit func(_ Name, _ *keyValue, revision int64) error) error {
	keys := make([]string, len(names))
	for i, n := range names {
		keys[i] = objectKey(n.Bucket, n.Key)
	}
	return g.eachLatest(ctx, keys, func(i int, kv *keyValue, revision int64) error { return visit(names[i], kv, revision) })
}

// eachLatest does the same for any keys. Only the first read needs a quorum.
func (g *group) eachLatest(ctx context.Context, keys []string, visit func(index int, _ *keyValue, revision int64) error) (err error) {
	var seen snapshot
	done := 0
	for some := range slices.Chunk(keys, maxOps-maxGuards) {
		var spans []span
		for _, key := range some {
			spans = append(spans, one(key))
		}
		if seen.revision == 0 {
			seen, err = g.read(ctx, linearizable, spans...)
		} else {
			seen, err = g.readSince(ctx, seen.revision, spans...)
		}
		for i := 0; i < len(some) && err == nil; i++ {
			err = visit(done+i, seen.first(i), seen.revision)
		}
		if err != nil {
			return err
		}
		done += len(some)
	}
	return nil
}

func (g *group) stored(ctx context.Context, revision int64, n Name, kv *keyValue) (Stored, error) {
	s := Stored{Name: n, Revision: kv.GetModRevision()}
	e, err := g.objectEntry(ctx, revision, n, kv)
	if e != nil {
		s.Writes = e.Writes()
		e.Object.Trace = nil // no read needs it
		s.Extents = e.Extents()
		s.Corrupt = checkSize(e.Object.Size, s.Extents) != nil
	}
	if errors.Is(err, ErrCorrupt) {
		s.Corrupt, err = true, nil
	}
	return s, err
}
