package check

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The nodes protect a bucket with Object Lock as if it were write-once, but its versions may be deleted once their locks have ended.
// Any record of that could be forged, so a run is let go on the word of its label, which has the lock that its version had when it was
// written, and of the rows that keep any later one from a thief.

// metaOf is empty if it cannot be read.
func metaOf(l stripe.Label) catalog.Meta {
	m, _ := catalog.ParseMeta(l.Meta)
	return m
}

// slimMeta drops the headers and tags, which are kilobytes of no use here.
func slimMeta(l stripe.Label) []byte {
	m := metaOf(l)
	if m.Version == "" {
		return nil
	}
	m.Headers, m.Tags = catalog.Headers{}, nil
	return m.Encode()
}

func (r run) lock() catalog.Lock {
	return metaOf(r.Label).LockAt(r.Extent.Stripe.Blob().Time()).With(r.later)
}

// withLaterLocks gives the runs with those that their labels lack.
func (c *Checker) withLaterLocks(ctx context.Context, runs []run) ([]run, error) {
	labelled := make([]stripe.Labelled, len(runs))
	for i, r := range runs {
		labelled[i] = r.Labelled
	}
	locks, err := c.Catalog.LaterLocks(ctx, labelled)
	all := make([]run, len(locks))
	for i, l := range locks {
		all[i] = run{labelled[i], l}
	}
	return all, err
}

// version is the run's name, with its version's id if the label has one.
func (r run) version() catalog.Name {
	n := r.name()
	n.Version = metaOf(r.Label).Version
	return n
}

// splitLapsed sets apart the runs of buckets with Object Lock that have no lock in force.
func (d *Doomed) splitLapsed(ctx context.Context, runs []run) (bound, lapsed []run) {
	onlyLocked := make(map[string]bool)
	for _, r := range runs {
		bucket := r.Label.Bucket
		if _, asked := onlyLocked[bucket]; !asked {
			onlyLocked[bucket], _ = d.checker.Catalog.OnlyLocked(ctx, bucket) // in doubt it is write-once
		}
		if onlyLocked[bucket] && !d.checker.Catalog.Binds(r.lock()) {
			lapsed = append(lapsed, r)
		} else {
			bound = append(bound, r)
		}
	}
	return bound, lapsed
}

// stillUsed gives those of the runs whose stripes some version of their key lists, as after a forged release.
func (d *Doomed) stillUsed(ctx context.Context, runs []run) (used []run, _ error) {
	var versions []catalog.Name
	for _, r := range runs {
		if n := r.version(); n.Version != "" {
			versions = append(versions, n)
		}
	}
	found, err := d.checker.Catalog.Current(ctx, versions)
	if err != nil {
		return nil, err
	}
	listed := make([]bool, len(runs))
	var lookups errgroup.Group
	lookups.SetLimit(labelsAtOnce)
	for i, r := range runs {
		if n := r.version(); n.Version != "" {
			listed[i] = uses(found[n], r.Extent.Stripe)
			continue
		}
		lookups.Go(func() error {
			all, err := d.checker.Catalog.Owners(ctx, r.name(), nil)
			listed[i] = slices.ContainsFunc(all, func(e catalog.Entry) bool { return uses(catalog.Stored{Writes: e.Writes()}, r.Extent.Stripe) })
			return err
		})
	}
	err = lookups.Wait()
	for i, r := range runs {
		if listed[i] {
			used = append(used, r)
		}
	}
	return used, err
}

func bucketsOf(runs []run) stripe.Buckets {
	labels := make([]stripe.Label, len(runs))
	for i, r := range runs {
		labels[i] = r.Label
	}
	return stripe.BucketsOf(labels)
}
