package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// From its first change in a bucket with versioning, a key has all its versions under v, the current one too. Its record
// under o is then only a copy of the newest, and is absent if that is a delete marker. So plain reads and listings meet
// no other version. And a record moves once at most, from o to v, so whoever looks in that order cannot miss it.

// NullVersion is the id of a version that was written while versioning was not enabled. A key has one at most.
const NullVersion = "null"

// A key's versions are ordered by rank. A record that is only under o has none, and takes firstRank when it moves.
const firstRank = 1

// ValidVersionID says whether any version could have this id.
func ValidVersionID(id string) bool { return id == NullVersion || validUploadID(id) }

func checkVersionID(id string) error {
	if id != "" && !ValidVersionID(id) {
		return fmt.Errorf("%w: %q is not a version id", ErrInvalid, id)
	}
	return nil
}

func (o *Object) id() string { return cmp.Or(o.VersionID, NullVersion) }

// recordKey is where the object's own record is, which may have a copy.
func (o *Object) recordKey(bucket string) string {
	if o.rank == 0 {
		return objectKey(bucket, o.Key)
	}
	return versionKey(bucket, o.Key, o.rank)
}

// A position stands in for the id of a version that may be gone, or whose record cannot be read.
const positionPrefix = "at-"

func position(rank int64) string { return positionPrefix + strconv.FormatInt(rank, 10) }

func parsePosition(s string) (rank int64, ok bool) {
	digits, found := strings.CutPrefix(s, positionPrefix)
	n, err := strconv.ParseUint(digits, 10, rankLen*rankDigitBits)
	return int64(n), found && err == nil
}

// MarkerError says that the version which was asked for is a delete marker. It counts as ErrNoSuchKey.
type MarkerError struct{ Marker *Object }

func (e *MarkerError) Error() string { return ErrNoSuchKey.Error() + ": it has a delete marker" }
func (e *MarkerError) Unwrap() error { return ErrNoSuchKey }

// LookupVersion is Lookup for the version with an id, or the current one if that is empty. If the key has no version
// with that id, the error is ErrNoSuchVersion.
func (c *Catalog) LookupVersion(ctx context.Context, bucket, key, id string) (*Object, error) {
	o, _, err := c.lookupVersion(ctx, Name{bucket, key, id})
	return o, err
}

