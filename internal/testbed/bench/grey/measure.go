package grey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

const (
	imageBytes, sceneBytes, rangeBytes = 4e6, 1.2e6, 64 << 10

	overwriteEvery = 500 * time.Millisecond
)

// Options are the load and the lengths of a row's three parts.
type Options struct {
	Seed                  uint64
	Rate                  float64 // requests a second
	Before, During, After time.Duration
}

// Usual is a third of Tidewater's peak for a lab's 64 nodes.
var Usual = Options{Rate: 200, Before: 7 * time.Second, During: 15 * time.Second, After: 6 * time.Second}

// Bench is a cluster that rows are measured on.
type Bench struct {
	Options
	Cluster *topology.Cluster
	Clients load.Clients // one for each gateway, in the order of the sites
	Faults  Faults
	Crossed func() int64 // bytes between sites so far
	// Mixes, if set, gives some multiple of another load, in place of Rate and Fill.
	Mixes func(seed uint64, times float64) []load.Mix

	images, small []load.Object
}

// Fill stores what the rows read.
func (b *Bench) Fill(ctx context.Context) error {
	name := fmt.Sprintf("grey-%x", b.Seed)
	b.images = load.Dataset(name+"/images", b.Seed, 24*imageBytes, load.Sizes{Large: imageBytes})
	b.small = load.Dataset(name+"/small", b.Seed, 3e6, load.Sizes{SmallShare: 1})
	return b.Clients.PutAll(ctx, slices.Concat(b.images, b.small), load.Batch{Workers: len(b.Clients)}).Err()
}

// Measure sends open-loop load before, during and after a row's faults, and then reads back every write that was acknowledged.
// Nothing is retried. A wrong answer is an error.
func (b *Bench) Measure(ctx context.Context, row Row) (Score, error) {
	seed := b.seedOf(row)
	clients, hit := b.split(row)
	if len(clients) == 0 {
		return Score{}, fmt.Errorf("%s leaves clients no gateway", row.Name)
	}
	overwriting, stopOverwriting := context.WithCancel(ctx)
	defer stopOverwriting()
	stale := make(chan error, 1)
	go func() { stale <- overwrite(overwriting, clients, seed) }()

	began, atFirst := time.Now(), b.Crossed()
	usual := clients.Start(ctx, b.mixes(seed, 1)...)
	var share float64
	if row.stay {
		share = float64(len(hit)) / float64(len(clients))
	}
	stayers := hit.Start(ctx, b.mixes(seed+2, share)...)
	_ = pace.Sleep(ctx, b.Before) // ail sees ctx end
	from, atFault := time.Now(), b.Crossed()
	more := clients.Start(ctx, b.mixes(seed+1, row.load-1)...)
	err := row.ail(ctx, b.Faults, b.During, seed)
	more.Cease()
	to, atMend := from.Add(b.During), b.Crossed()
	_ = pace.Sleep(ctx, b.After)
	stopOverwriting()
	stayers.Cease()
	requests := slices.Concat(usual.Stop(), more.Stop())

	s := score(row.Name, requests, from, to)
	s.QuietCrossing, s.Crossing = float64(atFault-atFirst)/from.Sub(began).Seconds(), float64(atMend-atFault)/b.During.Seconds()
	requests = append(requests, stayers.Stop()...)
	wrong := requests.Where(func(s load.Sample) bool { return errors.Is(s.Err, load.ErrWrong) })
	return s, cmp.Or(ctx.Err(), err, wrong.Err(), <-stale, readBack(ctx, clients, requests.Acknowledged()))
}

func (b *Bench) seedOf(row Row) uint64 {
	h := fnv.New32a()
	h.Write([]byte(row.Name))
	return b.Seed<<32 + uint64(h.Sum32())
}

// split divides the clients by whether a row hits their gateways.
func (b *Bench) split(row Row) (spared, hit load.Clients) {
	rest := b.Clients
	for _, site := range b.Cluster.Sites {
		for _, g := range site.Gateways {
			if slices.ContainsFunc(row.faults, func(f fault) bool { return f.reaches(g) }) {
				hit = append(hit, rest[0])
			} else {
				spared = append(spared, rest[0])
			}
			rest = rest[1:]
		}
	}
	return spared, hit
}

// mixes are 83% GETs, of which some objects get far more than others.
func (b *Bench) mixes(seed uint64, times float64) []load.Mix {
	if b.Mixes != nil {
		return b.Mixes(seed, times)
	}
	rate := b.Rate * times / 100
	return []load.Mix{
		{
			Seed: seed << 1, ReadRate: 50 * rate, Objects: b.images, Zipf: 0.5, Range: load.Span{Min: rangeBytes, Max: rangeBytes},
			WriteRate: rate, Prefix: "scenes", Sizes: load.Sizes{Large: sceneBytes},
		},
		{Seed: seed<<1 + 1, ReadRate: 33 * rate, Objects: b.small, Zipf: 0.5, WriteRate: 16 * rate, Prefix: "tiles", Sizes: load.Sizes{SmallShare: 1}},
	}
}

// overwrite replaces one object until ctx ends, and demands each version at the next gateway as soon as it is acknowledged.
// After a write that failed it takes another key, since that one may yet land.
func overwrite(ctx context.Context, clients load.Clients, seed uint64) error {
	for n, key := 0, 0; pace.Sleep(ctx, overwriteEvery) == nil; n++ {
		o := load.Object{Key: fmt.Sprintf("overwritten/%x-%d", seed, key), Seed: seed + uint64(n), Size: 1000}
		if clients[n%len(clients)].Put(ctx, o) != nil {
			key++
		} else if err := clients[(n+1)%len(clients)].Get(ctx, o); errors.Is(err, load.ErrWrong) || load.StatusOf(err) == 404 {
			return fmt.Errorf("a read did not give the version that was acknowledged: %w", err)
		}
	}
	return nil
}

func readBack(ctx context.Context, clients load.Clients, objects []load.Object) error {
	clients.Retry(load.Retry{Tries: 6})
	defer clients.Retry(load.Retry{})
	if err := clients.GetAll(ctx, objects, load.Batch{Workers: 2 * len(clients)}).Err(); err != nil {
		return fmt.Errorf("reading back what was acknowledged: %w", err)
	}
	return nil
}
