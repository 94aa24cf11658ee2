package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	labelsAtOnce    = 16
	labelsKept      = 16 * protocol.MostQuarantinedReported
	rereadAfter     = time.Minute // a stripe that could not be read
	mostNamed       = 1000
	comparisonsKept = 16 * mostNamed
	// unreadFor is how long a write-once stripe must have been unreadable for a warning. One failed read says little.
	unreadFor = 5 * time.Minute
)

const writeOnceFate = "Those that a record has released are erased when their grace period ends, " +
	"and the others wait for `regrow reclaim resume`."

// Doomed goes the other way, from the disks to the catalog. It names the objects that the healers are going to erase
// although no record, or none that can be trusted, says to. Only the stripes' own labels still know them.
type Doomed struct {
	checker *Checker
	now     func() time.Time
	labels  func(context.Context, protocol.QuarantinedStripe, ...uint32) ([]stripe.Labelled, error)
	read    *lru.Cache[protocol.QuarantinedStripe, reading] // not by the stripe alone, since a wrong length makes it unreadable

	duplicates *duplicates

	mu     sync.Mutex // to claim stripes in recent
	recent *lru.Cache[examined, *verdict]
}

type reading struct {
	runs  []run
	noKey error // says nothing about the stripe
	failure
}

// failure is zero for a read that has succeeded.
type failure struct {
	failed time.Time
	since  time.Time // it has failed, although the nodes may have enough of it
}

func (f failure) again(now time.Time) failure { return failure{now, cmp.Or(f.since, now)} }

func (f failure) lasting() bool { return !f.since.IsZero() && f.failed.Sub(f.since) >= unreadFor }

func (f failure) retryDue(now time.Time) bool {
	return !f.failed.IsZero() && now.Sub(f.failed) >= rereadAfter
}

type run struct {
	stripe.Labelled
	later catalog.Lock // see withLaterLocks
}

func (r run) name() catalog.Name { return catalog.Name{Bucket: r.Label.Bucket, Key: r.Label.Key} }

func (r run) part() catalog.PartName {
	return catalog.PartName{Name: r.name(), Upload: r.Label.Upload, Part: r.Label.Part}
}

// ends says that it was the last thing to be stored for an object, which was whole then.
func (r run) ends() bool {
	return r.Label.Last && (r.Label.Upload == "" || r.Label.Part == catalog.TracePart)
}

// NewDoomed takes the function that reads a stripe's labels while a status waits, and an archive for reading in the background.
func NewDoomed(c *Checker, labels func(context.Context, protocol.QuarantinedStripe, ...uint32) ([]stripe.Labelled, error), background Archive) *Doomed {
	read, _ := lru.New[protocol.QuarantinedStripe, reading](labelsKept) // fails only for a size below 1
	found, _ := lru.New[stripe.Extent, comparison](comparisonsKept)
	recent, _ := lru.New[examined, *verdict](verdictsKept)
	protected, _ := lru.New[protection, time.Time](labelsKept)
	return &Doomed{checker: c, now: time.Now, labels: labels, read: read, recent: recent, duplicates: &duplicates{
		checker: c, archive: background, now: time.Now, found: found, protected: protected,
		wake: make(chan chan struct{}), waiting: make(map[list][]pair),
	}}
}

// Run makes the comparisons that Report asks for, until ctx ends.
func (d *Doomed) Run(ctx context.Context) { d.duplicates.work(ctx) }

