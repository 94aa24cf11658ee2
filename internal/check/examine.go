package check

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const comparedAtOnce = 8 // of one stripe's runs

// Examine tells a healer what a status would say of one write-once stripe, if it had the time for every run.
func (d *Doomed) Examine(ctx context.Context, s *protocol.QuarantinedStripe) (*protocol.Examination, error) {
	return d.examineOnce(ctx, *s, false)
}

// ExamineReleased is Examine for a stripe that a record or an operator has given up. Its runs may then go once their locks have ended.
func (d *Doomed) ExamineReleased(ctx context.Context, s *protocol.QuarantinedStripe) (*protocol.Examination, error) {
	return d.examineOnce(ctx, *s, true)
}

func (d *Doomed) examineOnce(ctx context.Context, s protocol.QuarantinedStripe, released bool) (*protocol.Examination, error) {
	found, err, _ := d.examining.Do(fmt.Sprint(s, released), func() (any, error) { return d.examine(ctx, s, released) })
	return new(found.(protocol.Examination)), err
}

func (d *Doomed) examine(ctx context.Context, s protocol.QuarantinedStripe, released bool) (protocol.Examination, error) {
	read := d.readOnce(ctx, s)
	bound, lapsed := read.runs, []run(nil)
	if released { // or its record may have been lost, with a lock that was extended
		bound, lapsed = d.splitLapsed(ctx, read.runs)
	}
	used, err := d.stillUsed(ctx, lapsed)
	if err != nil {
		return protocol.Examination{}, err
	}
	if read.noKey != nil { // and what is not examined is not erased
		return protocol.Examination{}, read.noKey
	}
	odd, differing, replaced, err := d.byTheirKeys(ctx, bound)
	if err != nil {
		return protocol.Examination{}, err
	} else if len(odd)+len(used) > 0 || read.lasting() {
		return protocol.Examination{Finding: protocol.Unexplained}, nil
	}
	d.duplicates.settleAll(ctx, replaced)

	worst, unsure := protocol.Harmless, read.unexcused()
	if len(differing) > 0 {
		worst = protocol.Conflicting
	}
	var copies []stripe.Extent
	for _, p := range replaced {
		switch c, _ := d.duplicates.found.Get(p.Extent); {
		case c.outcome == forged:
			worst = protocol.Unexplained
		case c.conflicts():
			worst = max(worst, protocol.Conflicting)
		case c.with != p.record || c.unexcused():
			unsure = true
		}
		copies = append(copies, p.extents()...)
	}
	if worst == protocol.Harmless && unsure {
		worst = protocol.Unexamined
	}
	return protocol.Examination{Finding: worst, Copies: stripe.RefsOf(copies), Lapsed: bucketsOf(lapsed)}, ctx.Err()
}

// unexcused says that a read has failed, and not because its stripe is torn.
func (f failure) unexcused() bool { return !f.since.IsZero() }

// settleAll keeps to no pace of its own, since nothing is erased until it is done. The links' budget limits it.
func (d *duplicates) settleAll(ctx context.Context, pairs []pair) {
	var all errgroup.Group
	all.SetLimit(comparedAtOnce)
	for _, p := range pairs {
		if !d.settled(p) {
			all.Go(func() error {
				d.settle(ctx, p)
				return nil
			})
		}
	}
	all.Wait()
}
