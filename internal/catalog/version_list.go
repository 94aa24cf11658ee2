package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// ListVersions is List for all versions and delete markers, by key and then newest first.
func (c *Catalog) ListVersions(ctx context.Context, bucket string, q Query) (*Page[*Object], error) {
	start, newest, err := c.resume(ctx, bucket, q)
	if err != nil {
		return nil, err
	}
	seekPast := q.Delimiter
	if !utf8.ValidString(seekPast) || strings.Contains(seekPast, "\x00") { // the ledger could find it in a rank
		seekPast = ""
	}
	page, err := list(ctx, c, bucket, q, versionSpace+name(bucket, ""), start, seekPast, func(_ bucketRecord, kv *keyValue) row {
		n, rank := versionAt(kv.Key)
		return row{key: n.Key, version: position(rank)}
	}, decodeObject)
	if err != nil {
		return nil, err
	}
	before := q.After
	for _, o := range page.Entries {
		o.VersionID, o.Latest = o.id(), o.Key != before || o.rank == newest && o.Key == q.After
		before = o.Key
	}
	var beyond []*Object
	if n := len(page.Entries); page.Truncated && n > 0 {
		beyond, err = c.olderOfSameSecond(ctx, bucket, page.Entries[n-1])
	}
	dateInOrder(slices.Concat(page.Entries, beyond))
	return page, err
}

// dateInOrder sets Listed. Clients such as rclone order a key's versions by their dates, and writes that raced are in order only by their seconds.
func dateInOrder(versions []*Object) {
	var older *Object
	for _, o := range slices.Backward(versions) {
		o.Listed = o.Date()
		if older != nil && older.Key == o.Key && older.Listed.Unix() == o.Listed.Unix() && !older.Listed.Before(o.Listed) {
			step := time.Millisecond
			if older.Listed.Add(step).Unix() != o.Listed.Unix() { // a version must keep the second that a HEAD gives
				step = time.Microsecond
			}
			o.Listed = older.Listed.Add(step)
		}
		older = o
	}
}

// olderOfSameSecond gives the versions on which o's Listed depends, so that it is the same wherever a page ends.
func (c *Catalog) olderOfSameSecond(ctx context.Context, bucket string, o *Object) (older []*Object, _ error) {
	keys := versionsOf(bucket, o.Key)
	g := c.groupOf(bucket, o.Key).uncounted()
	for last := o; last.rank > firstRank && len(older) < maxPage; {
		keys.from, keys.limit = after(last.recordKey(bucket)), 1+len(older)
		seen, err := g.readSince(ctx, o.Revision, keys)
		if err != nil || seen.first(0) == nil {
			return older, err
		}
		for _, kv := range seen.all(0) {
			if last, _ = decodeObject(o.Key, kv); last == nil || last.Date().Unix() != o.Date().Unix() {
				return older, nil
			}
			older = append(older, last)
		}
	}
	return older, nil
}

// resume gives the key at which a listing of versions goes on. If that is among those of q.After, it also gives the
// rank of the newest of them.
func (c *Catalog) resume(ctx context.Context, bucket string, q Query) (start string, newest int64, _ error) {
	all, g := versionsOf(bucket, q.After), c.groupOf(bucket, q.After)
	if q.AfterVersion == "" || !strings.HasPrefix(q.After, q.Prefix) { // the caller may have no right to know whether that key exists
		return all.to, 0, nil
	}
	if rank, ok := parsePosition(q.AfterVersion); ok {
		start = after(versionKey(bucket, q.After, rank))
	} else if o, err := c.LookupVersion(ctx, bucket, q.After, q.AfterVersion); err == nil {
		start = after(versionKey(bucket, q.After, max(o.rank, firstRank)))
	} else if deleted := new(MarkerError); errors.As(err, &deleted) {
		start = after(deleted.Marker.recordKey(bucket))
	} else if !errors.Is(err, ErrNoSuchVersion) {
		return "", 0, err
	}
	latest, err := g.read(ctx, linearizable, one(stampKey))
	if err != nil {
		return "", 0, err
	}
	h, err := g.readHead(ctx, latest.revision, bucket, q.After)
	switch {
	case err != nil || start != "":
		return start, h.rank(), err
	case cmp.Or(h.newest, h.current) == nil:
		return all.to, 0, nil
	}
	return "", 0, ErrLostPlace // any guess would repeat some versions or leave some out
}

// readVersions is a scanner's read of keys under v. In the same call it reads the objects that are only under o, and
// gives each the key that it would move to. So none is missed or seen twice, whenever it moves.
func (s *scanner) readVersions(ctx context.Context, group int, keys span) (all []found, stop string, _ error) {
	from, _, _ := strings.Cut(keys.from[len(versionSpace):], "\x00")
	objects := span{from: objectSpace + from, to: beyond(objectSpace), limit: keys.limit}
	if to, within := strings.CutPrefix(keys.to, versionSpace); within {
		objects.to = objectSpace + to
	}
	seen, err := s.ask(ctx, group, keys, objects)
	if err != nil {
		return nil, "", err
	}
	all, stop = s.entries(seen, keys)
	var last span
	for _, kv := range seen.all(1) {
		kv.Key = appendRank([]byte(versionSpace+string(kv.Key[len(objectSpace):])+"\x00"), firstRank)
		last = s.entry(kv)
		if identityOf(kv.Value).Rank == 0 {
			all = append(all, found{kv, last})
		}
	}
	if seen.more(1) {
		stop = min(stop, last.to)
	}
	return all, stop, nil
}