// Report adds them to a status. What it cannot read before ctx ends is left for the next one.
//
// A healer may lie, so each site's lists are read on their own: none can displace another's, or use up its time.
func (d *Doomed) Report(ctx context.Context, sites []*protocol.SiteReport, s *report.Status) {
	var lost, reprieved, unexplained, conflicting []run
	var manyLost bool
	unread, hidden := make(map[stripe.ID]bool), make(map[stripe.Ref]int)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for site, r := range sites {
		if r == nil || len(r.Lost)+len(r.Reprieved)+len(r.Suspected) == 0 {
			continue
		}
		manyLost = manyLost || len(r.Lost) >= protocol.MostQuarantinedReported
		wg.Go(func() {
			whole := d.withoutTwins(ctx, d.objectsAmong(ctx, d.runs(ctx, r.Lost)))
			suspected := d.runs(ctx, r.Suspected) // apart, so that harmless ones cannot crowd them out
			odd, differing := d.unexplained(ctx, list{site, true}, suspected)
			sampled := d.runs(ctx, r.Reprieved)
			moreOdd, moreDiffering := d.unexplained(ctx, list{site, false}, sampled)
			given := slices.Concat(suspected, sampled)
			odd, differing = slices.Concat(odd, moreOdd), slices.Concat(differing, moreDiffering)
			mu.Lock()
			defer mu.Unlock()
			for _, s := range slices.Concat(bounded(r.Suspected), bounded(r.Reprieved)) {
				if last, _ := d.read.Peek(s); last.lasting() {
					unread[s.Ref.ID] = true
				}
			}
			for ref := range d.unreadable(r.Lost) {
				hidden[ref]++
			}
			lost, reprieved, unexplained = append(lost, whole...), append(reprieved, given...), append(unexplained, odd...)
			conflicting = append(conflicting, differing...)
		})
	}
	wg.Wait()
	// Labels are read from the nodes that the map names, and a healer can forge that. What all sites but one have is not torn.
	maps.DeleteFunc(hidden, func(ref stripe.Ref, sites int) bool {
		v := d.checker.Map.Snapshot().Volumes[ref.Volume]
		return v == nil || sites < len(v.Sites)-1
	})
	s.Check.Unreferenced = namesOf(lost)
	if names := s.Check.Unreferenced; len(names) > 0 || manyLost || len(hidden) > 0 {
		s.Add(report.Problem{
			Kind: report.UnreferencedObjects, Severity: report.Warning,
			Text: "Objects that are whole on the nodes, and that no record says were deleted or given up, are not in the catalog. " +
				"They are erased when their grace period ends, unless their bucket is write-once or they are older than an accepted loss." + among(names),
			Action: unreferencedAction,
		})
	}
	s.Check.WriteOnce = namesOf(reprieved)
	if names := namesOf(unexplained); len(names)+len(unread) > 0 {
		var nameless string
		if len(unread) > 0 {
			nameless = fmt.Sprintf(" Of %d such stripes the labels cannot be read, so nobody can tell whose they are.", len(unread))
		}
		s.Add(report.Problem{
			Kind: report.ErasingWriteOnce, Severity: report.Warning,
			Text: "The metadata has given up objects of write-once buckets, or locked ones. " + writeOnceFate + nameless + among(names),
			Action: "Unless those writes failed, or an owner ended their locks early, records were forged. Replace the certificates (docs/security.md), " +
				"and run `regrow restore --lost-objects`.",
		})
	}
	if names := namesOf(conflicting); len(names) > 0 {
		s.Add(report.Problem{
			Kind: report.ConflictingWriteOnce, Severity: report.Warning,
			Text: "Keys of write-once or locked buckets cannot be shown to have the bytes of another write to them. " +
				writeOnceFate + among(names),
			Action: "A write that failed, was aborted or lost a race leaves this, as does a lock that was ended early, but so does a forged record. Check that the keys have " +
				"what their clients stored. If not, replace the certificates (docs/security.md), " +
				"and run `regrow restore --lost-objects`.",
		})
	}
}

// bounded cuts a healer's list to the length that it may have.
func bounded(stripes []protocol.QuarantinedStripe) []protocol.QuarantinedStripe {
	return stripes[:min(len(stripes), protocol.MostQuarantinedReported)]
}

// objectsAmong leaves out pieces, and the objects that have left a shared stripe. If the catalog cannot say, none has.
func (d *Doomed) objectsAmong(ctx context.Context, runs []run) []run {
	var shared []stripe.Extent
	for _, r := range runs {
		if r.Extent.Sharers > 1 {
			shared = append(shared, r.Extent)
		}
	}
	var left map[stripe.Extent]bool
	if len(shared) > 0 {
		left, _ = d.checker.Catalog.Vacated(ctx, shared)
	}
	return slices.DeleteFunc(runs, func(r run) bool { return !r.ends() || left[r.Extent] })
}

// unreadable gives those of the stripes whose labels the map's nodes lack, or have not given for long.
func (d *Doomed) unreadable(stripes []protocol.QuarantinedStripe) map[stripe.Ref]bool {
	refs := make(map[stripe.Ref]bool)
	for _, s := range bounded(stripes) {
		last, _ := d.read.Peek(s)
		if len(last.runs) == 0 && !last.failed.IsZero() && (last.since.IsZero() || last.lasting()) {
			refs[s.Ref] = true
		}
	}
	return refs
}

