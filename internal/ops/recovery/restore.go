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

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/census"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const (
	addAtOnce   = 5000
	maxExamples = 20
	dialLimit   = 2 * time.Second
)

// Options say what to restore from, and how.
type Options struct {
	Backup     string // a file; without one, every stripe is read
	DryRun     bool
	AcceptLoss bool // go on although some data may be out of reach. It will be freed if it returns
	Progress   Progress
}

// Report says what a restore did, or would do.
type Report struct {
	LostGroups  []string `json:"lost_groups"`
	SilentNodes []string `json:"silent_nodes"`
	Volumes     int      `json:"volumes"`

	FromBackup    int `json:"objects_from_backup"`
	FromFragments int `json:"objects_from_fragments"`
	Uploads       int `json:"open_uploads"`
	SetAside      int `json:"versions_set_aside"`
	AccessKeys    int `json:"access_keys"`

	// The backup's objects that are on no node, and have no later version.
	Gone         int      `json:"objects_gone"`
	GoneExamples []string `json:"objects_gone_examples"`

	ReadBytes  int64    `json:"read_bytes"`
	Partial    int      `json:"partial_stripes"` // which cannot be decoded, and will be freed
	Unreadable int      `json:"unreadable_writes"`
	Doubts     []string `json:"doubts"` // what needs AcceptLoss
}

type restore struct {
	Cluster
	Options
	backup *os.File // read twice, and its name may meanwhile go to a newer one
	report Report
	header header
	lost   []bool // by catalog group
	stock  inventory

	saved   int              // the backup's objects in lost groups
	missing [][]writeID      // for each of those that is not on the nodes, the writes that it lacks
	found   byOrigin         // in the fragments
	open    []catalog.Entry  // its uploads
	recent  map[writeID]bool // its writes that may be read again
}

// Restore rebuilds whichever of the cluster map and the catalog's groups are empty.
func Restore(ctx context.Context, c Cluster, o Options) (*Report, error) {
	r := &restore{Cluster: c, Options: o, stock: make(inventory), recent: make(map[writeID]bool)}
	live, err := r.findLost(ctx)
	if err != nil {
		return nil, err
	}
	if o.Backup != "" {
		if r.backup, err = os.Open(o.Backup); err != nil {
			return nil, err
		}
		defer r.backup.Close()
	}
	if err := r.survey(ctx, live); err != nil {
		return nil, err
	}
	writes, err := r.scan(ctx)
	if err != nil {
		return nil, err
	}
	r.found = distinct(writes)
	if missing := len(slices.DeleteFunc(r.missing, r.found.hasAll)); 2*missing > r.saved {
		r.doubt("%d of the backup's %d objects are on no node", missing, r.saved)
	}
	all, err := digest(slices.Collect(maps.Values(r.found)), r.open)
	if err != nil {
		return nil, err
	}
	if r.DryRun {
		return &r.report, r.merge(all, func([]catalog.Entry) error { return nil })
	}
	if len(r.report.Doubts) > 0 && !r.AcceptLoss {
		return nil, fmt.Errorf("nothing was changed, because %s. Start the nodes that are down, or, "+
			"if that data is gone for good, add --accept-loss", r.report.Doubts[0])
	}
	if err := r.fillCatalog(ctx, all); err != nil || live.Founded() {
		return &r.report, err
	}
	return &r.report, clustermap.Restore(ctx, r.Map, newGeneration(r.header.Map, r.stock, time.Now()))
}

// read goes through the backup, if there is one.
func (r *restore) read(begin func(*header) error, visit func(item) error) error {
	if r.backup == nil {
		return nil
	}
	return readBackup(io.NewSectionReader(r.backup, 0, math.MaxInt64), begin, visit)
}

