package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	callLimit     = 2 * time.Minute
	volumesAtOnce = 64
)

// roster is the census, with the nodes that have stopped answering since.
type roster struct {
	mu     sync.Mutex
	census census.Census
}

func (r *roster) lose(n *topology.Process) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.census = r.census.Without(n)
}

func (r *roster) now() census.Census {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.census
}

// inParallel runs f on each of the items, and reports progress.
func inParallel[T any](
	ctx context.Context, step string, progress Progress, atOnce int, items []T, f func(context.Context, T) error,
) error {
	var mu sync.Mutex
	var done int
	outer := ctx
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(atOnce)
	for _, item := range items {
		if ctx.Err() != nil {
			break
		}
		all.Go(func() error {
			err := f(ctx, item)
			mu.Lock()
			defer mu.Unlock()
			done++
			progress(step, done, len(items))
			return err
		})
	}
	return cmp.Or(all.Wait(), outer.Err())
}

// shapeOf gives the shape that most slots' first manifests have. A volume's record may be forged, but is believed unless
// most slots, of several sites, contradict it.
func (c Cluster) shapeOf(ctx context.Context, holdings []census.Holding, was *volume.Volume) (best code.Shape, failure error) {
	votes, sites := make(map[code.Shape]int), make(map[topology.SiteID]bool)
	for _, h := range holdings {
		m, err := c.firstManifest(ctx, h)
		if err == nil {
			_, err = code.New(m.Shape)
		}
		if err != nil {
			failure = err
			continue
		}
		if was != nil && m.Shape == was.Shape {
			return was.Shape, nil
		}
		votes[m.Shape]++
		sites[h.Node.Site] = true
		if votes[m.Shape] > votes[best] {
			best = m.Shape
		}
		if 2*votes[best] > len(holdings) && (was == nil || len(sites) > 1) {
			return best, nil
		}
	}
	if was != nil {
		return was.Shape, nil
	} else if len(votes) == 0 {
		return best, fmt.Errorf("no manifest can be read: %w", failure)
	}
	return best, nil
}

func (c Cluster) firstManifest(ctx context.Context, h census.Holding) (*stripe.Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	listing, err := c.listSlot(ctx, h.Node.ID, &protocol.ListRequest{Slot: h.Slot, Limit: 1})
	if err != nil {
		return nil, err
	} else if len(listing.Entries) == 0 {
		return nil, errors.New("the slot has been emptied")
	}
	q := &protocol.ManifestRequest{Slot: h.Slot, Stripe: listing.Entries[0].ID}
	manifest, err := protocol.Manifest.Call(ctx, c.Via(h.Node.Site), wire.Control, h.Node, q)
	if err != nil {
		return nil, err
	}
	return stripe.ParseManifest(*manifest)
}

// firstWritten dates the oldest stripe of the first slot that answers. It gives zero for the ledgers' files, which have no date.
func (c Cluster) firstWritten(ctx context.Context, holdings []census.Holding) time.Time {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	for _, h := range holdings {
		if l, err := c.listSlot(ctx, h.Node.ID, &protocol.ListRequest{Slot: h.Slot, Limit: 1}); err == nil && len(l.Entries) > 0 {
			if l.Entries[0].ID.Ledger() {
				break
			}
			return l.Entries[0].ID.Blob().Time()
		}
	}
	return time.Time{}
}

func (c Cluster) listSlot(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
	n := c.File.Node(id)
	return protocol.List.Call(ctx, c.Via(n.Site), wire.Control, n, q)
}

// listHolding visits the stripes of one node's slot in order. A node that fails counts as silent.
func listHolding(ctx context.Context, h census.Holding, ask listing.List, nodes *roster, visit func(stripe.Entry)) {
	p := code.Position(h.Slot.Position)
	q := listing.Query{Volume: h.Slot.Volume, Holders: []protocol.Holder{{Position: p, Node: h.Node.ID}}, Needed: code.SetOf(p)}
	for q.After != listing.End {
		page := ask.Take(ctx, q)
		if page.Reached.Empty() {
			nodes.lose(h.Node)
			return
		}
		for _, s := range page.Stripes {
			visit(s.Entry)
		}
		q.After = page.Through
	}
}

// withLatest discounts the stripes of a node if another has a later one in the same slot. A node that the slot has
// left may have more stripes than its holder, if they have been deleted since, but it has none that came later.
func (c Cluster) withLatest(ctx context.Context, holdings []census.Holding, nodes *roster) []census.Holding {
	holdings = slices.Clone(holdings)
	own, latest := make([]newest, len(holdings)), make(map[volume.Slot]newest)
	for i, h := range holdings {
		if slices.ContainsFunc(holdings, func(other census.Holding) bool { return other.Slot == h.Slot && other.Node != h.Node }) {
			listHolding(ctx, h, c.listSlot, nodes, own[i].note)
		}
		if best := latest[h.Slot]; cmp.Or(own[i].dated.Compare(best.dated), own[i].file.Compare(best.file)) > 0 {
			latest[h.Slot] = own[i]
		}
	}
	for i, h := range holdings {
		if own[i] != latest[h.Slot] {
			holdings[i].Stripes = 0
		}
	}
	recountRivals(holdings, func(h census.Holding, visit func(stripe.Entry)) { listHolding(ctx, h, c.listSlot, nodes, visit) })
	return holdings
}

// newest has a slot's last stripe with a date, and its last file of the ledgers, whose ids have none.
type newest struct{ dated, file stripe.ID }

func (n *newest) note(e stripe.Entry) {
	if !e.ID.Ledger() {
		n.dated = e.ID
		return
	}
	e.ID[0] = 0 // its kind, after which comes its place in the log
	if e.ID.Compare(n.file) > 0 {
		n.file = e.ID
	}
}
