package reclaim

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	listsAtOnce = 8
	leastRun    = 4096 // stripes that are compared at once

	// A reference shows that a blob was committed, but not that its owner still lists each stripe. That can be
	// untrue without a word in the log if a gateway died at the wrong moment. So each pass also asks the owners of
	// about inDepth stripes, in rotation, and none waits more than longestRotation passes.
	inDepth         = 100_000
	longestRotation = 64

	// mostLone is how many stripes one node may add to a pass, in pages that it fills by itself, if the catalog knows nothing of them.
	// After that such pages are taken without it, since its list may never end. Later passes find the rest of its garbage.
	mostLone = mostSuspects / 2

	mostLeftovers = 1 << 20
)

// auditor goes through all the site's stripes once in AuditEvery. It finds those that nothing refers to, and
// fragments that a node lacks without knowing it.
type auditor struct {
	*Reclaimer
	sweep *sweep    // nil between passes, and after an error
	due   time.Time // the next run

	leftovers map[stripe.ID]bool      // of this pass: on too few nodes to be of an object. The Reclaimer's lock guards it
	lone      map[topology.NodeID]int // likewise: see mostLone
}

func (a *auditor) audit(ctx context.Context) error {
	ctx = access.Unarchived(ctx) // it only raises suspicions
	for ctx.Err() == nil {
		p, every := a.saved(), a.Cluster().Timing.AuditEvery
		a.mu.Lock()
		stripes := a.stripes
		a.mu.Unlock()
		between := p.Through == stripe.ID{}
		if between && p.Served-p.PassBegan < every || time.Now().Before(a.due) || stripes == 0 || !a.mostAnswer() {
			return nil
		}
		if between {
			a.leftovers, a.lone = nil, nil
		}
		if a.sweep == nil {
			a.sweep = newSweep(slices.Collect(maps.Keys(a.Map.Snapshot().Volumes)), p.Through)
		}
		began, rotation := time.Now(), uint64(min(1+stripes/inDepth, longestRotation))
		n, through, err := a.run(ctx, func(b stripe.Blob) bool { return xxh3.Hash(b[:])%rotation == p.Passes%rotation })
		if err != nil {
			a.sweep = nil
			return err
		}
		a.mu.Lock()
		if between {
			a.progress.PassBegan = p.Served
		}
		a.progress.Through, a.progress.Audited = through, p.Audited+int64(n)
		if through == listing.End {
			a.progress.Through, a.progress.Audited, a.progress.Passes, a.sweep = stripe.ID{}, 0, p.Passes+1, nil
		}
		a.mu.Unlock()
		if a.sweep == nil {
			return nil
		}
		if lateFrom := began.Add(-2 * tick); a.due.Before(lateFrom) {
			a.due = lateFrom // waiting for a tick is made up for, but no outage is
		}
		a.due = a.due.Add(time.Duration(float64(every) * min(1, float64(n)/float64(stripes))))
	}
	return nil
}

// mostAnswer keeps a pass from running through volumes that cannot be listed, as when a leader is new.
func (a *auditor) mostAnswer() bool {
	nodes := a.Cluster().Sites[a.Self.Site].Nodes
	answering := slices.DeleteFunc(slices.Clone(nodes), func(n *topology.Process) bool { return !a.Site.Answers(n.ID) })
	if 2*len(answering) > len(nodes) {
		return true
	}
	holders := a.holders() // dead nodes stay in the cluster file, long after their slots have gone
	return 2*len(slices.DeleteFunc(answering, func(n *topology.Process) bool { return !holders[n.ID] })) > len(holders)
}

// run compares the sweep's next stripes with the catalog's references.
func (a *auditor) run(ctx context.Context, sampled func(stripe.Blob) bool) (n int, through stripe.ID, _ error) {
	var refs []stripe.Ref
	for len(refs) < leastRun && through != listing.End {
		var mu sync.Mutex
		lists, ctx := errgroup.WithContext(ctx)
		lists.SetLimit(listsAtOnce)
		for _, q := range a.sweep.wanted() {
			lists.Go(func() error {
				ids, through, err := a.page(ctx, q, sampled)
				mu.Lock()
				defer mu.Unlock()
				a.sweep.add(q, ids, through)
				return err
			})
		}
		if err := lists.Wait(); err != nil {
			return 0, through, err
		}
		var more []stripe.Ref
		more, through = a.sweep.take()
		refs = append(refs, more...)
	}
	a.mu.Lock()
	for _, ref := range refs {
		if !a.leftovers[ref.ID] { // which may be made up, and so must not set the pace
			n++
		}
	}
	a.mu.Unlock()
	a.freeVerdicts(ctx, refs)
	unclaimed, err := a.Catalog.Unclaimed(ctx, idsOf(refs))
	if err != nil {
		return n, through, err
	}
	slices.SortFunc(unclaimed, stripe.ID.Compare)
	var claimed []stripe.Ref
	for _, ref := range refs {
		if _, found := slices.BinarySearchFunc(unclaimed, ref.ID, stripe.ID.Compare); found {
			a.suspectUnlessHarmless(ref)
		} else {
			claimed = append(claimed, ref)
		}
	}
	_, err = a.stillDead(ctx, a.Reprieves.among(claimed)) // a restore may have given them owners
	return n, through, err
}

