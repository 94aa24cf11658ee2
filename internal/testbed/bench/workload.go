package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// Load is the clients' traffic during a Trial.
type Load string

// The loads.
const (
	Ranges    Load = "ranges" // the Workload's own rates
	Tidewater Load = "tidewater"
	NoLoad    Load = "none"
)

const (
	imageSize    = disktime.ImageBytes
	smallWriting = 10 * time.Second // beforehand, for the small objects that are read
)

var rangeLengths = load.Span{Min: disktime.ShortestRange, Max: disktime.LongestRange}

// Mixes is the traffic that puts a load on so many nodes, which hold these objects.
func Mixes(l disktime.Load, nodes int, thin bool, objects, small []load.Object) []load.Mix {
	n, images := float64(nodes), load.Sizes{Large: int64(l.ImageBytes), Thin: thin}
	mixes := []load.Mix{{ReadRate: l.Ranges * n, Objects: objects, Range: rangeLengths, WriteRate: l.Images * (1 - l.InParts) * n, Sizes: images}}
	if l == l.LargeOnly() {
		return mixes
	}
	images.PartsShare = 1
	return append(mixes, load.Mix{WriteRate: l.Images * l.InParts * n, Sizes: images},
		load.Mix{ReadRate: l.SmallReads * n, Objects: small, WriteRate: l.SmallPuts * n, Sizes: load.Sizes{SmallShare: 1}})
}

// Workload is the data that a Trial stores, and the clients' traffic while it heals.
type Workload struct {
	Seed  uint64
	Data  int64
	Sizes load.Sizes
	Aged  bool // a third of the data is deleted at random, and as much written again

	Load      Load    // Ranges, if empty
	LargeOnly bool    // of Tidewater: leave out the small objects, and the images that come in parts
	ReadRate  float64 // of Ranges: 64 KiB to 1 MiB
	WriteRate float64
	WriteSize int64
	Zipf      *float64 // the skew of the keys read, if not the load's own: 1.1 for Ranges, and none for Tidewater

	SlowShare float64 // of all nodes, from the end of loading on
	SlowBy    time.Duration
	HalfSpeed int           // surviving disks of the damaged site, from the failure on
	Cold      bool          // the fragments leave the page cache before a failure
	Quiet     time.Duration // the length of each of the four steps that measure the quiet cluster
}

// mixes gives the traffic for a cluster that holds these objects.
func (w Workload) mixes(nodes int, objects, small []load.Object) []load.Mix {
	mixes := w.usualMixes(nodes, objects, small)
	if w.Zipf != nil {
		for i := range mixes {
			mixes[i].Zipf = *w.Zipf
		}
	}
	return mixes
}

func (w Workload) usualMixes(nodes int, objects, small []load.Object) []load.Mix {
	switch {
	case w.Load == Tidewater && w.LargeOnly:
		return Mixes(disktime.Tidewater.LargeOnly(), nodes, w.Sizes.Thin, objects, nil)
	case w.Load == Tidewater:
		return Mixes(disktime.Tidewater, nodes, w.Sizes.Thin, objects, small)
	case w.Load == NoLoad || w.ReadRate == 0 && w.WriteRate == 0:
		return nil
	}
	return []load.Mix{{
		ReadRate: w.ReadRate, Objects: objects, Zipf: 1.1, Range: rangeLengths,
		WriteRate: w.WriteRate, Sizes: load.Sizes{Large: w.WriteSize, SmallShare: w.Sizes.SmallShare, Thin: w.Sizes.Thin},
	}}
}

// fill stores the data, and ages it if need be.
func (t *Trial) fill(ctx context.Context) (err error) {
	w, name := t.work, fmt.Sprintf("heal-%x", t.work.Seed)
	t.objects = load.Dataset(name, w.Seed, w.Data, w.Sizes)
	if t.loading, err = t.store(ctx, "writing", t.objects); err != nil {
		return err
	}
	if w.Load == Tidewater && !w.LargeOnly {
		if err := t.writeSmall(ctx, name+"-small"); err != nil {
			return err
		}
	}
	if !w.Aged {
		return nil
	}
	rand.New(rand.NewPCG(w.Seed, 3)).Shuffle(len(t.objects), func(i, j int) {
		t.objects[i], t.objects[j] = t.objects[j], t.objects[i]
	})
	third := len(t.objects) / 3
	if err := t.delete(ctx, t.objects[:third]); err != nil {
		return err
	}
	more := load.Dataset(name+"-more", w.Seed, load.TotalSize(t.objects[:third]), w.Sizes)
	t.objects = slices.Concat(t.objects[third:], more)
	_, err = t.store(ctx, "writing again", more)
	return err
}

