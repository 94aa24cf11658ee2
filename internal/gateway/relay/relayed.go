package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// relay makes another site's fragments from this site's share and the other sites' sums: see code.Relay. It plans by its
// own map, so the asker chooses only the fragments and the helpers to do without. It checks nothing:
// the asker holds each fragment against its digest, and fetches for itself whatever is wrong or missing.
func (r *Relay) relay(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
	v, carried, err := r.carried(q)
	if err != nil {
		return nil, err
	}
	planner := func(s code.Situation) (*code.Plan, error) { return v.Code().PlanRelay(carried, s) }
	plan, err := planner(code.Situation{Site: v.Index(r.Site), Unusable: q.Relay.Unusable, Prices: v.Prices(r.Cluster())})
	if err != nil {
		return nil, err
	}
	for _, source := range plan.Sources {
		if site := v.Sites[source.Site]; !r.reaches(site) { // or the others would send their sums for nothing
			return nil, fmt.Errorf("this site does not reach %s", r.Cluster().Sites[site].Name)
		}
	}
	intake := int(math.Ceil(plan.Intake(v.Index(r.Site)) * float64(v.Code().Parts()*q.Batch.RowBytes())))
	release, err := r.intake.Take(ctx, intake)
	if err != nil {
		return nil, err
	}
	defer release()

	pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Source)}
	task := gather.Task{Volume: v, Batch: q.Batch, Plan: planner, Unusable: q.Relay.Unusable, Memory: intake, Frugal: true}
	free := pieces.Borrow(answerBytes(q))
	for _, cut := range q.Batch.Cuts {
		size := plan.Finish.Outputs() * int(cut.Length)
		task.Out, free = append(task.Out, free[:size]), free[size:]
	}
	gatherer := r.Gatherer()
	gatherer.Far = func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
		q.ForRelay = true
		return r.relayed.through(ctx, q, r.fetch)
	}
	result := gatherer.Run(ctx, task)
	r.totals.Add(report.Totals{SameSiteBytes: int64(result.NearBytes)})
	for i, out := range task.Out {
		if result.Errs[i] != nil {
			pieces.Lacks = append(pieces.Lacks, protocol.Lack{Cut: i})
		} else {
			pieces.Chunks = append(pieces.Chunks, out)
		}
	}
	if q.Batch.Manifests {
		pieces.Manifests, pieces.Givers = result.Manifests, result.Givers
	}
	return pieces, nil
}

// turns is how many of the transfers under way on a link an answer counts for. Those that share a link end together, and the
// next link of a relay idles until then. So one that takes the link long goes alone, and only short ones share it, for TCP's sake.
func (r *Relay) turns(q *protocol.SumRequest, size int) int {
	if r.budget(q.To) > 0 && r.ownerLateBy(q.To) > 0 { // the few that had a turn would spend it waiting, and leave the link idle
		return 0
	}
	const long = 0.1 // seconds
	if (q.Relay != nil || q.ForRelay) && r.budget(q.To) > 0 && float64(size) > long*float64(r.budget(q.To)) {
		return relaysAtOnce
	}
	return 1
}

// reaches says whether a site is this one, or has a gateway that answers.
func (r *Relay) reaches(site topology.SiteID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, seen := r.views[site]
	return seen
}

// carried gives the fragments that a relay is asked for, which must be whole ones of the asker's site.
func (r *Relay) carried(q *protocol.SumRequest) (_ *volume.Volume, carried code.Set, _ error) {
	v := r.Map.Snapshot().Volumes[q.Batch.Volume]
	source, err := code.ParseSource(q.Source)
	if err != nil || v == nil || v.SeenBy(q.To).Index(r.Site) < 0 || !v.Touches(q.To) || q.To == r.Site {
		return nil, carried, errors.New("the map has no such volume in this site and the asker's")
	}
	v = v.SeenBy(q.To)
	carried = gather.Helpers(source).Intersect(v.Positions(q.To))
	whole := q.Batch.Fold == nil && q.Slack == code.Slack{} && q.Batch.Parts == v.Code().Parts()
	if whole && !carried.Empty() && q.Batch.Class == pace.Repair {
		if recipe, _ := v.Code().Copies(carried).MarshalBinary(); bytes.Equal(recipe, q.Source) {
			return v, carried, nil
		}
	}
	return nil, carried, errors.New("a relay makes only whole fragments of the asker's site, for repair")
}
