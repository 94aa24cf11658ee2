package check

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	lostKey      = "check/lost"
	unwantedKey  = "check/unwanted" // see Dismiss
	mostUnwanted = 20 * mostListed

	unreferencedAction = "To bring them back, run `regrow restore --lost-objects`. " +
		"If their clients got no success, as when a gateway dies, `regrow reclaim resume` ends this warning."
)

// Accountant goes through the catalog's references, again and again. It finds the objects that have lost their records in
// stripes which others keep alive, and which therefore no audit sees. It keeps their names beside the Register.
type Accountant struct {
	*Checker
	Records clustermap.Records
	Labels  func(context.Context, protocol.QuarantinedStripe, ...uint32) ([]stripe.Labelled, error)
	Now     func() time.Time // the cluster's
}

// Rate leaves the ledger alone for two thirds of the time.
func (a Accountant) Rate() jobs.Rate {
	every := a.Cluster().Timing.AuditEvery
	return jobs.Rate{RestRatio: 2, BetweenPasses: every, Most: every}
}

// Step has a catalog.Accounting as its cursor.
func (a Accountant) Step(ctx context.Context, cursor []byte) (jobs.Progress, error) {
	var at catalog.Accounting
	if cbor.Unmarshal(cursor, &at) != nil {
		at = catalog.Accounting{}
	}
	began := time.Now()
	at, short, done, err := a.Catalog.Account(ctx, at)
	if err == nil && (len(short) > 0 || done) {
		err = a.enter(ctx, a.runsBeside(ctx, short))
	}
	progress := jobs.Progress{Finished: done, Busy: time.Since(began)}
	if err == nil {
		progress.Cursor, err = cbor.Marshal(at)
	}
	return progress, err
}

// runsBeside gives all the runs of some extents' stripes. What cannot be read is left to the next pass.
func (a Accountant) runsBeside(ctx context.Context, extents []stripe.Extent) (runs []catalog.Run) {
	for _, e := range extents {
		v := a.Map.Snapshot().Volumes[e.Volume]
		if v == nil {
			continue
		}
		labels, _ := a.Labels(ctx, protocol.QuarantinedStripe{Ref: e.Ref(), Length: e.PartSize * uint32(v.Code().Parts())})
		overdue := a.Now().Sub(e.Stripe.Blob().Time()) > a.Cluster().Timing.AbandonAfter
		for _, l := range labels {
			if r := (run{Labelled: l}); r.ends() {
				runs = append(runs, catalog.Run{Name: r.name(), Extent: r.Extent, Packed: r.Label.Origin != nil, Overdue: overdue})
			}
		}
	}
	return runs
}

// enter lists the lost ones among some runs, as far as there is room, and drops those that are lost no more.
func (a Accountant) enter(ctx context.Context, runs []catalog.Run) error {
	var listed []catalog.Run
	if err := a.Records.Read(ctx, lostKey, &listed); err != nil {
		return err
	}
	lost, err := a.lostAmong(ctx, slices.Concat(listed, runs))
	if err != nil || len(listed)+len(lost) == 0 {
		return err
	}
	return clustermap.UpdateRecord(ctx, a.Records, lostKey, func(now []catalog.Run) []catalog.Run {
		next := append(slices.DeleteFunc(slices.Clone(now), func(r catalog.Run) bool { return slices.Contains(listed, r) }), lost...)
		slices.SortFunc(next, func(x, y catalog.Run) int {
			return cmp.Or(x.Extent.Stripe.Compare(y.Extent.Stripe), cmp.Compare(x.Extent.Offset, y.Extent.Offset))
		})
		next = slices.Compact(next)
		return next[:min(len(next), mostListed)]
	})
}

// lostAmong leaves out what an operator has dismissed.
func (a Accountant) lostAmong(ctx context.Context, runs []catalog.Run) ([]catalog.Run, error) {
	if len(runs) == 0 {
		return nil, nil
	}
	var unwanted []stripe.Extent
	if err := a.Records.Read(ctx, unwantedKey, &unwanted); err != nil {
		return nil, err
	}
	return a.Catalog.LostAmong(ctx, slices.DeleteFunc(slices.Clone(runs), func(r catalog.Run) bool { return slices.Contains(unwanted, r.Extent) }))
}

// Dismiss ends the Accountant's warning about the runs that it names now. Only the latest so many are remembered.
func Dismiss(ctx context.Context, records clustermap.Records) error {
	var listed []catalog.Run
	if err := records.Read(ctx, lostKey, &listed); err != nil || len(listed) == 0 {
		return err
	}
	return clustermap.UpdateRecord(ctx, records, unwantedKey, func(unwanted []stripe.Extent) []stripe.Extent {
		for _, r := range listed {
			if !slices.Contains(unwanted, r.Extent) {
				unwanted = append(unwanted, r.Extent)
			}
		}
		return unwanted[max(0, len(unwanted)-mostUnwanted):]
	})
}

// Report adds those that are still lost to a status, after Doomed has added its own.
func (a Accountant) Report(ctx context.Context, s *report.Status) {
	var lost []catalog.Run
	if a.Records.Read(ctx, lostKey, &lost) != nil { // the status says already that the map does not answer
		return
	}
	if still, err := a.lostAmong(ctx, lost); err == nil {
		lost = still
	}
	if len(lost) == 0 {
		return
	}
	var names []string
	for _, r := range lost {
		names = append(names, r.Name.String())
	}
	slices.Sort(names)
	s.Check.Unreferenced = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Check.Unreferenced, names))))
	s.Add(report.Problem{
		Kind: report.UnreferencedObjects, Severity: report.Warning,
		Text: "Small objects that no record says were deleted are not in the catalog. " +
			"Their bytes are kept while other objects share their stripes." + among(slices.Compact(names)),
		Action: unreferencedAction,
	})
}
