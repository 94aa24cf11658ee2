package healer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/spares"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	holdersListed   = 3
	spareBatchLimit = time.Minute
)

// sparesRound carries out one plan's visits.
type sparesRound struct {
	*leader
	timing spares.Timing
	pace   spares.Pace
	ends   time.Time
	boots  map[topology.NodeID]protocol.Boot // with which the nodes' slots were whole when the plan was made
	slow   map[topology.NodeID]bool
}

func (r *sparesRound) over(ctx context.Context) bool {
	return ctx.Err() != nil || time.Now().After(r.ends)
}

// visit goes through a volume's lists, a page at a time.
func (r *sparesRound) visit(ctx context.Context, t spares.Task) (o spares.Outcome, _ error) {
	indexes := r.helpers(t)
	random, seen := r.Seed.For("spares", t.Volume.ID, time.Now().UnixNano()).Rand(), 0
	var sample stripe.Entry
	for after := (stripe.ID{}); after != listing.End && !r.over(ctx); {
		lists, through, err := r.listSpares(ctx, t, indexes[:min(len(indexes), holdersListed)], after)
		if err != nil {
			return o, err
		}
		dead, batches := t.Compare(lists, r.timing.RunBytes, cmp.Or(r.Cluster().Steps.Batch, protocol.MaxCuts))
		if err := cmp.Or(r.prune(ctx, t, dead, &o), r.add(ctx, &t, indexes, batches, &o)); err != nil {
			return o, err
		}
		for _, e := range slices.Concat(lists.Spares[:]...) {
			if seen++; random.IntN(seen) == 0 {
				sample = e
			}
		}
		after = through
	}
	if !t.Check || seen == 0 {
		return o, nil
	}
	worker := r.holderAt(t, indexes[random.IntN(len(indexes))])
	err := r.check(ctx, t, worker, indexes, sample)
	o.Checked = err == nil
	return o, err
}

// helpers gives as many of the site's indexes as its share has, doing without slow nodes if it can.
func (r *sparesRound) helpers(t spares.Task) []int {
	width := t.Volume.Width()
	var quick, slow []int
	for i := range width {
		if index := (i + t.Attempt) % width; r.slow[r.holderAt(t, index)] {
			slow = append(slow, index)
		} else {
			quick = append(quick, index)
		}
	}
	return append(quick, slow...)[:t.Volume.Code().Share()]
}

func (r *sparesRound) positionOf(t spares.Task, index int) code.Position {
	return code.Position(t.Volume.Index(r.site)*t.Volume.Width() + index)
}

func (r *sparesRound) holderAt(t spares.Task, index int) topology.NodeID {
	return t.Volume.Nodes[r.positionOf(t, index)]
}

// listSpares lists the spares before the holders, or a stripe that was added between the two would look dead.
func (r *sparesRound) listSpares(ctx context.Context, t spares.Task, indexes []int, after stripe.ID) (l spares.Lists, through stripe.ID, _ error) {
	ctx, cancel := context.WithTimeout(ctx, spareBatchLimit)
	defer cancel()
	limit := r.Cluster().Steps.Page
	list := func(node topology.NodeID, slot volume.Slot, into *[]stripe.Entry) error {
		page, err := r.list(ctx, node, &protocol.ListRequest{Slot: slot, After: after, Limit: limit})
		if err != nil {
			return err
		} else if !slot.IsSpare() && page.Boot != r.boots[node] { // it may have been emptied
			return fmt.Errorf("%s has restarted, or lost fragments of volume %d", r.Cluster().NodeName(node), slot.Volume)
		}
		*into = page.Entries
		return nil
	}
	var ofSpares, ofHolders errgroup.Group
	for spare, home := range t.Homes {
		if home != 0 {
			ofSpares.Go(func() error { return list(home, t.Volume.SpareSlot(r.site, spare), &l.Spares[spare]) })
		}
	}
	if err := ofSpares.Wait(); err != nil {
		return l, through, err
	}
	l.Holders = make([][]stripe.Entry, len(indexes))
	for i, index := range indexes {
		ofHolders.Go(func() error { return list(r.holderAt(t, index), t.Volume.Slot(r.positionOf(t, index)), &l.Holders[i]) })
	}
	if err := ofHolders.Wait(); err != nil {
		return l, through, err
	}
	through = l.Trim(protocol.PageOf(limit), listing.End)
	if through.Compare(after) <= 0 {
		return l, through, errors.New("a list does not ascend")
	}
	return l, through, nil
}

