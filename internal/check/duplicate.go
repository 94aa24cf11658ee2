package check

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	comparedPerSecond = 1 << 20 // bytes of garbage, for the status. Both reads cross the links
	compareLimit      = 5 * time.Minute
	compareWait       = time.Second // of a status, so that the first one has the answer for a small object
	longestTrace      = 1 << 20
)

var errUnprotected = errors.New("too few nodes say that the stripe is of its key's bucket")

// Archive reads stripes.
type Archive interface {
	Labels(context.Context, protocol.QuarantinedStripe, ...uint32) ([]stripe.Labelled, error)
	Digests(context.Context, protocol.QuarantinedStripe, ...uint32) (_ []stripe.Digested, all bool)
	Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error)
}

// duplicates finds out, in the background, which doomed runs hold only what their keys still have. It reads both from
// the nodes, since a thief can forge any record, hash or label that says so.
type duplicates struct {
	checker   *Checker
	archive   Archive
	now       func() time.Time
	found     *lru.Cache[stripe.Extent, comparison]
	protected *lru.Cache[protection, time.Time] // when that was last seen
	vetting   singleflight.Group
	wake      chan chan struct{} // what is sent is closed when nothing waits any more

	mu      sync.Mutex
	waiting map[list][]pair
}

// list names one of those in the sites' reports.
type list struct {
	site      int
	suspected bool
}

type comparison struct {
	with [sha256.Size]byte
	outcome
	failure
}

func (c comparison) conflicts() bool { return c.outcome == differs || c.lasting() }

// judge gives the runs whose keys' records are forged, and those that differ or have long been impossible to compare. Those that have
// yet to be compared replace what the list had waiting. A result stands until the next one, so a record that keeps changing hides none.
// A suspected run differs until it has been compared.
func (d *duplicates) judge(ctx context.Context, from list, pairs []pair) (stolen, differing []run) {
	due := slices.DeleteFunc(slices.Clone(pairs), d.settled)
	slices.SortStableFunc(due, func(a, b pair) int { return cmp.Compare(min(a.cost(), 1), min(b.cost(), 1)) }) // first what needs no read
	d.mu.Lock()
	d.waiting[from] = due
	d.mu.Unlock()
	if len(due) > 0 {
		d.begin(ctx)
	}
	for _, p := range pairs {
		if c, compared := d.found.Get(p.Extent); c.outcome == forged {
			stolen = append(stolen, p.run)
		} else if c.conflicts() || from.suspected && !compared {
			differing = append(differing, p.run)
		}
	}
	return stolen, differing
}

func (d *duplicates) settled(p pair) bool {
	_, settled := d.lastOf(p)
	return settled
}

func (d *duplicates) lastOf(p pair) (_ comparison, settled bool) {
	c, known := d.found.Get(p.Extent)
	return c, known && c.with == p.record && !c.retryDue(d.now())
}

// begin wakes the worker, and gives it a moment. One that is busy already may be so for hours.
func (d *duplicates) begin(ctx context.Context) {
	done := make(chan struct{})
	select {
	case d.wake <- done:
	default:
		return
	}
	select {
	case <-done:
	case <-time.After(compareWait):
	case <-ctx.Done():
	}
}

func (d *duplicates) work(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case done := <-d.wake:
			for round := d.oneOfEachSite(); len(round) > 0 && ctx.Err() == nil; round = d.oneOfEachSite() {
				for _, p := range round {
					if !d.settled(p) { // for another site
						d.settle(ctx, p)
						_ = pace.Sleep(ctx, time.Duration(p.cost())*time.Second/comparedPerSecond)
					}
				}
			}
			close(done)
		}
	}
}

// oneOfEachSite keeps a healer that lies from using up the others' time.
func (d *duplicates) oneOfEachSite() (round []pair) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for from, pairs := range d.waiting {
		if len(pairs) > 0 {
			round, d.waiting[from] = append(round, pairs[0]), pairs[1:]
		}
	}
	return round
}

func (d *duplicates) settle(ctx context.Context, p pair) { d.settleWith(ctx, p, new(digests)) }

func (d *duplicates) settleWith(ctx context.Context, p pair, seen *digests) comparison {
	limited, cancel := context.WithTimeout(bill.To(ctx, bill.Account{Cause: bill.Checks}), compareLimit)
	defer cancel()
	found, err := d.compare(limited, p, seen)
	last, _ := d.found.Get(p.Extent)
	c := comparison{with: p.record}
	switch {
	case err == nil && found == harmless:
	case d.checker.torn(ctx, stripe.Ref{ID: p.Extent.Stripe, Volume: p.Extent.Volume}):
		c.failed = d.now()
	case err != nil:
		c.outcome, c.failure = last.outcome, last.again(d.now())
	default:
		c.outcome = found
	}
	if ctx.Err() == nil {
		d.found.Add(p.Extent, c)
	}
	return c
}
