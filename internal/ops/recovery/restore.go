package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/census"
)

const (
	addAtOnce   = 5000
	maxExamples = 20
)

// Options say what to restore from, and how.
type Options struct {
	Backup     string   // a file; without one, every stripe is read
	Merge      []string // groups to merge into although they do not seem to be behind
	DryRun     bool
	AcceptLoss bool // go on although some data may be out of reach. It will be freed if it returns
	Progress   Progress
}

// Report says what a restore did, or would do.
type Report struct {
	LostGroups   []string `json:"lost_groups"`
	MergedGroups []string `json:"merged_groups"` // which were live but behind
	SilentNodes  []string `json:"silent_nodes"`
	Volumes      int      `json:"volumes"`

	FromBackup         int      `json:"objects_from_backup"`
	Kept               int      `json:"objects_kept"` // as the merged groups had them
	FromFragments      int      `json:"objects_from_fragments"`
	Uploads            int      `json:"open_uploads"`
	SetAside           int      `json:"versions_set_aside"`
	AccessKeys         int      `json:"access_keys"` // all of which await confirmation
	UnconfirmedBuckets []string `json:"unconfirmed_buckets"`

	// The backup's or the merged groups' objects that are on no node, and have no later version.
	Gone         int      `json:"objects_gone"`
	GoneExamples []string `json:"objects_gone_examples"`

	ReadBytes  int64    `json:"read_bytes"`
	Partial    int      `json:"partial_stripes"`   // which cannot be decoded, and will be freed
	Malformed  int      `json:"malformed_entries"` // stripes, writes and volumes that no gateway can have written
	Unreadable int      `json:"unreadable_writes"`
	Doubts     []string `json:"doubts"` // what needs AcceptLoss
}

type restore struct {
	Cluster
	Options
	backup        *os.File // read twice, and its name may meanwhile go to a newer one
	report        Report
	header        header
	said          testimonies
	everWriteOnce stripe.Buckets
	groups        []group      // as in the cluster file
	epoch         volume.Epoch // the first of the new map, and the era of every group that is restored
	stock         inventory

	saved   int              // the backup's objects in empty groups
	missing [][]writeID      // for each of those that is not on the nodes, the writes that it lacks
	found   byOrigin         // in the fragments
	open    []catalog.Entry  // its uploads, and those of the groups that are behind
	decayed []catalog.Entry  // of the latter, with the parts that are on no node
	offered []catalog.Entry  // its objects that a group which is behind does not have
	recent  map[writeID]bool // its writes that may be read again
}

// Restore rebuilds whichever of the cluster map and the catalog's groups are empty or behind the nodes.
func Restore(ctx context.Context, c Cluster, o Options) (_ *Report, err error) {
	c.Catalog = c.Catalog.WithClock(c.clock(ctx))
	r := &restore{Cluster: c, Options: o, stock: make(inventory), recent: make(map[writeID]bool)}
	if o.Backup != "" {
		if r.backup, err = os.Open(o.Backup); err != nil {
			return nil, err
		}
		defer r.backup.Close()
	}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if err := r.survey(ctx); err != nil {
		return nil, err
	}
	all, err := r.collect(ctx)
	if err != nil {
		return nil, err
	}
	if r.DryRun {
		return &r.report, r.merge(ctx, all, rehearsal{})
	}
	if len(r.report.Doubts) > 0 && !r.AcceptLoss {
		return nil, fmt.Errorf("no record was changed, because %s. Start the nodes that are down, or, "+
			"if that data is gone for good, add --accept-loss", r.report.Doubts[0])
	}
	// The map comes first, so that the catalog never names a volume which it lacks.
	if r.groups[0].restored() {
		if err := clustermap.Restore(ctx, r.Map, newGeneration(r.header.Map, r.stock, r.epoch)); err != nil {
			return nil, err
		}
	}
	return &r.report, r.fillCatalog(ctx, all)
}

// errHeaderOnly ends a reading of the backup early.
var errHeaderOnly = errors.New("only the header was wanted")

// prepare reads the backup's header, finds the groups to restore, and stops them.
func (r *restore) prepare(ctx context.Context) error {
	err := r.read(func(h *header) error { r.header = *h; return errHeaderOnly }, nil)
	if h, groups := r.header, len(r.File.Groups)-home; err != nil && !errors.Is(err, errHeaderOnly) {
		return err
	} else if r.backup != nil && (h.Cluster != r.File.Name || h.Groups != groups) {
		return fmt.Errorf("the backup is of cluster %q with %d catalog groups, not of %q with %d", h.Cluster, h.Groups, r.File.Name, groups)
	}
	live, err := r.diagnose(ctx)
	if err != nil {
		return err
	}
	if live.Founded() || r.backup == nil {
		r.header.Map = live.Saved()
	}
	for _, t := range r.said {
		r.header.Map.NextVolume = max(r.header.Map.NextVolume, t.Newest)
	}
	r.header.Map.Era = max(r.header.Map.Era, live.Era)
	r.everWriteOnce = r.said.writeOnce()
	r.epoch = firstEpoch(r.header.Map, r.said.latest(), time.Now())
	if err := r.header.Map.Stamp.Check(r.File); err != nil || r.DryRun {
		return err
	}
	return r.freeze(ctx)
}