// findLost returns the map as it is now.
func (r *restore) findLost(ctx context.Context) (*clustermap.Snapshot, error) {
	live, err := clustermap.Load(ctx, r.Map)
	if err != nil {
		return nil, err
	}
	if r.lost, err = r.Catalog.Lost(ctx); err != nil {
		return nil, err
	}
	for i, lost := range slices.Concat([]bool{!live.Founded()}, r.lost) {
		if lost {
			r.report.LostGroups = append(r.report.LostGroups, r.File.Groups[i].Name)
		}
	}
	if len(r.report.LostGroups) == 0 {
		return nil, errors.New("no etcd group is empty, and a restore never replaces live metadata")
	}
	if live.Founded() || r.DryRun {
		return live, nil
	}
	return live, r.checkStopped(ctx)
}

// checkStopped makes sure that no process still acts on the lost map.
func (r *restore) checkStopped(ctx context.Context) error {
	for _, site := range r.File.Sites {
		for _, p := range slices.Concat(site.Gateways, site.Healers) {
			ctx, cancel := context.WithTimeout(ctx, dialLimit)
			conn, err := route.Dial(ctx, r.File, p.Site, p)
			if cancel(); err == nil {
				conn.Close()
				return fmt.Errorf("%s is running, and may remember the lost map; stop all gateways and healers", p.Name)
			}
		}
	}
	return nil
}

func (r *restore) doubt(format string, args ...any) {
	r.report.Doubts = append(r.report.Doubts, fmt.Sprintf(format, args...))
}

// survey finds what the nodes hold, and which of it the backup accounts for.
func (r *restore) survey(ctx context.Context, live *clustermap.Snapshot) error {
	err := r.read(func(h *header) error {
		if h.Cluster != r.File.Name || h.Groups != len(r.lost) {
			return fmt.Errorf("the backup is of cluster %q with %d catalog groups, not of %q with %d",
				h.Cluster, h.Groups, r.File.Name, len(r.lost))
		}
		if r.header = *h; live.Founded() {
			r.header.Map = live.Saved()
		}
		return r.takeCensus(ctx)
	}, r.claim)
	if r.backup == nil {
		r.header.Map = live.Saved()
		err = r.takeCensus(ctx)
	}
	return err
}

func (r *restore) takeCensus(ctx context.Context) error {
	r.Progress("asking the nodes", 0, 0)
	nodes := census.Take(ctx, r.File.Sites, r.Via)
	if err := errors.Join(r.header.Map.Stamp.Check(r.File), nodes.Fits(r.File)); err != nil {
		return err
	}
	r.header.Map.Stamp = r.File.Stamp()
	for _, n := range nodes.Silent {
		r.report.SilentNodes = append(r.report.SilentNodes, n.Name)
	}
	slices.Sort(r.report.SilentNodes)
	if err := nodes.Conclusive(r.File); err != nil {
		r.doubt("%v", err)
	}
	if err := r.takeInventory(ctx, nodes, r.header.Map.Volumes); err != nil {
		return err
	}
	var doubtful int
	for _, s := range r.stock {
		r.report.Partial, doubtful = r.report.Partial+s.partial, doubtful+s.doubtful
	}
	if r.report.Volumes = len(r.stock); doubtful > 0 {
		r.doubt("%d stripes cannot be decoded without the %d nodes that do not answer", doubtful, len(nodes.Silent))
	}
	return nil
}

func (r *restore) wanted(e *catalog.Entry) bool {
	return e != nil && r.lost[r.Catalog.Group(e.Bucket, e.Key())]
}