func (c *Catalog) lookupVersion(ctx context.Context, n Name) (_ *Object, b bucketRecord, _ error) {
	bucket, key := n.Bucket, n.Key
	if err := checkVersionID(n.Version); err != nil {
		return nil, b, err
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	seen, b, err := c.readInBucket(ctx, linearizable, bucket, key, one(objectKey(bucket, key)))
	if err != nil {
		return nil, b, err
	}
	o, _, err := c.groupOf(bucket, key).resolveName(ctx, n, b, seen)
	if err != nil {
		return nil, b, err
	}
	return b.shown(o), b, nil
}

// resolveName finds the version with a name, and the row that it was read from. The first span of seen is the key's record under o.
func (g *group) resolveName(ctx context.Context, n Name, b bucketRecord, seen snapshot) (_ *Object, record *keyValue, err error) {
	record, absent := seen.first(0), ErrNoSuchKey
	if n.Version != "" {
		absent = ErrNoSuchVersion
		record, err = g.findVersion(ctx, seen.revision, n, record)
	} else if record == nil && b.Versioning != Unversioned {
		var h head
		h, err = g.readHead(ctx, seen.revision, n.Bucket, n.Key)
		record = cmp.Or(h.current, h.newest)
	}
	if err != nil {
		return nil, nil, err
	}
	o, err := decodeObject(n.Key, record)
	switch {
	case o == nil:
		return nil, nil, cmp.Or(err, absent)
	case o.DeleteMarker:
		return nil, nil, &MarkerError{o}
	}
	return o, record, nil
}

// shown completes a version's record, for a client, with what its bucket says.
func (b bucketRecord) shown(o *Object) *Object {
	if b.Versioning != Unversioned {
		o.VersionID = o.id()
	}
	o.Lock, o.rules = b.lockOf(o), b.rulesOfVersions()
	return o
}

// head is a key's record under o and its two newest under v, as of one revision. Any may be nil.
type head struct {
	current, newest, second *keyValue
	revision                int64
}

// rank is the newest's, or zero.
func (h head) rank() int64 {
	_, rank := versionAt(h.newest.GetKey())
	return rank
}

// uncounted stops a read at its limit. The ledger would otherwise go on through a thousand versions, to count them.
func (g *group) uncounted() *group { return g.through(g.ledger.Folding(0, "")) }

func (g *group) readHead(ctx context.Context, since int64, bucket, key string) (head, error) {
	versions := versionsOf(bucket, key)
	versions.limit = 2
	seen, err := g.uncounted().readSince(ctx, since, one(objectKey(bucket, key)), versions)
	if err != nil {
		return head{}, err
	}
	h := head{current: seen.first(0), newest: seen.first(1), revision: seen.revision}
	if all := seen.all(1); len(all) > 1 {
		h.second = all[1]
	}
	return h, nil
}

func (g *group) findVersion(ctx context.Context, since int64, n Name, current *keyValue) (*keyValue, error) {
	records := []*keyValue{current}
	_, err := g.findVersions(ctx, since, []Name{n}, records)
	return records[0], err
}

// findVersions is given the record that each name's key had under o at the revision since. It puts that of the named
// version in its place, or nil, and gives the revision of its last read.
func (g *group) findVersions(ctx context.Context, since int64, names []Name, records []*keyValue) (int64, error) {
	var wanted []int
	for i, n := range names {
		if n.Version != "" && (records[i] == nil || cmp.Or(identityOf(records[i].Value).Version, NullVersion) != n.Version) {
			wanted = append(wanted, i)
		}
	}
	tried := make(map[int]string)
	for round := 0; len(wanted) > 0; round++ { // a null version may be replaced between the two reads
		if round == settleRounds {
			return 0, fmt.Errorf("%w: others kept replacing %v while it was being read", ErrUnavailable, names[wanted[0]])
		}
		var keys []string
		for _, i := range wanted {
			keys = append(keys, indexKey(names[i].Bucket, names[i].Key, names[i].Version))
		}
		indexed, err := g.readKeys(ctx, &since, keys)
		if err != nil {
			return 0, err
		}
		var ranked []int
		keys = nil
		for j, i := range wanted {
			records[i] = nil
			if key, err := names[i].versionKey(indexed[j]); err != nil {
				records[i] = &keyValue{ModRevision: indexed[j].ModRevision} // which cannot be read either
			} else if key != "" && key != tried[i] {
				ranked, keys, tried[i] = append(ranked, i), append(keys, key), key
			}
		}
		found, err := g.readKeys(ctx, &since, keys)
		if err != nil {
			return 0, err
		}
		wanted = nil
		for j, i := range ranked {
			if found[j] != nil && cmp.Or(identityOf(found[j].Value).Version, names[i].Version) == names[i].Version {
				records[i] = found[j]
			} else {
				wanted = append(wanted, i)
			}
		}
	}
	return since, nil
}

// versionKey is given the name's row in the index. It is empty if there is no such version.
func (n Name) versionKey(indexed *keyValue) (string, error) {
	if rank, ok := parsePosition(n.Version); ok {
		return versionKey(n.Bucket, n.Key, rank), nil
	} else if indexed == nil {
		return "", nil
	}
	rank, err := decode[int64](indexed.Value)
	return versionKey(n.Bucket, n.Key, rank), err
}

// readKeys gives each key's row, or nil, as of a revision or later. It moves that on to the revision of its last read.
func (g *group) readKeys(ctx context.Context, since *int64, keys []string) (rows []*keyValue, _ error) {
	for some := range slices.Chunk(keys, maxOps-maxGuards) {
		spans := make([]span, len(some))
		for i, key := range some {
			spans[i] = one(key)
		}
		seen, err := g.readSince(ctx, *since, spans...)
		if err != nil {
			return nil, err
		}
		for i := range some {
			rows = append(rows, seen.first(i))
		}
		*since = seen.revision
	}
	return rows, nil
}