// read goes through the backup, if there is one.
func (r *restore) read(begin func(*header) error, visit func(item) error) error {
	if r.backup == nil {
		return nil
	}
	return readBackup(io.NewSectionReader(r.backup, 0, math.MaxInt64), begin, visit)
}

func (r *restore) readItems(visit func(item) error) error {
	return r.read(func(*header) error { return nil }, visit)
}

// eachBehind visits the catalog's groups that are behind.
func (r *restore) eachBehind(visit func(stripe.Group, catalog.Salvage) error) error {
	for id, g := range r.catalog() {
		if g.behind {
			if err := visit(stripe.Group(id), r.Catalog.Salvage(stripe.Group(id))); err != nil {
				return fmt.Errorf("group %s: %w", g.name, err)
			}
		}
	}
	return nil
}

func (r *restore) doubt(format string, args ...any) {
	r.report.Doubts = append(r.report.Doubts, fmt.Sprintf(format, args...))
}

// survey finds what the nodes hold, and which of it the groups that are behind and the backup account for.
func (r *restore) survey(ctx context.Context) error {
	if err := r.takeCensus(ctx); err != nil {
		return err
	}
	err := r.eachBehind(func(_ stripe.Group, live catalog.Salvage) error {
		var n int
		return errors.Join(live.Released(ctx, r.release), live.Export(ctx, func(e catalog.Entry) error {
			n++
			r.Progress("reading a group that is behind", n, 0)
			r.takeLive(e)
			return nil
		}))
	})
	if err == nil {
		err = r.readItems(r.takeSaved)
	}
	if err == nil {
		// The backup may be older than the group, and have what was deleted since.
		r.offered, err = undecided(ctx, r, r.offered, func(e catalog.Entry) stripe.Extent { return last(e.Writes()).Extents[0] })
	}
	for _, e := range r.offered {
		r.claim(e, true)
	}
	return err
}

func last[T any](list []T) T { return list[len(list)-1] }

// undecided drops the items whose write a group that is behind had already committed or refused.
func undecided[T any](ctx context.Context, r *restore, items []T, first func(T) stripe.Extent) ([]T, error) {
	known := make(map[writeID]bool)
	err := r.eachBehind(func(id stripe.Group, live catalog.Salvage) error {
		var firsts []stripe.Extent
		for _, item := range items {
			if x := first(item); x.Stripe.Blob().Group() == id {
				firsts = append(firsts, x)
			}
		}
		decided, err := live.Decided(ctx, firsts)
		for i, is := range decided {
			known[idOf(firsts[i])] = is
		}
		return err
	})
	return slices.DeleteFunc(items, func(item T) bool { return known[idOf(first(item))] }), err
}

