package healer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// batchLimit ends a batch that its worker neither finishes nor gives up. A batch on a starved link must fit in it.
const batchLimit = 10 * time.Minute

// execute carries out one of the core's commands. It needs the mutex, and does not wait.
func (h *leader) execute(command core.Command) {
	switch q := command.(type) {
	case core.Seal:
		h.update(q.Call, q.Volume, func(v *volume.Volume) (*volume.Volume, error) { return q.Apply(v, h.site), nil })
	case core.Take:
		h.update(q.Call, q.Volume, func(v *volume.Volume) (*volume.Volume, error) { return v.Take(h.site, q.Donor, q.Moves), nil })
	case core.CallOff:
		h.answerTaker(q.Call, q.Volume, func(v *volume.Volume) (*volume.Volume, error) { return v.CallOff(q.Taker), nil })
	case core.Agree:
		h.answerTaker(q.Call, q.Volume, func(v *volume.Volume) (*volume.Volume, error) { return v.Agree(q.To), nil })
	case core.Swap:
		h.call(q.Call, func(ctx context.Context) core.Event { return core.Done{Call: q.Call, Err: h.swap(ctx, q)} })
	case core.Record:
		h.call(q.Call, func(ctx context.Context) core.Event {
			return core.Done{Call: q.Call, Err: h.term.SetStandings(ctx, q.Standings)}
		})
	case core.List:
		h.call(q.Call, func(ctx context.Context) core.Event { return h.listPage(ctx, q) })
	case core.ListSurplus:
		h.call(q.Call, func(ctx context.Context) core.Event { return h.listSurplus(ctx, q) })
	case core.Sift:
		h.call(q.Call, func(ctx context.Context) core.Event {
			dead, uncommitted, err := h.reclaim.Sift(ctx, q.Volume, listed(q.Stripes), q.Sound)
			return core.Settled{Call: q.Call, Err: err, Dead: dead, Uncommitted: h.lookElsewhere(ctx, q, uncommitted)}
		})
	case core.Settle:
		h.call(q.Call, func(ctx context.Context) core.Event { return h.settle(ctx, q) })
	case core.Rebuild:
		h.noteOrder(q)
		h.call(q.Call, func(ctx context.Context) core.Event {
			done := h.rebuild(ctx, q)
			h.retrieve(ctx, q, done.Failed)
			return done
		})
	case core.DropJunk:
		h.tasks.Go(func() { _ = h.distrustSpare(h.ctx, q.Node, q.Slot) }) // the keeper drops it if this fails
	case core.Cancel:
		h.calls[q.Call]()
	case core.Log:
		level := slog.LevelInfo
		if q.Warning {
			level = slog.LevelWarn
		}
		h.Log.Log(h.ctx, level, q.Message, q.Args...)
	}
}

// call runs f in the background, and gives the core its answer.
func (h *leader) call(id core.Call, f func(context.Context) core.Event) {
	ctx, cancel := context.WithCancel(h.ctx)
	h.calls[id] = cancel
	h.tasks.Go(func() {
		defer cancel()
		answer := f(ctx)
		h.lock()
		defer h.mu.Unlock()
		h.step(answer)
		delete(h.calls, id)
	})
}

func (h *leader) update(id core.Call, v volume.ID, change func(*volume.Volume) (*volume.Volume, error)) {
	h.call(id, func(ctx context.Context) core.Event { return core.Done{Call: id, Err: h.change(ctx, v, change)} })
}

// answerTaker is update for a step in another site's takeover, which may change nothing else.
func (h *leader) answerTaker(id core.Call, v volume.ID, step func(*volume.Volume) (*volume.Volume, error)) {
	h.call(id, func(ctx context.Context) core.Event { return core.Done{Call: id, Err: h.term.Update(ctx, v, step)} })
}

func (h *leader) change(ctx context.Context, v volume.ID, change func(*volume.Volume) (*volume.Volume, error)) error {
	// A poll that shows no such slot would prove nothing: the node may be running without its disk.
	noCopy := func(f volume.Former) bool { return h.Cluster().Node(f.Node) == nil }
	return h.term.Update(ctx, v, func(v *volume.Volume) (*volume.Volume, error) {
		if v.Index(h.site) >= 0 {
			v = v.ByShare()
		}
		return change(v.Forget(h.site, noCopy))
	})
}

