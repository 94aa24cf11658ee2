package catalog

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"unicode/utf8"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// An object that was set aside may list the stripes of a live one, so it needs references of its own. When 0.2.0 loaded a backup it
// gave both the same, and whichever came last kept them. Deleting that one would erase the other.
//
// Prune gives each group's objects their own, once. Until then, a change to either object does that for the pair first.

// separatedKey says that Prune has done so. A group with nothing set aside needs none.
const separatedKey = groupSpace + "separated"

// asideName takes apart a key that SetAside has made.
var asideName = regexp.MustCompile(`(?s)^([^/]+)/(.*)\.\d{8}T\d{6}Z\.[^.]+$`)

// MayBeFrom020 has each change of a live key look for a copy that was set aside, until its group is seen to need no separating.
// That usually costs one local read in all.
func (c *Catalog) MayBeFrom020() *Catalog {
	for _, g := range c.groups {
		g.memory.unseparated.Store(true)
	}
	return c
}

func (g *group) needsSeparating(ctx context.Context) (bool, error) {
	current, old := under(objectKey(AsideBucket, "")), under(versionSpace+name(AsideBucket, ""))
	current.limit, old.limit = 1, 1
	seen, err := g.uncounted().read(ctx, local, one(separatedKey), current, old)
	if err != nil {
		return false, err
	}
	needs := seen.first(0) == nil && (seen.first(1) != nil || seen.first(2) != nil)
	if !needs {
		g.memory.unseparated.Store(false)
	}
	return needs, nil
}

// separateAll does it for a whole group.
func (g *group) separateAll(ctx context.Context) error {
	if needs, err := g.needsSeparating(ctx); !needs {
		return err
	}
	if err := g.eachEntry(ctx, 0, Name{Bucket: AsideBucket}, true, g.separate); err != nil {
		return err
	}
	return g.writeAll(ctx, []clientv3.Op{clientv3.OpPut(separatedKey, "")})
}

// separateKey does it for one key of AsideBucket, or for the copies of a live key that are there.
func (g *group) separateKey(ctx context.Context, n Name) error {
	live := n.Bucket != AsideBucket
	if n.Key == "" || live && !g.memory.unseparated.Load() {
		return nil
	} else if needs, err := g.needsSeparating(ctx); !needs {
		return err
	} else if live {
		n = Name{Bucket: AsideBucket, Key: oldName(n.Bucket, n.Key) + "."}
	}
	return g.eachEntry(ctx, 0, n, live, g.separate)
}

// oldName is how the key of an object that is set aside begins.
func oldName(bucket, key string) string {
	old := []rune(bucket + "/" + key)
	for len(string(old)) > maxOldName {
		old = old[:len(old)-1]
	}
	return string(old)
}

// separate sees to it that an object which was set aside and the live one each have a reference for every write.
func (g *group) separate(ctx context.Context, aside Entry) error {
	if aside.Object == nil {
		return nil
	}
	plain, own := references(aside.Rows()), references(aside.LoadedRows(g.id))
	var ops []clientv3.Op
	taken := make(map[string]*keyValue) // the plain references that name it
	for start := 0; start < len(plain); start += mostNested {
		var spans []span
		for _, row := range plain[start:min(start+mostNested, len(plain))] {
			spans = append(spans, under(string(row.Key)))
		}
		seen, err := g.readSince(ctx, aside.Object.Revision, spans...)
		if err != nil {
			return err
		}
		for i, s := range spans {
			refs := seen.all(i)
			at := slices.IndexFunc(refs, aside.isNamedBy)
			if at < 0 {
				ops = append(ops, puts(own[start+i:][:1])...)
			} else if string(refs[at].Key) == s.from {
				taken[s.from] = refs[at]
			}
		}
	}
	giveBack := func(_ context.Context, live Entry) error {
		owners := live.referenceValues()
		for i, row := range plain {
			key := string(row.Key)
			if owner, lists := owners[key]; lists && taken[key] != nil {
				// Both are written in one step, so a burial that has seen neither does not apply.
				swap := append(puts(own[i:i+1]), clientv3.OpPut(key, owner))
				ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{unchanged(key, taken[key])}, swap, nil))
				delete(taken, key)
			}
		}
		return nil
	}
	if len(taken) > 0 {
		if err := g.eachOriginal(ctx, aside.Object, giveBack); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(ops, mostNested) {
		if _, err := g.write(ctx, txn{then: some}); err != nil {
			return err
		}
	}
	return nil
}

func references(rows []*keyValue) []*keyValue {
	return slices.DeleteFunc(rows, func(row *keyValue) bool { return row.Key[0] != refSpace[0] })
}

// isNamedBy says that a reference leads to this object.
func (e Entry) isNamedBy(ref *keyValue) bool {
	owner, err := decode[reference](ref.Value)
	return err == nil && owner.Bucket == e.Bucket && owner.Key == e.Key() && slices.Contains(owner.versions(), e.Object.id())
}

// referenceValues gives what a reference to the entry would say, for each key that one of its extents could have.
func (e Entry) referenceValues() map[string]string {
	values, byBlob := make(map[string]string), make(map[stripe.Blob]string)
	for _, row := range references(e.Rows()) {
		values[string(row.Key)], byBlob[blobOf(row.Key)] = string(row.Value), string(row.Value)
	}
	for _, x := range e.Extents() {
		if values[refKey(x)] == "" {
			values[refKey(x)] = byBlob[x.Stripe.Blob()]
		}
	}
	return values
}

// eachOriginal visits what is now under the name that an object had before it was set aside. That name may have been cut short.
func (g *group) eachOriginal(ctx context.Context, aside *Object, visit func(context.Context, Entry) error) error {
	parts := asideName.FindStringSubmatch(aside.Key)
	if parts == nil {
		return nil
	}
	n := Name{Bucket: parts[1], Key: parts[2]}
	return g.eachEntry(ctx, aside.Revision, n, len(n.String()) > maxOldName-utf8.UTFMax, visit)
}

// eachEntry visits the uploads and the versions of one key, or of all with that prefix. Uploads come first, so that one which is
// completed meanwhile is not missed. Records that cannot be read are left out. since is as for newScanner.
func (g *group) eachEntry(ctx context.Context, since int64, n Name, isPrefix bool, visit func(context.Context, Entry) error) error {
	for _, space := range []string{uploadSpace, versionSpace} {
		keys := under(space + name(n.Bucket, n.Key))
		if !isPrefix {
			keys.to = keys.from + "\x01"
		}
		for scan := newScanner(g, keys, maxBatch, since); ; {
			kv, err := scan.next(ctx)
			if err != nil {
				return err
			} else if kv == nil {
				break
			}
			e := &Entry{Bucket: n.Bucket}
			if space != uploadSpace {
				e, err = g.objectEntry(ctx, scan.revision(), nameIn(kv), kv)
			} else if e.Upload, _, err = decodeUpload(kv); err == nil {
				err = g.addParts(ctx, scan.revision(), e)
			}
			if err == nil {
				err = visit(ctx, *e)
			}
			if err != nil && !errors.Is(err, ErrCorrupt) {
				return err
			}
		}
	}
	return nil
}