// page lists part of a volume, but for the writes that may still be going. It asks the catalog at once about
// the stripes that some node lacks, and about those in the sample.
func (a *auditor) page(
	ctx context.Context, q listing.Query, sampled func(stripe.Blob) bool,
) (ids []stripe.ID, through stripe.ID, _ error) {
	v := a.Map.Snapshot().Volumes[q.Volume]
	if v == nil {
		return nil, listing.End, nil
	}
	ours := v.Positions(a.Self.Site)
	list, _ := a.survey(v, &q)
	now, young := a.Clock.Now(), a.Cluster().Timing.AbandonAfter
	page := list.Take(ctx, q)
	if spent := a.charge(q.Holders, page.Lone, 0); !spent.Empty() {
		q.Holders = slices.DeleteFunc(q.Holders, func(h protocol.Holder) bool { return spent.Has(h.Position) })
		page = list.Take(ctx, q)
	}
	page.Reached = page.Reached.Intersect(ours)
	a.completeFiles(ctx, v, page)
	lacking := make(map[stripe.ID]code.Set)
	for _, s := range page.Stripes {
		if s.ID.Ledger() || now.Sub(s.ID.Blob().Time()).Abs() <= young {
			continue
		}
		ids = append(ids, s.ID)
		if 2*s.Has.Len() < page.Reached.Len() {
			a.noteLeftover(s.ID)
		}
		if s.ID.Reserved() {
			continue
		}
		if lacks := page.Reached.Minus(s.Has); !lacks.Empty() || sampled(s.ID.Blob()) || !page.Lone.Empty() {
			lacking[s.ID] = lacks
		}
	}
	fates, err := a.Catalog.Fates(ctx, slices.Collect(maps.Keys(lacking)), a.abandoned())
	if err != nil {
		return nil, q.After, err
	}
	a.conclude(v, lacking, fates)
	unknown := len(page.Stripes)
	for id := range lacking {
		if fates[id] == catalog.Alive || fates[id] == catalog.Disowned {
			unknown--
		}
	}
	a.charge(q.Holders, page.Lone, unknown)
	return ids, page.Through, ctx.Err()
}

func (a *auditor) noteLeftover(id stripe.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leftovers == nil {
		a.leftovers = make(map[stripe.ID]bool)
	}
	if len(a.leftovers) < mostLeftovers {
		a.leftovers[id] = true
	}
}

// charge counts stripes against the holders at some positions, and gives those of them that have had mostLone.
func (a *auditor) charge(holders []protocol.Holder, lone code.Set, stripes int) (spent code.Set) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lone == nil {
		a.lone = make(map[topology.NodeID]int)
	}
	for _, h := range holders {
		if lone.Has(h.Position) {
			a.lone[h.Node] += stripes
			if a.lone[h.Node] >= mostLone {
				spent = spent.With(h.Position)
			}
		}
	}
	return spent
}

func (a *auditor) conclude(v *volume.Volume, lacking map[stripe.ID]code.Set, fates map[stripe.ID]catalog.Fate) {
	var unverified code.Set
	for id, lacks := range lacking {
		if fates[id] == catalog.Alive {
			unverified = unverified.Union(lacks)
		} else {
			a.suspectUnlessHarmless(stripe.Ref{ID: id, Volume: v.ID})
		}
	}
	for p := range unverified.All() {
		a.Site.Unverify(v, p)
	}
}

func idsOf(refs []stripe.Ref) []stripe.ID {
	ids := make([]stripe.ID, len(refs))
	for i, ref := range refs {
		ids[i] = ref.ID
	}
	return ids
}