// writeSmall writes small objects as the load does. In bulk, many more would share a stripe or a sync.
func (t *Trial) writeSmall(ctx context.Context, prefix string) error {
	t.progress(Stage{Name: "writing small objects"}, 0, 0)
	t.uncounted = t.cluster.Clients.SendFor(ctx, smallWriting, load.Mix{
		Seed: t.work.Seed, Prefix: prefix, WriteRate: disktime.Tidewater.SmallPuts * float64(t.cluster.nodes()), Sizes: load.Sizes{SmallShare: 1},
	})
	t.small = t.uncounted.Acknowledged()
	if len(t.small) == 0 {
		return fmt.Errorf("writing small objects: %w", cmp.Or(ctx.Err(), t.uncounted.Err()))
	}
	return ctx.Err()
}

func (t *Trial) store(ctx context.Context, stage string, objects []load.Object) (load.Summary, error) {
	clients := t.cluster.Clients
	loaded := clients.PutAll(ctx, objects, batch(t.progress, stage, objects, 4*len(clients)))
	// Flat out on one disk, etcd can miss a deadline. That is reported, but is not what is being measured.
	var refused []load.Object
	for _, s := range loaded {
		if s.Err != nil {
			refused = append(refused, s.Object)
		}
	}
	if err := clients.PutAll(ctx, refused, load.Batch{Workers: len(clients)}).Err(); err != nil || ctx.Err() != nil {
		return load.Summary{}, fmt.Errorf("loading the data: %w", cmp.Or(ctx.Err(), err))
	}
	return loaded.Summary(), nil
}

// delete removes objects, and waits until the nodes have let go of their fragments.
func (t *Trial) delete(ctx context.Context, objects []load.Object) error {
	c, size := t.cluster, load.TotalSize(objects)
	before, err := c.admin.Status(ctx, false)
	if err != nil {
		return err
	}
	if err := c.Clients.DeleteAll(ctx, objects, batch(t.progress, "deleting a third", objects, len(c.Clients))).Err(); err != nil {
		return err
	}
	deadline := time.Now().Add(c.Topology.Timing.ReclaimAfter + stallLimit)
	return c.poll(ctx, func(s *report.Status) (bool, error) {
		freed := before.StoredBytes - s.StoredBytes
		t.progress(Stage{Name: "waiting for their space", Bytes: true}, max(freed, 0), size)
		if time.Now().After(deadline) {
			return false, fmt.Errorf("only %d of %d deleted bytes were freed", freed, size)
		}
		return freed >= size/20*19, nil
	})
}

// flatOut runs what is not measured, with neither modelled disks nor links to hold it back.
func (c *Cluster) flatOut(work func() error) error {
	if c == nil || !c.modelled {
		return work()
	}
	sites := c.siteNames()
	if _, err := c.lab.Hurry(sites...); err != nil {
		return err
	}
	err := c.lab.Edit(func(t *topology.Cluster) {
		for _, from := range t.Links {
			for to := range from {
				from[to].Rate = 0
			}
		}
	})
	if err == nil {
		err = work()
	}
	_, slowed := c.lab.SlowDisk(0, sites...)
	return cmp.Or(err, slowed, c.lab.Edit(func(t *topology.Cluster) { t.Links = c.Topology.Links }))
}

// scrub lets the nodes scrub as the lab was made to, or stops them.
func (c *Cluster) scrub(on bool) error {
	return c.lab.Edit(func(t *topology.Cluster) {
		t.ScrubRate = 0
		if on {
			t.ScrubRate = c.Topology.ScrubRate
		}
	})
}
