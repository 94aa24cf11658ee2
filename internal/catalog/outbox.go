package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const outboxPage = 1000

// outboxOf begins the keys of the events that wait for a target. They are in the order of their gateways' clocks, and not of their
// commits, so a reader must come back to the start.
func outboxOf(target string) string { return outboxSpace + target + "\x00" }

func gapOf(target string) string { return gapSpace + target }

// Gap says that events of a span of time may be missing. Its ends are in Unix milliseconds, and From is zero if that is not known.
type Gap struct {
	From  int64 `cbor:"1,keyasint,omitempty"`
	Until int64 `cbor:"2,keyasint"`
}

// Notice is what waits for a target: an event, or a gap.
type Notice struct {
	Event
	Gap      *Gap
	Time     time.Time
	Revision int64 // of the change. It orders those of one key

	row *keyValue
}

// Outbox is the notices of one target in one group.
type Outbox struct {
	Group  stripe.Group
	Target string
}

// Notices gives a page of an outbox, and the place after it, which is empty at the end. Every page begins with the gap, if there is one.
// None is of a change that could yet be undone. It crosses no link unless there is one to give.
func (c *Catalog) Notices(ctx context.Context, o Outbox, place string) (notices []Notice, next string, _ error) {
	g, rest := c.groups[o.Group], under(outboxOf(o.Target))
	rest.from, rest.limit = max(rest.from, place), 1
	seen, err := g.uncounted().read(ctx, local, one(gapOf(o.Target)), rest)
	if err != nil || seen.first(0) == nil && seen.first(1) == nil {
		return nil, "", err
	}
	rest.limit = outboxPage
	if seen, err = g.read(ctx, linearizable, one(gapOf(o.Target)), rest); err != nil {
		return nil, "", err
	}
	if row := seen.first(0); row != nil {
		gap, _ := decode[Gap](row.Value)
		notices = append(notices, Notice{Gap: &gap, Time: fromMillis(gap.Until), row: row})
	}
	for _, row := range seen.all(1) {
		_, at := seriesOf(row.Key)
		n := Notice{Time: at, Revision: row.ModRevision, row: row}
		if n.Event, err = decode[Event](row.Value); err != nil {
			n.Gap = &Gap{at.UnixMilli(), at.UnixMilli()}
		}
		if notices = append(notices, n); seen.more(1) {
			next = n.Place()
		}
	}
	return notices, next, nil
}

// Place is the one in its outbox that follows the notice.
func (n Notice) Place() string {
	if !strings.HasPrefix(string(n.row.Key), outboxSpace) {
		return ""
	}
	return after(string(n.row.Key))
}

// Delivered takes notices out of their outbox. A gap that has grown since it was read stays.
func (c *Catalog) Delivered(ctx context.Context, o Outbox, notices []Notice) error {
	const opsAtOnce = maxOps - 2*maxGuards
	var ops []clientv3.Op
	for _, n := range notices {
		key := string(n.row.Key)
		op := clientv3.OpDelete(key)
		if key == gapOf(o.Target) {
			op = clientv3.OpTxn([]clientv3.Cmp{unchanged(key, n.row)}, []clientv3.Op{op}, nil)
		}
		ops = append(ops, op)
	}
	var writes errgroup.Group
	for some := range slices.Chunk(ops, opsAtOnce) {
		writes.Go(func() error { return c.groups[o.Group].writeAll(ctx, some) })
	}
	return writes.Wait()
}

// TrimOutbox drops the oldest events of an outbox that has more than so many, and leaves a gap in their place in the same step.
// It counts every row, since an estimate could drop events that there is room for.
func (c *Catalog) TrimOutbox(ctx context.Context, o Outbox, most int64) error {
	g, rest := c.groups[o.Group], under(outboxOf(o.Target))
	excess := -most
	if err := g.walk(ctx, 0, rest, func(*keyValue) error { excess++; return nil }); err != nil {
		return err
	}
	for excess > 0 {
		rest.limit = int(min(excess, outboxPage))
		seen, err := g.read(ctx, linearizable, one(gapOf(o.Target)), rest)
		if err != nil || seen.first(1) == nil {
			return err
		}
		first, last := seen.first(1).Key, seen.all(1)[len(seen.all(1))-1].Key
		_, from := seriesOf(first)
		_, until := seriesOf(last)
		gap := Gap{from.UnixMilli(), until.UnixMilli()}
		if row := seen.first(0); row != nil {
			earlier, _ := decode[Gap](row.Value)
			gap = Gap{min(gap.From, earlier.From), max(gap.Until, earlier.Until)}
		}
		dropped := span{from: string(first), to: after(string(last))}
		r, err := g.write(ctx, txn{
			when: []clientv3.Cmp{unchanged(gapOf(o.Target), seen.first(0))},
			then: []clientv3.Op{clientv3.OpDelete(dropped.from, clientv3.WithRange(dropped.to)), clientv3.OpPut(gapOf(o.Target), encode(gap))},
		})
		if err != nil || !r.Succeeded { // another gateway is at it, so the count is out of date
			return err
		}
		rest.from, excess = dropped.to, excess-int64(len(seen.all(1)))
	}
	return nil
}

// Outboxes gives those that have events, and the time of the oldest. It crosses no link.
func (c *Catalog) Outboxes(ctx context.Context) (all []Outbox, oldest time.Time, _ error) {
	for _, g := range c.groups {
		rest := under(outboxSpace)
		for rest.limit = 1; ; {
			seen, err := g.uncounted().read(ctx, local, rest)
			if err != nil {
				return nil, oldest, err
			} else if seen.first(0) == nil {
				break
			}
			outbox, at := seriesOf(seen.first(0).Key)
			if oldest.IsZero() || at.Before(oldest) {
				oldest = at
			}
			all, rest.from = append(all, Outbox{g.id, strings.TrimSuffix(outbox[len(outboxSpace):], "\x00")}), beyond(outbox)
		}
	}
	return all, oldest, nil
}

// Undelivered counts the events from before a time that wait for their targets.
func (c *Catalog) Undelivered(ctx context.Context, before time.Time) (int64, error) {
	return c.countEach(ctx, func(*group) backlogged { return backlogged{keys: under(outboxSpace), before: before} })
}