// unexplained leaves out only what loses nothing: bytes that the key has in other stripes, after a second attempt or recoding.
func (d *Doomed) unexplained(ctx context.Context, from list, runs []run) (odd, differing []run) {
	if len(runs) > mostNamed { // others each minute, so that none can hide behind its stripe's first
		first := int(d.now().Unix()/60) * mostNamed % len(runs)
		runs = slices.Concat(runs[first:], runs[:first])[:mostNamed]
	}
	bound, err := d.checker.withLaterLocks(ctx, runs)
	if !from.suspected { // if one of those is wanted after all, an examination makes it a suspect
		bound, _ = d.splitLapsed(ctx, bound)
	}
	var replaced []pair
	if err == nil {
		odd, differing, replaced, err = d.byTheirKeys(ctx, bound)
	}
	if err != nil && from.suspected {
		return runs, nil // an examination has found fault with each
	} else if err != nil {
		return nil, nil // nothing is known against a sample, and none is erased until it has been examined
	}
	stolen, other := d.duplicates.judge(ctx, from, replaced)
	return append(odd, stolen...), append(differing, other...)
}

// byTheirKeys sorts runs by what the catalog has under their keys, or in their open uploads. Only the bytes can tell about the replaced ones.
// A piece whose key is absent is most likely of an aborted upload, but a thief can make a finished object look like one.
func (d *Doomed) byTheirKeys(ctx context.Context, runs []run) (odd, differing []run, replaced []pair, _ error) {
	var names []catalog.Name
	for _, r := range runs {
		names = append(names, slices.Compact([]catalog.Name{r.version(), r.name()})...)
	}
	current, err := d.checker.Catalog.Current(ctx, names)
	if err != nil {
		return nil, nil, nil, err
	}
	var unfinished []catalog.PartName
	for _, r := range runs {
		if current[r.version()].Revision == 0 {
			unfinished = append(unfinished, r.part())
		}
	}
	parts, err := d.checker.Catalog.OpenParts(ctx, unfinished)
	if err != nil {
		return nil, nil, nil, err
	}
	hashes := make(map[catalog.Name]recordHash)
	for name, o := range current {
		hashes[name] = hashOf(o)
	}
	for _, r := range runs {
		name := r.version()
		if current[name].Revision == 0 { // a write that failed may have been sent again, and got another id
			name = r.name()
		}
		o, hash := current[name], hashes[name]
		if part, open := parts[r.part()]; open {
			o, hash = part, hashOf(part)
		}
		switch {
		case o.Revision == 0 && !r.ends():
			differing = append(differing, r)
		case o.Revision == 0 || uses(o, r.Extent.Stripe):
			odd = append(odd, r)
		default:
			replaced = append(replaced, pairOf(r, o, hash))
		}
	}
	return odd, differing, replaced, nil
}

func uses(o catalog.Stored, id stripe.ID) bool {
	return slices.ContainsFunc(o.Writes, func(w catalog.Write) bool {
		return slices.ContainsFunc(w.Extents, func(e stripe.Extent) bool { return e.Stripe == id })
	})
}

func namesOf(runs []run) []string {
	names := make([]string, len(runs))
	for i, r := range runs {
		names[i] = r.name().String()
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), mostNamed)]
}

func among(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return " Among them are " + quote(names)
}

func (d *Doomed) runs(ctx context.Context, stripes []protocol.QuarantinedStripe) []run {
	stripes = bounded(stripes)
	found := make([][]run, len(stripes))
	var reads errgroup.Group
	reads.SetLimit(labelsAtOnce)
	for i, s := range stripes {
		reads.Go(func() error {
			found[i] = d.readOnce(ctx, s).runs
			return nil
		})
	}
	reads.Wait()
	return slices.Concat(found...)
}

func (d *Doomed) readOnce(ctx context.Context, s protocol.QuarantinedStripe) reading {
	r, known := d.read.Get(s)
	if ctx.Err() != nil || known && !r.retryDue(d.now()) {
		return r
	}
	labels, err := d.labels(ctx, s)
	last := r.failure
	r = reading{}
	if errors.Is(err, stripe.ErrNoKey) {
		r.noKey = err
	}
	incomplete := err != nil || len(labels) == 0
	if incomplete && !d.checker.torn(ctx, s.Ref) {
		r.failure = last.again(d.now())
	} else if incomplete {
		r.failed = d.now()
	}
	for _, l := range labels {
		l.Label.Meta = slimMeta(l.Label)
		r.runs = append(r.runs, run{Labelled: l})
	}
	if ctx.Err() == nil {
		d.read.Add(s, r)
	}
	return r
}

// torn says that the nodes lack so much of a stripe that it cannot be of an object, as after a write that failed.
func (c *Checker) torn(ctx context.Context, ref stripe.Ref) bool {
	o := catalog.Stored{Extents: []stripe.Extent{{Stripe: ref.ID, Volume: ref.Volume}}}
	seen := c.Look(ctx, []catalog.Stored{o}, protocol.InIndex, nil)
	v := seen.Volumes[ref.Volume]
	return v != nil && !v.Code().Decodable(v.Code().BeyondSpares(seen.Lacking[ref.ID], c.Cluster().Spares))
}
