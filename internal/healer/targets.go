package healer

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// A move does not copy what its target already has. So whatever this leader has not had delivered there is vetted first.

const vettedBytes = 4 << 20 // in one request, which holds the target's disk

// targets is what a leader knows of the slots that it is filling. The zero value is ready for use.
type targets struct {
	mu    sync.Mutex
	known map[target]*vetted
}

type target struct {
	volume volume.ID
	core.Holder
}

// vetted says that each stripe up to a point has been vetted or delivered, or else is owed.
type vetted struct {
	through stripe.ID
	owed    map[stripe.ID]bool
}

// doubts takes in a page, and gives the stripes that the target has and that are still owed.
func (t *targets) doubts(to target, page listing.Page) (doubted []stripe.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.known == nil {
		t.known = make(map[target]*vetted)
	}
	if t.known[to] == nil {
		t.known[to] = &vetted{owed: make(map[stripe.ID]bool)}
	}
	k := t.known[to]
	for _, s := range page.Stripes {
		has := s.Has.Has(to.Position)
		if !has || s.ID.Compare(k.through) > 0 {
			k.owed[s.ID] = true
		}
		if has && k.owed[s.ID] {
			doubted = append(doubted, s.Entry)
		}
	}
	if page.Through.Compare(k.through) > 0 {
		k.through = page.Through
	}
	return doubted
}

func (t *targets) trust(to target, ids []stripe.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if k := t.known[to]; k != nil {
		for _, id := range ids {
			delete(k.owed, id)
		}
	}
}

func (t *targets) forget(v volume.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.known, func(to target, _ *vetted) bool { return to.volume == v })
}

// vetTargets gives the positions of the targets whose lists in a page cannot be relied on.
func (h *leader) vetTargets(ctx context.Context, q core.List, page listing.Page) (failed code.Set) {
	ctx, cancel := context.WithTimeout(ctx, batchLimit)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, to := range q.Holders {
		if to.Node == q.Volume.Nodes[to.Position] || !page.Reached.Has(to.Position) {
			continue
		}
		wg.Go(func() {
			err := h.vetTarget(ctx, q, target{q.Volume.ID, to}, page)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				h.Log.Debug("a target is not vetted", "volume", q.Volume.ID, "node", h.Cluster().NodeName(to.Node), "error", err)
				failed = failed.With(to.Position)
			}
		})
	}
	wg.Wait()
	return failed
}

// vetTarget goes by the target's own list if the page is empty, as it is when all slots agree.
func (h *leader) vetTarget(ctx context.Context, q core.List, to target, page listing.Page) error {
	if len(page.Stripes) > 0 || page.Through != listing.End {
		return h.vet(ctx, q, to, page)
	}
	own := listing.Query{
		Volume: to.volume, Epoch: q.Epoch, After: q.After, Limit: h.Cluster().Steps.Page,
		Holders: holders([]core.Holder{to.Holder}), Needed: code.SetOf(to.Position),
	}
	for own.After != listing.End {
		alone := h.list.Take(ctx, own)
		if alone.Reached.Empty() {
			return errors.New("the target gave no list")
		}
		if err := h.vet(ctx, q, to, alone); err != nil {
			return err
		}
		own.After = alone.Through
	}
	return nil
}

func (h *leader) vet(ctx context.Context, q core.List, to target, page listing.Page) (outdated error) {
	doubted := h.targets.doubts(to, page)
	asked := protocol.RebuildRequest{
		Volume: q.Volume, Wanted: holders([]core.Holder{to.Holder}), Unusable: q.Unusable, Gateways: q.Gateways, Margin: q.Margin,
	}
	for len(doubted) > 0 {
		n := 1
		for size := doubted[0].Length; n < min(len(doubted), protocol.MaxCuts) && size < vettedBytes; n++ {
			size += doubted[n].Length
		}
		asked.Stripes, doubted = doubted[:n], doubted[n:]
		answer, err := protocol.Vet.CallNode(ctx, h.client, wire.Control, to.Node, &asked)
		if err != nil {
			return err
		}
		if answer.Discarded {
			outdated = errors.New("it has discarded some of what it listed")
		} else {
			h.targets.trust(to, idsBut(asked.Stripes, nil))
		}
		known := 0
		for known < len(doubted) && doubted[known].ID.Compare(answer.Through) <= 0 {
			known++
		}
		h.targets.trust(to, idsBut(doubted[:known], nil))
		doubted = doubted[known:]
	}
	return outdated
}
