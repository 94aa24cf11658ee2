package healer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// failure is a live stripe that a batch did not rebuild.
type failure struct {
	stripe.Entry
	wanted, lacks code.Set
	reason        string
}

func failuresOf(q *protocol.RebuildRequest, wanted code.Set, answer *protocol.Rebuilt) (failures []failure) {
	for _, s := range q.Stripes {
		if i := slices.Index(answer.Failed, s.ID); i >= 0 {
			f := failure{Entry: s, wanted: wanted, reason: answer.Reason}
			if i < len(answer.Lacks) {
				f.lacks = answer.Lacks[i]
			}
			failures = append(failures, f)
		}
	}
	return failures
}

// salvage copies the failed stripes' fragments from the nodes that held the wanted slots before, and says
// whether that got any.
func (h *leader) salvage(ctx context.Context, j *job, failures []failure) (got bool) {
	v, destined := j.volume, j.volume.Destined(h.site)
	for p := range j.duties {
		var stripes []stripe.Entry
		for _, f := range failures {
			if f.wanted.Has(p) {
				stripes = append(stripes, f.Entry)
			}
		}
		if len(stripes) == 0 {
			continue
		}
		for _, former := range h.formerHolders(v.Slot(p), destined[p]) {
			for rest := stripes; len(rest) > 0; {
				n, _ := schedule.Batching{Intake: 1, MostStripes: protocol.MaxCuts, MostBytes: protocol.MaxPieceBytes / 2}.Take(rest)
				answer, err := h.handOut(ctx, destined[p], &protocol.RebuildRequest{
					Volume: v.Through(p, former), Wanted: []protocol.Holder{{Position: p, Node: destined[p]}}, Stripes: rest[:n],
					Unusable: v.Everywhere().Without(p),
				})
				got, rest = got || err == nil && len(answer.Failed) < n, rest[n:]
			}
		}
	}
	return got
}

func (h *leader) formerHolders(slot volume.Slot, holder topology.NodeID) (former []topology.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, n := range h.nodes {
		if id != holder && n.state() < schedule.Silent && n.slots[slot].Stripes > 0 {
			former = append(former, id)
		}
	}
	return former
}

// excuse adds to the job's findings the failures that waiting would not cure, and gives an error if there are others.
func (h *leader) excuse(j *job, failures []failure) error {
	if len(failures) == 0 {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	v, w, standings := j.volume, h.workOn(j.volume.ID), h.Map.Snapshot().Nodes
	gone := v.Where(func(n topology.NodeID) bool { return standings[n].Dead || h.Cluster().Node(n) == nil })
	if w.failing.IsZero() {
		w.failing = time.Now()
	} else if time.Since(w.failing) >= h.Cluster().Timing.DeadAfter {
		gone = gone.Union(j.Unusable) // nobody declares the nodes of a site dead while it is cut off
	}
	destined := v.Destined(h.site)
	failures = slices.DeleteFunc(failures, func(f failure) bool {
		s, gone := volume.Stripe{ID: f.ID, Length: f.Length}, gone.Union(f.lacks)
		for p := range f.wanted.All() {
			if destined[p] == v.Nodes[p] {
				gone = gone.With(p)
			}
		}
		excused := v.Excuses(s, f.wanted, gone)
		if excused {
			j.findings.Add(v, s, f.wanted)
		}
		return excused
	})
	if len(failures) > 0 {
		return fmt.Errorf("%d stripes cannot be rebuilt yet: %s", len(failures), failures[0].reason)
	}
	return nil
}