func (h *leader) swap(ctx context.Context, q core.Swap) error {
	if q.Blind {
		// Ledgers that serve have the end, or have been told to do without it. Empty ones may yet need the holders that this would replace.
		if err := h.Catalog.Serves(ctx); err != nil {
			return fmt.Errorf("%w: %w", core.ErrBlind, err)
		}
		q.Findings.Unproven = h.Catalog.ExtendLog(ctx) != nil
	}
	if q.Doubtful {
		if err := h.doubtLog(ctx); err != nil {
			return err
		}
	}
	err := h.change(ctx, q.Volume, func(v *volume.Volume) (*volume.Volume, error) { return v.Swap(h.site, q.Listed, q.Findings) })
	if err == nil {
		h.targets.forget(q.Volume)
	}
	return err
}

// settle only asks about the spared stripes, which is a Sift with no sound holder.
func (h *leader) settle(ctx context.Context, q core.Settle) core.Settled {
	spared := make(map[stripe.ID]bool, len(q.Spared))
	for _, s := range q.Spared {
		spared[s.ID] = true
	}
	buried, err := h.reclaim.Settle(ctx, q.Volume, slices.DeleteFunc(slices.Clone(q.Stripes), func(id stripe.ID) bool { return spared[id] }))
	if err == nil {
		err = h.doubtLogWithout(ctx, buried)
	}
	if err != nil || len(spared) == 0 {
		return core.Settled{Call: q.Call, Err: err, Dead: buried}
	}
	dead, _, err := h.reclaim.Sift(ctx, q.Volume, listed(q.Spared), code.Set{})
	return core.Settled{Call: q.Call, Err: err, Dead: slices.Concat(buried, dead)}
}

func listed(from []core.Stripe) []listing.Stripe {
	to := make([]listing.Stripe, len(from))
	for i, s := range from {
		to[i] = listing.Stripe{Entry: s.Entry, Has: s.Has}
	}
	return to
}

func (h *leader) rebuild(ctx context.Context, q core.Rebuild) core.Rebuilt {
	ctx, cancel := context.WithTimeout(ctx, batchLimit)
	defer cancel()
	attested := h.attest(ctx, q)
	capabilities, revoke := h.orders.issue(q, attested)
	defer revoke()
	a, err := protocol.Rebuild.CallNode(ctx, h.client, wire.Control, q.Worker, &protocol.RebuildRequest{
		Attested: attested,
		Volume:   q.Volume, Wanted: holders(q.Wanted), Capabilities: capabilities, Stripes: q.Stripes, Unusable: q.Unusable, Gateways: q.Gateways,
		Absent: q.Absent, Slow: q.Spare, Avoid: q.Avoid, Margin: q.Margin, Urgent: q.Urgent, Via: q.Via, LinkRate: h.linkRate(q),
		Late: q.Late, Stray: q.Stray, SpareNodes: q.SpareNodes, FirstSpares: q.SparesRead,
	})
	if err == nil {
		err = h.checkDelivery(ctx, q, slices.Concat(a.Failed, a.Postponed))
	}
	if err != nil {
		return core.Rebuilt{Call: q.Call, Err: err}
	}
	for _, to := range q.Wanted {
		h.targets.trust(target{q.Volume.ID, to}, idsBut(q.Stripes, slices.Concat(a.Failed, a.Postponed)))
	}
	return core.Rebuilt{
		Call: q.Call, Failed: a.Failed, Lacks: a.Lacks, Postponed: a.Postponed, Lacking: a.Lacking, Why: report.Plain(a.Reason),
		SilentSpares: a.SilentSpares, JunkSpares: a.JunkSpares,
	}
}

// linkRate is the budget of the link from a batch's relay, or else the least of those from its volume's sites. Zero is for no steps.
func (h *leader) linkRate(q core.Rebuild) (least int64) {
	c := h.Cluster()
	if !q.InSteps {
		return 0
	}
	for i, from := range q.Volume.Sites {
		if from == h.site || q.Via != nil && q.Via.Site != i {
			continue
		}
		if budget := h.Map.Snapshot().Budget(c, clustermap.Link{From: from, To: h.site}); budget > 0 {
			least = min(cmp.Or(least, budget), budget)
		}
	}
	return least
}

func holders(from []core.Holder) (to []protocol.Holder) {
	for _, h := range from {
		to = append(to, protocol.Holder{Position: h.Position, Node: h.Node})
	}
	return to
}