// prune frees dead stripes, unless the volume has changed since the plan: a holder that has lost its slot lists nothing.
func (r *sparesRound) prune(ctx context.Context, t spares.Task, dead [volume.MostSpares][]stripe.ID, o *spares.Outcome) error {
	for spare, ids := range dead {
		if now := r.Map.Snapshot().Volumes[t.Volume.ID]; len(ids) == 0 || now == nil || now.Epoch != t.Volume.Epoch {
			continue
		}
		if err := r.freeSpare(ctx, t.Homes[spare], t.Volume.SpareSlot(r.site, spare), ids); err != nil {
			return err
		}
		o.Progress = true
	}
	return nil
}

// add has the first of each batch's homes make it.
func (r *sparesRound) add(ctx context.Context, t *spares.Task, indexes []int, batches []spares.Batch, o *spares.Outcome) error {
	for _, b := range batches {
		if r.over(ctx) || b.Stripes[len(b.Stripes)-1].ID.Compare(o.Unproven) <= 0 {
			break
		} else if !t.Admit(&b) {
			continue
		}
		made, err := r.order(ctx, *t, t.Homes[b.Spares[0]], indexes, b, false)
		if err != nil {
			return err
		}
		if o.Progress = o.Progress || made.Stripes > 0; made.Unproven.Compare(o.Unproven) > 0 {
			o.Unproven = made.Unproven
		}
	}
	return nil
}

// check has a holder recompute one stripe's spares, and drops those that differ.
func (r *sparesRound) check(ctx context.Context, t spares.Task, worker topology.NodeID, indexes []int, sample stripe.Entry) error {
	b := spares.Batch{Stripes: []stripe.Entry{sample}}
	for spare, home := range t.Homes {
		if home != 0 {
			b.Spares = append(b.Spares, spare)
		}
	}
	made, err := r.order(ctx, t, worker, indexes, b, true)
	if err != nil {
		return err
	}
	for _, spare := range b.Spares {
		if slices.Contains(made.Junk, spare) {
			err = errors.Join(err, r.distrustSpare(ctx, t.Homes[spare], t.Volume.SpareSlot(r.site, spare)))
		}
	}
	return err
}

// order has a worker do one batch, and then rests.
func (r *sparesRound) order(
	ctx context.Context, t spares.Task, worker topology.NodeID, indexes []int, b spares.Batch, check bool,
) (*protocol.SparesMade, error) {
	began := time.Now()
	defer func() { pace.Sleep(ctx, min(r.pace.Rest(b, time.Since(began)), spareRound)) }()
	q := &protocol.SparesRequest{Volume: t.Volume.Volume, Helpers: slices.Sorted(slices.Values(indexes)), Stripes: b.Stripes, Check: check}
	for _, spare := range b.Spares {
		to := protocol.SpareHolder{Spare: spare, Node: t.Homes[spare]}
		if to.Node != worker && !check {
			to.Capability = protocol.Capability{Healer: r.orders.healer, Secret: rand.Text()}
			r.orders.open.Store(to.Capability, &protocol.Order{Node: to.Node, Slot: t.Volume.SpareSlot(r.site, spare), Stripes: b.Stripes})
			defer r.orders.open.Delete(to.Capability)
		}
		q.Wanted = append(q.Wanted, to)
	}
	limited, cancel := context.WithTimeout(ctx, spareBatchLimit)
	defer cancel()
	return protocol.MakeSpares.CallNode(limited, r.client, wire.Control, worker, q)
}
