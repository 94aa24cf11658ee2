package catalog

import (
	"context"
	"time"
)

// The rows that wait for a background job are ordered by time. So they are counted up to a bound, and estimated from samples beyond it.
const (
	countedPage = 4096
	mostCounted = 8 * countedPage
	samples     = 16

	// restingStripes of a bucket may stay in the queue for good: the copies that wait for a crowd, and some small packs.
	restingStripes = 64
)

// Unpacked counts the stripes from before a time that packing has yet to look at. Like the counts below, it crosses no link.
func (c *Catalog) Unpacked(ctx context.Context, before time.Time) (int64, error) {
	return c.countEach(ctx, func(*group) backlogged {
		return backlogged{keys: under(queueSpace), before: before, resting: restingStripes}
	})
}

// Unjudged counts the packs from before a time that have lost objects since packing last looked at them.
func (c *Catalog) Unjudged(ctx context.Context, before time.Time) (int64, error) {
	return c.countEach(ctx, func(*group) backlogged { return backlogged{keys: under(thinnedSpace), before: before} })
}

// Unpruned counts the marks and log entries that Prune may forget by now.
func (c *Catalog) Unpruned(ctx context.Context) (int64, error) {
	marks, err := c.countEach(ctx, func(*group) backlogged { return backlogged{keys: under(markSpace), before: c.now().Add(-keepMarks)} })
	if err != nil {
		return 0, err
	}
	entries, err := c.countEach(ctx, func(*group) backlogged {
		return backlogged{keys: under(logSpace), before: c.now().Add(-c.reclaimAfter - keepLog)}
	})
	return marks + entries, err
}

// Unread counts the entries that Released has yet to give, and gives the time of the first.
func (c *Catalog) Unread(ctx context.Context, read Cursor, before time.Time) (n int64, first time.Time, _ error) {
	at := make(Cursor, len(c.groups))
	copy(at, read)
	for _, g := range c.groups {
		unread := span{from: after(blobKey(logSpace, at[g.id])), to: timeKey(logSpace, before), limit: 1}
		seen, err := g.read(ctx, local, unread)
		if err != nil {
			return 0, first, err
		} else if seen.first(0) == nil {
			continue
		}
		if made := blobOf(seen.first(0).Key).Time(); first.IsZero() || made.Before(first) {
			first = made
		}
		more, err := g.count(ctx, backlogged{keys: unread, before: before})
		if err != nil {
			return 0, first, err
		}
		n += more
	}
	return n, first, nil
}

// backlogged is those of some keys whose blobs are from before a time. In a queue, each bucket's are a series of their own.
type backlogged struct {
	keys    span
	before  time.Time
	resting int64 // of each series, which do not count
}

// seriesOf splits a key before its blob.
func seriesOf(key []byte) (prefix string, at time.Time) {
	start := 1
	if space := string(key[:1]); space == queueSpace || space == thinnedSpace || space == outboxSpace {
		start = max(start, len(key)-blobLen)
	}
	return string(key[:start]), blobOf(key[start-1:]).Time()
}

func (c *Catalog) countEach(ctx context.Context, in func(*group) backlogged) (all int64, _ error) {
	for _, g := range c.groups {
		n, err := g.count(ctx, in(g))
		if err != nil {
			return 0, err
		}
		all += n
	}
	return all, nil
}

func (g *group) count(ctx context.Context, b backlogged) (all int64, _ error) {
	var series string
	var n int64
	var first time.Time
	for rest, more := b.keys, true; more; {
		rest.limit = 2 * restingStripes // until a series has proved long
		if n > 0 {
			rest.limit = countedPage
		}
		seen, err := g.read(ctx, local, rest)
		if err != nil {
			return 0, err
		}
		more = seen.more(0)
		for _, kv := range seen.all(0) {
			prefix, at := seriesOf(kv.Key)
			if prefix != series {
				all, series, n, first = all+max(n-b.resting, 0), prefix, 0, at
			}
			if rest.from = after(string(kv.Key)); !at.Before(b.before) {
				rest.from, more = beyond(series), true
				break
			} else if n++; n == mostCounted {
				others, err := g.estimate(ctx, series, at, b.before, at.Sub(first)/mostCounted)
				if err != nil {
					return 0, err
				}
				n, rest.from, more = n+others, beyond(series), true
				break
			}
		}
		more = more && rest.from < rest.to
	}
	return all + max(n-b.resting, 0), nil
}

// estimate counts a series' rows in evenly spaced windows between two times. Earlier rows were about so far apart.
func (g *group) estimate(ctx context.Context, series string, from, to time.Time, apart time.Duration) (int64, error) {
	step := to.Sub(from) / samples
	window := max(min(apart*countedPage/4, step), time.Millisecond)
	spans := make([]span, samples)
	for i := range spans {
		start := from.Add(time.Duration(i) * step)
		spans[i] = span{from: timeKey(series, start), to: timeKey(series, start.Add(window)), limit: countedPage}
	}
	seen, err := g.read(ctx, local, spans...)
	if err != nil {
		return 0, err
	}
	var rows int
	for i := range spans {
		rows += len(seen.all(i))
	}
	return int64(float64(rows) * float64(step) / float64(window)), nil
}
