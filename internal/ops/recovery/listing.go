package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	speakers = 2 // for the slots that hold the same stripes, so that one faulty node hides none, and makes none up
)

// callRoll reports the nodes that do not answer, and has doubts if a volume may hide on them.
func (r *restore) callRoll() {
	nodes := r.nodes.now()
	r.report.SilentNodes = nil
	for _, n := range nodes.Silent {
		r.report.SilentNodes = append(r.report.SilentNodes, n.Name)
	}
	slices.Sort(r.report.SilentNodes)
	if r.mapIsSound() {
		for _, s := range r.stock {
			if s.mapped && s.Everywhere().Minus(s.silent(nodes.Silent)).Minus(s.Where(nodes.Emptied)).Empty() {
				r.doubt("there are volumes of which every node is silent or on an empty disk")
			}
		}
		return
	}
	shapes := make(map[code.Shape]bool)
	for _, v := range r.header.Map.Volumes {
		shapes[v.Shape] = true
	}
	for _, s := range r.stock {
		shapes[s.Shape] = true
	}
	if err := nodes.Conclusive(r.File, slices.Collect(maps.Keys(shapes))...); err != nil {
		r.doubt("%v", err)
	}
}

// unheard names the disks that may have what the others lack.
func (r *restore) unheard() string {
	nodes := r.nodes.now()
	if len(nodes.Silent)+nodes.CountEmptied() == 0 {
		return "disks that some nodes had earlier"
	}
	return fmt.Sprintf("the %d nodes that do not answer and the %d that are on empty or other disks", len(nodes.Silent), nodes.CountEmptied())
}

// listStripes fills the inventory with the stripes of one group, in the place of the last one's.
func (r *restore) listStripes(ctx context.Context, owner stripe.Group, h horizons, savedAt time.Time) error {
	var volumes []*stock
	for _, s := range r.stock {
		s.contents, volumes = contents{horizons: h, savedAt: savedAt}, append(volumes, s)
	}
	err := inParallel(ctx, "listing the volumes", r.Progress, volumesAtOnce, volumes, func(ctx context.Context, s *stock) error {
		return s.list(ctx, r.File, r.nodes, owner, r.listSlot)
	})
	for _, s := range volumes {
		r.report.Partial += len(s.partial)
		r.report.Malformed += s.malformed
	}
	r.callRoll()
	return err
}

// list asks a few holders for each set of slots that were alike at the census, and others if those fail. It asks them
// all if the volume is changing, or if those that should be alike are not.
func (s *stock) list(ctx context.Context, c *topology.Cluster, nodes *roster, owner stripe.Group, ask listing.List) error {
	var mu sync.Mutex
	var changing bool
	owned := listing.List(func(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		q.Owner = &owner
		l, err := ask(ctx, id, q)
		if err != nil { // a connection may have ended with a restart of the node
			l, err = ask(ctx, id, q)
		}
		return l, err
	})
	askOwned := listing.List(func(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		l, err := owned(ctx, id, q)
		mu.Lock()
		defer mu.Unlock()
		changing = changing || err == nil && (l.Summary == nil || *l.Summary != s.summaries[q.Slot.Position])
		return l, err
	})
	others := s.listRivals(ctx, owned, nodes)
	for after := (stripe.ID{}); after != listing.End; {
		roll, all := nodes.now(), changing
		speakFor := s.speakers(roll.Silent, all)
		q := listing.Query{Volume: s.ID, After: after}
		for p := range speakFor {
			q.Holders, q.Needed = append(q.Holders, protocol.Holder{Position: p, Node: s.Nodes[p]}), q.Needed.With(p)
		}
		page := askOwned.Take(ctx, q)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for p := range q.Needed.Minus(page.Reached).All() {
			nodes.lose(c.Node(s.Nodes[p]))
		}
		changing = changing || page.Reached == q.Needed && speakersDiffer(page, speakFor)
		if page.Reached != q.Needed || changing != all {
			continue
		}
		h := s.hear(c, roll)
		s.stripes = slices.Grow(s.stripes, len(page.Stripes))
		for _, found := range others.addTo(page, after) {
			for p := range found.Has.All() {
				found.Has = found.Has.Union(speakFor[p])
			}
			own := found.ID.Blob().Group() == owner
			disputed := own && s.disputes(found, others[found.Entry], h.of(found.ID))
			if disputed && found.ID.Verdict() {
				s.strayVerdict = found.ID.Blob().Time()
			}
			switch {
			case disputed && !found.ID.Verdict():
				s.disputed, s.partial = true, append(s.partial, partial{found.ID, unseen}) // a doubt only if a record or a verdict names it
			case !own || !found.Possible(s.Code()):
				s.malformed++
			default:
				s.noteWithRivals(found, others[found.Entry], h.of(found.ID))
			}
		}
		after = page.Through
	}
	s.heard, s.held = s.hear(c, nodes.now()), s.answering(nodes.now().Silent)
	return nil
}

func (s *stock) silent(nodes []*topology.Process) code.Set {
	return s.Where(func(id topology.NodeID) bool {
		return slices.ContainsFunc(nodes, func(n *topology.Process) bool { return n.ID == id })
	})
}

func (s *stock) answering(silent []*topology.Process) code.Set { return s.held.Minus(s.silent(silent)) }

// speakers gives the positions to ask, and for each those that it speaks for.
func (s *stock) speakers(silent []*topology.Process, all bool) map[code.Position]code.Set {
	alike := make(map[protocol.Summary][]code.Position)
	for p := range s.answering(silent).All() {
		alike[s.summaries[p]] = append(alike[s.summaries[p]], p)
	}
	speakFor := make(map[code.Position]code.Set)
	for _, positions := range alike {
		for i := range positions {
			p := positions[(int(s.ID)+i)%len(positions)] // so that volumes do not all pick the same
			if all {
				speakFor[p] = code.SetOf(p)
			} else if i < speakers {
				speakFor[p] = code.SetOf(positions...)
			}
		}
	}
	return speakFor
}

func speakersDiffer(page listing.Page, speakFor map[code.Position]code.Set) bool {
	return slices.ContainsFunc(page.Stripes, func(s listing.Stripe) bool {
		for p := range s.Has.All() {
			if !speakFor[p].Intersect(page.Reached).Minus(s.Has).Empty() {
				return true
			}
		}
		return false
	})
}
