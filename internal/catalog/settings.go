package catalog

import (
	"cmp"
	"context"
	"errors"
)

// Settings are what can be changed about a bucket, and changed back. Each group's copy has them, and is read with
// every key, so they must stay small.
type Settings struct {
	Changed int64 `cbor:"1,keyasint,omitempty"` // in Unix milliseconds. It only grows, so a restore can tell the latest
	// CORS lets pages of other origins use the bucket. A new one has no rules, as in S3. Put some for a web map or for uploads from a
	// browser. See journal/grants.md.
	CORS string `cbor:"2,keyasint,omitempty"` // S3's document
	// Quota keeps one bucket from filling the archive. There is none at first, since only its owner knows the size. Set it where
	// several share a cluster. In three runs, writes went on for 1.2 to 2.9 s after it was reached. See journal/usage.md.
	Quota int64 `cbor:"3,keyasint,omitempty"` // in bytes; zero for none
	// Encryption is the rule that a client has put, to be given back. Objects are encrypted whatever it says.
	Encryption string `cbor:"10,keyasint,omitempty"`
}

// Configure changes a bucket's settings. After ErrUnknown they may hold for some keys only, until it is repeated or Buckets is asked.
// The edit sets one of them at most.
func (c *Catalog) Configure(ctx context.Context, name string, edit func(*Settings)) error {
	if err := c.awaitBucketRound(ctx, name); err != nil {
		return err
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	defer c.settings.Remove(name)
	var lost bucketRecord // as its last lost round saw it
	var first uint64      // the version that the first one saw
	for {
		b, err := c.readBucket(ctx, name)
		if err != nil {
			return err
		}
		if overtaken(lost.Version, b) && moot(edit, lost.Settings, b.Settings, overtaken(first, lost)) {
			return harmless(c.catchUpCopies(ctx, name, b))
		}
		next := b.Settings
		edit(&next)
		// It is written to every group. Only clients set rules, and they must not use up a group's last room.
		full := c.eachGroup(func(g *group) error { return c.room(g.id) })
		sets := func(next, was string) bool { return next != "" && next != was }
		if full != nil && (sets(next.CORS, b.Settings.CORS) || sets(next.Encryption, b.Settings.Encryption)) {
			return full
		}
		next.Changed = max(c.now().UnixMilli(), b.Settings.Changed+1)
		b, err = c.advance(ctx, name, b, func(b *bucketRecord) { b.Settings = next })
		if errors.Is(err, errReread) {
			lost, first = b, cmp.Or(first, b.Version)
			continue
		} else if err != nil {
			return err
		}
		if err := c.spread(ctx, name, b); err != nil {
			return unknown(err)
		}
		return nil
	}
}

// overtaken says that a rival has written a bucket's record since a change read that version of it, or is false for zero. That has
// stopped all that was given up before the change began, so it need not write if it finds nothing to do. Otherwise each of many
// changes would take a round, and the last would run out of time.
func overtaken(read uint64, now bucketRecord) bool { return read != 0 && now.Version > read }

// moot says that rivals have made the same edit, or have changed just what it sets. It then counts as made right before theirs.
// That needs rivals that were sent after it began, since an earlier one may have been given up.
func moot(edit func(*Settings), before, now Settings, sentSince bool) bool {
	edited := func(s Settings) Settings {
		edit(&s)
		return s
	}
	before.Changed = now.Changed
	overwritten := before != now && edited(before) == edited(now)
	return edited(now) == now || sentSince && overwritten
}

// Settings gives a bucket's, from a short-lived cache or this site's member. A bucket that does not exist has only
// its name's quota. As with an access key the member counts only while it is known to be up to date.
func (c *Catalog) Settings(ctx context.Context, name string) (Settings, error) {
	b, err := c.recentBucket(ctx, name)
	return b.Settings, err
}

// OwnSettings is Settings, but never gives those of an earlier bucket of that name. For that it asks a quorum of the
// key's group, unless the bucket cannot be deleted.
func (c *Catalog) OwnSettings(ctx context.Context, bucket, key string) (Settings, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	recent, err := c.recentBucket(ctx, bucket)
	if err != nil || recent.WriteOnce {
		return recent.Settings, err
	}
	switch _, now, err := c.readInBucket(ctx, linearizable, bucket, key); {
	case errors.Is(err, ErrNoSuchBucket):
		return Settings{}, nil
	case err != nil || now.Created != recent.Created:
		return now.Settings, err
	}
	return recent.Settings, nil
}

func (c *Catalog) recentBucket(ctx context.Context, name string) (bucketRecord, error) {
	now := c.now()
	if known, _ := c.settings.Get(name); known.fresh(now) {
		return known.value, nil
	}
	seen, err := c.home().readRecent(ctx, one(bucketSpace+name))
	if err != nil {
		return bucketRecord{}, err
	}
	b, err := decodeBucket(seen.first(0))
	if err != nil {
		return bucketRecord{}, err
	} else if b.State == absent {
		b = bucketRecord{Settings: Settings{Quota: b.Settings.Quota}, EverLocked: b.EverLocked}
	}
	b.stored = nil // which would double the cache
	c.settings.Add(name, cached[bucketRecord]{b, now})
	return b, nil
}
