package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Name is an object's bucket and key, and perhaps one of its versions.
type Name struct {
	Bucket, Key string
	Version     string // empty for whichever is current
}

const versionQuery = "?versionId="

func (n Name) String() string {
	if n.Version != "" {
		return n.Bucket + "/" + n.Key + versionQuery + n.Version
	}
	return n.Bucket + "/" + n.Key
}

// ParseName takes a key that may end in a version's id, as String gives it.
func ParseName(bucket, key string) Name {
	if i := strings.LastIndex(key, versionQuery); i > 0 && ValidVersionID(key[i+len(versionQuery):]) {
		return Name{bucket, key[:i], key[i+len(versionQuery):]}
	}
	return Name{Bucket: bucket, Key: key}
}

// MarshalCBOR gives an array, which without a version is as 0.1 stored it.
func (n Name) MarshalCBOR() ([]byte, error) {
	if n.Version != "" {
		return cbor.Marshal([]string{n.Bucket, n.Key, n.Version})
	}
	return cbor.Marshal([]string{n.Bucket, n.Key})
}

// UnmarshalCBOR undoes MarshalCBOR.
func (n *Name) UnmarshalCBOR(b []byte) error {
	var fields [3]string
	err := versioned.Unchanged(b, &fields)
	*n = Name{fields[0], fields[1], fields[2]}
	return err
}

// nameIn names the record that a scanner gave.
func nameIn(kv *keyValue) Name {
	if kv.Key[0] == objectSpace[0] {
		return nameOf(kv.Key)
	}
	n, rank := versionAt(kv.Key)
	n.Version = identityOf(kv.Value).Version
	if n.Version == "" && rank > firstRank {
		n.Version = position(rank)
	}
	return n
}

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

// Walk is a pass over objects and their old versions, one group after another.
type Walk struct {
	Bucket, Prefix string // empty for all
	// Local reads only this site's members, so the walk crosses no link but may be a little behind.
	Local       bool
	CurrentOnly bool // leaves out old versions
	Place
}

// Next gives the walk's next objects, until they have about so many extents, and moves its Place past them.
// At the end it reports done, and is back at the start. After an error the Place is as it was.
func (c *Catalog) Next(ctx context.Context, w *Walk, extents int) (objects []Stored, done bool, err error) {
	for at := w.Place; int(at.Group) < len(c.groups); at = (Place{Group: at.Group + 1}) {
		g, space := c.groups[at.Group], versionSpace
		if w.CurrentOnly {
			space = objectSpace
		}
		keys := under(space)
		if w.Bucket != "" {
			keys = under(space + name(w.Bucket, w.Prefix))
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
			o, err := g.stored(ctx, scan.revision(), nameIn(kv), kv)
			if err != nil {
				return nil, false, err
			}
			if len(o.Extents) > 0 || !identityOf(kv.Value).Marker {
				objects = append(objects, o)
			}
			extents -= max(1, len(o.Extents))
			if extents <= 0 {
				w.Place = Place{Group: at.Group, After: kv.Key}
				return objects, false, nil
			}
		}
	}
	w.Place = Place{}
	return objects, true, nil
}

// Page gives up to n of a group's objects, old versions and markers after a place, from this site's member, and the place after them. That is
// nil at the start and at the end. Records that cannot be read are left out.
func (c *Catalog) Page(ctx context.Context, group stripe.Group, place []byte, n int) (entries []Entry, next []byte, err error) {
	g, keys := c.groups[group], under(versionSpace)
	keys.from = max(keys.from, after(string(place)))
	scan := newScanner(g, keys, n, 1)
	for range n {
		kv, err := scan.next(ctx)
		if kv == nil {
			return entries, nil, err
		}
		e, err := g.objectEntry(ctx, scan.revision(), nameIn(kv), kv)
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

// Current gives what each name stands for now, in one linearizable read for many.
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
	var since int64
	records := make([]*keyValue, len(names))
	err := g.eachLatest(ctx, objectKeys(names), func(i int, kv *keyValue, revision int64) error {
		records[i], since = kv, revision
		return nil
	})
	if err == nil {
		since, err = g.findVersions(ctx, since, names, records)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = visit(names[i], records[i], since)
	}
	return err
}

func objectKeys(names []Name) []string {
	keys := make([]string, len(names))
	for i, n := range names {
		keys[i] = objectKey(n.Bucket, n.Key)
	}
	return keys
}

// eachLatest does the same for any keys. Only the first read needs a quorum.
func (g *group) eachLatest(ctx context.Context, keys []string, visit func(index int, _ *keyValue, revision int64) error) error {
	spans := make([]span, len(keys))
	for i, key := range keys {
		spans[i] = one(key)
	}
	return g.eachLatestSpan(ctx, spans, func(i int, rows []*keyValue, revision int64) error {
		if len(rows) == 0 {
			return visit(i, nil, revision)
		}
		return visit(i, rows[0], revision)
	})
}

// eachLatestSpan is eachLatest for short ranges.
func (g *group) eachLatestSpan(ctx context.Context, spans []span, visit func(index int, _ []*keyValue, revision int64) error) (err error) {
	var seen snapshot
	done := 0
	for some := range slices.Chunk(spans, maxOps-maxGuards) {
		if seen.revision == 0 {
			seen, err = g.read(ctx, linearizable, some...)
		} else {
			seen, err = g.readSince(ctx, seen.revision, some...)
		}
		for i := 0; i < len(some) && err == nil; i++ {
			err = visit(done+i, seen.all(i), seen.revision)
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