func (r *restore) takeCensus(ctx context.Context) error {
	nodes := census.Take(ctx, r.File.Sites, r.Via)
	if err := nodes.Fits(r.File); err != nil {
		return err
	}
	r.header.Map.Stamp = r.File.Stamp()
	for _, n := range nodes.Silent {
		r.report.SilentNodes = append(r.report.SilentNodes, n.Name)
	}
	slices.Sort(r.report.SilentNodes)
	if err := r.takeInventory(ctx, nodes, r.header.Map.Volumes); err != nil {
		return err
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
	var doubtful int
	for _, s := range r.stock {
		r.report.Partial, doubtful = r.report.Partial+s.partial, doubtful+s.doubtful
		r.report.Malformed += s.malformed
	}
	if r.report.Volumes = len(r.stock); doubtful > 0 {
		r.doubt("%d stripes cannot be decoded without the %d nodes that do not answer", doubtful, len(nodes.Silent))
	}
	return nil
}

func (r *restore) groupOf(bucket, key string) group { return r.catalog()[r.Catalog.Group(bucket, key)] }

// isRecent says that only some of a blob's writes may be among the records that its group starts from.
func (r *restore) isRecent(b stripe.Blob) bool {
	return b.Time().After(r.catalog()[b.Group()].savedAt.Add(-recentFor))
}

// mayBeForged says that a group's word is not enough to give up what a bucket holds.
func (r *restore) mayBeForged(g group, bucket string) bool {
	return g.named && r.everWriteOnce.HasAny(stripe.TagOf(bucket))
}

func (r *restore) release(refs []stripe.Ref) error {
	for _, ref := range refs {
		if l := r.stock.find(ref.ID, ref.Volume); l != nil {
			l.released = true
		}
	}
	return nil
}

// claim marks the stripes that an entry names.
func (r *restore) claim(e catalog.Entry, ofBackup bool) {
	for _, x := range e.Extents() {
		if l := r.stock.find(x.Stripe, x.Volume); l != nil {
			l.claimed, l.complete = true, l.complete || e.Object != nil
			if ofBackup && r.isRecent(x.Stripe.Blob()) {
				r.recent[idOf(x)] = true
			}
		}
	}
}

// reopen notes an upload with the parts that are on the nodes, and returns it with the others.
func (r *restore) reopen(e catalog.Entry) (decayed catalog.Entry) {
	there := func(p catalog.Part) bool { return r.stock.has(p.Extents) }
	decayed = catalog.Entry{Bucket: e.Bucket, Upload: e.Upload, Parts: slices.DeleteFunc(slices.Clone(e.Parts), there)}
	e.Parts = slices.DeleteFunc(e.Parts, func(p catalog.Part) bool { return !there(p) })
	r.open = append(r.open, e)
	return decayed
}

// takeLive takes in an entry of a group that is behind.
func (r *restore) takeLive(e catalog.Entry) {
	if r.claim(e, false); e.Upload != nil {
		r.decayed = append(r.decayed, r.reopen(e))
	}
}

// takeSaved takes in an item of the backup.
func (r *restore) takeSaved(i item) error {
	if i.Entry == nil {
		return r.release(i.Released)
	}
	e := *i.Entry
	switch g, extents := r.groupOf(e.Bucket, e.Key()), e.Extents(); {
	case g.behind:
		unclaimed := func(x stripe.Extent) bool { return !r.stock.find(x.Stripe, x.Volume).claimed }
		if e.Object != nil && r.stock.has(extents) && slices.ContainsFunc(extents, unclaimed) {
			r.offered = append(r.offered, e)
		}
	case !g.empty:
	case e.Upload != nil:
		r.claim(e, true)
		r.reopen(e)
	default:
		r.claim(e, true)
		if r.saved++; !r.stock.has(extents) {
			var lacks []writeID
			for _, w := range e.Writes() {
				if !r.stock.has(w.Extents) {
					lacks = append(lacks, idOf(w.Extents[0]))
				}
			}
			r.missing = append(r.missing, lacks)
		}
		r.Progress("reading the backup", r.saved, 0)
	}
	return nil
}

// collect gives, by key, all that is known apart from the records that the groups start from.
func (r *restore) collect(ctx context.Context) (map[name]*news, error) {
	writes, err := r.scan(ctx)
	if err == nil {
		writes, err = r.stillOpen(ctx, writes)
	}
	if err != nil {
		return nil, err
	}
	r.found = distinct(writes)
	if missing := len(slices.DeleteFunc(r.missing, r.found.hasAll)); 2*missing > r.saved {
		r.doubt("%d of the backup's %d objects are on no node", missing, r.saved)
	}
	all, err := digest(slices.Collect(maps.Values(r.found)), r.open)
	if err != nil {
		r.doubt("some writes make no sense (%v)", err)
	}
	for _, e := range r.offered {
		key := name{e.Bucket, e.Key()}
		if all[key] == nil {
			all[key] = new(news)
		}
		r.found.update(&e)
		all[key].offer(e)
	}
	return all, nil
}

// stillOpen drops the writes that a group which is behind had decided. But if nothing says what became of one, it is
// what the healers hold as unreferenced: the group may have lost its record.
func (r *restore) stillOpen(ctx context.Context, writes []*write) ([]*write, error) {
	open, err := undecided(ctx, r, slices.Clone(writes), func(w *write) stripe.Extent { return w.extents[0] })
	isOpen := make(map[*write]bool, len(open))
	for _, w := range open {
		isOpen[w] = true
	}
	for _, w := range writes {
		if x := w.extents[0]; !isOpen[w] && !w.released && !r.stock.find(x.Stripe, x.Volume).claimed {
			w.disowned, open = true, append(open, w)
		}
	}
	return open, err
}

// scan reads the writes that the backup lacks.
func (r *restore) scan(ctx context.Context) (writes []*write, err error) {
	distrusted := func(b stripe.Blob) bool { return r.catalog()[b.Group()].named && len(r.everWriteOnce) > 0 }
	blobs := slices.Collect(maps.Values(r.stock.unknown(r.isRecent, distrusted)))
	gatherer := newGatherer(r.Cluster)
	var mu sync.Mutex
	var failure error
	read := func(ctx context.Context, blob []source) error {
		found, err := readBlob(blob, func(from source) ([]run, error) { return readStripe(ctx, gatherer, from) })
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			r.report.Unreadable, failure = r.report.Unreadable+1, err
		}
		for _, w := range found {
			w.released = w.released && !r.mayBeForged(r.groupOf(w.label.Bucket, w.label.Key), w.label.Bucket)
			if l := w.label; r.Catalog.Group(l.Bucket, l.Key) != w.extents[0].Stripe.Blob().Group() {
				r.report.Malformed++
			} else if r.report.ReadBytes += w.size; !r.recent[idOf(w.extents[0])] {
				writes = append(writes, w)
			}
		}
		return ctx.Err()
	}
	err = inParallel(ctx, "reading what the backup lacks", r.Progress, blobs, read)
	if failure != nil {
		r.doubt("%d writes cannot be read (%v)", r.report.Unreadable, failure)
	}
	return writes, err
}