// claim marks the stripes that an item of the backup names.
func (r *restore) claim(i item) error {
	for _, ref := range i.Released {
		if l := r.stock.find(ref.ID, ref.Volume); l != nil {
			l.released = true
		}
	}
	e := i.Entry
	if !r.wanted(e) {
		return nil
	}
	extents := e.Extents()
	for _, x := range extents {
		if l := r.stock.find(x.Stripe, x.Volume); l != nil {
			l.claimed = true
		}
		if x.Stripe.Blob().Time().After(r.header.Began.Add(-recentFor)) {
			r.recent[idOf(x)] = true
		}
	}
	if e.Upload != nil {
		e.Parts = slices.DeleteFunc(e.Parts, func(p catalog.Part) bool { return !r.stock.has(p.Extents) })
		r.open = append(r.open, *e)
	} else if r.saved++; !r.stock.has(extents) {
		var lacks []writeID
		for _, w := range e.Writes() {
			if !r.stock.has(w.Extents) {
				lacks = append(lacks, idOf(w.Extents[0]))
			}
		}
		r.missing = append(r.missing, lacks)
	}
	r.Progress("reading the backup", r.saved, 0)
	return nil
}

// scan reads the writes that the backup lacks.
func (r *restore) scan(ctx context.Context) (writes []*write, err error) {
	blobs := slices.Collect(maps.Values(r.stock.unknown(r.header.Began.Add(-recentFor))))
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
			if r.report.ReadBytes += w.size; !r.recent[idOf(w.extents[0])] {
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

// merge goes through the backup again, and passes on in batches all that the lost groups are to hold.
func (r *restore) merge(all map[name]*news, add func([]catalog.Entry) error) error {
	writeOnce := make(map[string]bool)
	for _, b := range r.header.Buckets {
		writeOnce[b.Name] = b.WriteOnce
	}
	var batch []catalog.Entry
	decide := func(key name, saved *catalog.Entry) (err error) {
		n := all[key]
		if delete(all, key); n == nil {
			n = &news{}
		}
		if saved != nil && !r.stock.has(saved.Extents()) {
			if saved = nil; len(n.versions) == 0 {
				r.report.noteGone(key)
			}
		}
		keep, aside := n.resolve(saved, writeOnce[key.bucket])
		r.report.count(keep, aside, saved)
		for _, e := range aside {
			keep = append(keep, setAside(e, r.Catalog.Group))
		}
		if batch = append(batch, keep...); len(batch) >= addAtOnce {
			err, batch = add(batch), nil
		}
		r.Progress("filling the catalog", r.report.FromBackup, r.saved)
		return err
	}
	err := r.read(func(*header) error { return nil }, func(i item) error {
		if !r.wanted(i.Entry) || i.Entry.Object == nil {
			return nil
		}
		r.found.update(i.Entry)
		return decide(name{i.Entry.Bucket, i.Entry.Key()}, i.Entry)
	})
	for _, key := range slices.SortedFunc(maps.Keys(all), compareNames) {
		if err == nil {
			err = decide(key, nil)
		}
	}
	if err != nil {
		return err
	}
	return add(batch)
}

func (r *Report) noteGone(key name) {
	if r.Gone++; len(r.GoneExamples) < maxExamples {
		r.GoneExamples = append(r.GoneExamples, key.bucket+"/"+key.key)
	}
}

func (r *Report) count(keep, aside []catalog.Entry, saved *catalog.Entry) {
	r.SetAside += len(aside)
	for _, e := range keep {
		switch {
		case e.Upload != nil:
			r.Uploads++
		case saved != nil && e.Object == saved.Object:
			r.FromBackup++
		default:
			r.FromFragments++
		}
	}
}

func (r *restore) fillCatalog(ctx context.Context, all map[name]*news) error {
	if !slices.Contains(r.lost, true) {
		return nil
	}
	into, err := r.Catalog.BeginRestore(ctx, r.lost)
	if err != nil {
		return err
	}
	if r.lost[0] {
		for _, b := range r.header.Buckets {
			if err := into.AddBucket(ctx, b); err != nil {
				return err
			}
		}
		if err := into.AddAccessKeys(ctx, r.header.AccessKeys); err != nil {
			return err
		}
		r.report.AccessKeys = len(r.header.AccessKeys)
	}
	if err := r.merge(all, func(batch []catalog.Entry) error { return into.Add(ctx, batch) }); err != nil {
		return err
	}
	return into.Finish(ctx)
}
