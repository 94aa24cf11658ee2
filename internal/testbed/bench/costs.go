package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

const (
	costImages   = 16 // of each kind
	costSpan     = 5 * time.Second
	costReadRate = 400
)

// Costs is what one request asks of the modelled disks, in all sites together. The JSON names are a public interface.
type Costs struct {
	// Accesses, with the gaps that were quicker to pass over: in a full store those are seeks too.
	SmallGet     float64 `json:"accesses_per_small_get"`
	RangeOfWhole float64 `json:"accesses_per_mb_range"`
	RangeOfParts float64 `json:"accesses_per_mb_range_in_parts"`

	SmallPut           float64 `json:"syncs_per_small_put"`
	Image              float64 `json:"syncs_per_image"`
	ImageInParts       float64 `json:"syncs_per_image_in_parts"` // sent together, over the gateways of a site
	ImageInSerialParts float64 `json:"syncs_per_image_in_serial_parts"`

	SmallPuts load.Summary `json:"small_puts"`
}

// MeasureCosts sends one kind of request at a time to a lab with modelled disks, and reads their counters.
func MeasureCosts(ctx context.Context, c *Cluster, seed uint64, smallPutRate float64, progress Progress) (*Costs, error) {
	m, costs := costMeter{ctx: ctx, cluster: c, seed: seed, progress: progress, err: c.scrub(false)}, new(Costs)
	images := func(name string, count int64, parts load.Parts) (objects []load.Object, syncs float64) {
		objects = load.Dataset(name, seed, count*imageSize, load.Sizes{Large: imageSize, Thin: true})
		for i := range objects {
			objects[i].Parts = parts
		}
		_, syncs, _ = m.each("writing "+name, func() load.Record { return c.Clients.PutAll(ctx, objects, load.Batch{Workers: 4}) })
		return objects, syncs
	}
	smallPuts := load.Mix{WriteRate: smallPutRate, Sizes: load.Sizes{SmallShare: 1}}
	// A slot's first write also syncs the folder, which a full-size slot does once in a gigabyte.
	images("first-images", 4*costImages, load.Whole)
	m.send("writing the first small objects", smallPuts)

	var whole, inParts []load.Object
	var small load.Record
	whole, costs.Image = images("images", costImages, load.Whole)
	inParts, costs.ImageInParts = images("images-in-parts", costImages, load.Together)
	_, costs.ImageInSerialParts = images("images-in-serial-parts", costImages, load.Serial)
	_, costs.SmallPut, small = m.send("writing small objects", smallPuts)
	costs.SmallPuts = small.Summary()

	// Each read finds the arm elsewhere, however long it takes, so the disks need not hold them up.
	err := c.flatOut(func() error {
		m.measureIdle()
		megabyte := load.Span{Min: 1e6, Max: 1e6}
		costs.SmallGet, _, _ = m.send("reading small objects", load.Mix{ReadRate: costReadRate, Objects: small.Acknowledged()})
		costs.RangeOfWhole, _, _ = m.send("reading ranges", load.Mix{ReadRate: costReadRate, Objects: whole, Range: megabyte})
		costs.RangeOfParts, _, _ = m.send("reading ranges in parts", load.Mix{ReadRate: costReadRate, Objects: inParts, Range: megabyte})
		return nil
	})
	return costs, cmp.Or(m.err, err)
}

// costMeter does nothing after its first error.
type costMeter struct {
	ctx      context.Context
	cluster  *Cluster
	seed     uint64
	progress Progress
	idle     float64 // accesses a second, with which the nodes test their disks
	err      error
}

func (m *costMeter) counters() (total disk.Counters) {
	info, err := m.cluster.lab.Info()
	disks, unread := m.cluster.lab.Disks(info.Processes)
	m.err = cmp.Or(m.err, err, unread, m.ctx.Err())
	for _, d := range disks {
		total = total.Plus(d.Counters)
	}
	return total
}

func (m *costMeter) measureIdle() {
	accesses, _, _ := m.each("measuring the idle disks", func() load.Record {
		_ = pace.Sleep(m.ctx, costSpan) // counters notices an interruption
		return nil
	})
	m.idle = accesses / costSpan.Seconds()
}

// each gives the disks' work for each request of a step.
func (m *costMeter) each(stage string, step func() load.Record) (accesses, syncs float64, record load.Record) {
	before, start := m.counters(), time.Now()
	if m.err != nil {
		return 0, 0, nil
	}
	m.progress(Stage{Name: stage}, 0, 0)
	record = step()
	work, requests := m.counters().Since(before), float64(max(len(record), 1))
	if err := record.Err(); err != nil {
		m.err = cmp.Or(m.err, fmt.Errorf("%s: %w", stage, err))
	}
	return (float64(work.Accesses+work.Skips) - m.idle*time.Since(start).Seconds()) / requests, float64(work.Syncs) / requests, record
}

func (m *costMeter) send(stage string, mix load.Mix) (accesses, syncs float64, record load.Record) {
	m.seed++
	mix.Seed, mix.Prefix = m.seed, "small"
	return m.each(stage, func() load.Record { return m.cluster.Clients.SendFor(m.ctx, costSpan, mix) })
}
