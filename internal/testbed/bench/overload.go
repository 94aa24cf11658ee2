package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// Overload is a test of what a cluster does with more than it can serve. The normal load runs throughout, and each
// surge adds more of the same for a while.
type Overload struct {
	Seed       uint64
	Data       int64
	Thin       bool
	SlowDisks  float64   // if set, a lab's disks take so many times as long as the reference disk
	Nodes      int       // the normal load is Tidewater's peak for so many
	Saturation float64   // as a multiple of the normal load; zero has it found
	Surges     []float64 // as multiples of saturation
	Length     time.Duration
	Rest       time.Duration // before and after each surge
	Retry      load.Retry
	Begin      time.Time // of the normal load, so that several machines can send together
}

// The search for saturation raises the load step by step.
const (
	searchStep   = 5 * time.Second
	searchFactor = 1.25
)

// flood is an Overload being run.
type flood struct {
	Overload
	clients        load.Clients
	lab            *Cluster
	progress       Progress
	objects, small []load.Object
	streams        uint64
	memory         []Tick // with only their times and memory

	mu    sync.Mutex
	tries load.Record
}

// Flood runs an Overload against any S3 server. With a lab, which may be nil, it also watches the gateways' memory.
func Flood(ctx context.Context, clients load.Clients, lab *Cluster, o Overload, progress Progress) (*Flooded, error) {
	f := &flood{Overload: o, clients: clients, lab: lab, progress: progress}
	if err := lab.flatOut(func() error { return f.fill(ctx) }); err != nil {
		return nil, err
	}
	if o.SlowDisks > 0 {
		if _, err := lab.lab.SlowDisk(o.SlowDisks, lab.siteNames()...); err != nil {
			return nil, err
		}
	}
	if f.Saturation == 0 {
		if err := f.findSaturation(ctx); err != nil {
			return nil, err
		}
	}
	f.wait(ctx, "waiting to begin", time.Until(o.Begin))

	o.Retry.Tried = func(s load.Sample) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.tries = append(f.tries, s)
	}
	clients.Retry(o.Retry)
	start, traffic := time.Now(), []*load.Traffic{f.start(ctx, 1)}
	f.wait(ctx, "the normal load", o.Rest)
	result := &Flooded{Seed: o.Seed, Nodes: o.Nodes, Saturation: f.Saturation, Tries: o.Retry.Tries, Start: start.UnixMilli()}
	result.Normal.Span = Span{start, time.Now()}
	for _, times := range o.Surges {
		from, more := time.Now(), f.start(ctx, times*f.Saturation-1)
		f.wait(ctx, fmt.Sprintf("%g times saturation", times), o.Length)
		more.Cease()
		result.Surges, traffic = append(result.Surges, Surge{Times: times, Span: Span{from, time.Now()}}), append(traffic, more)
		f.wait(ctx, "the normal load again", o.Rest)
	}
	end := time.Now()
	progress(Stage{Name: "waiting for the last answers"}, 0, 0)
	var requests load.Record
	for _, t := range traffic {
		requests = append(requests, t.Stop()...)
	}
	result.MachineLoad = machineLoad()
	result.measure(requests, f.tries, f.memory, end)

	clients.Retry(patient)
	err := lab.flatOut(func() error { return f.readBack(ctx, requests, result) })
	return result, cmp.Or(ctx.Err(), err)
}

// patient is for what is not measured.
var patient = load.Retry{Tries: 6}

func (f *flood) fill(ctx context.Context) error {
	f.clients.Retry(patient)
	name := fmt.Sprintf("overload-%x", f.Seed)
	f.objects = load.Dataset(name, f.Seed, f.Data, load.Sizes{Large: imageSize, PartsShare: 0.5, Thin: f.Thin})
	if err := f.clients.PutAll(ctx, f.objects, batch(f.progress, "writing", f.objects, 2*len(f.clients))).Err(); err != nil {
		return fmt.Errorf("loading the data: %w", err)
	}
	f.progress(Stage{Name: "writing small objects"}, 0, 0)
	small := f.clients.SendFor(ctx, smallWriting/2, load.Mix{
		Seed: f.Seed, Prefix: name + "-small", WriteRate: 2 * disktime.Tidewater.SmallPuts * float64(f.Nodes), Sizes: load.Sizes{SmallShare: 1},
	})
	f.small = small.Acknowledged()
	return small.Err()
}

// start sends a multiple of the normal load.
func (f *flood) start(ctx context.Context, times float64) *load.Traffic {
	mixes := Workload{Load: Tidewater, Sizes: load.Sizes{Thin: f.Thin}}.mixes(f.Nodes, f.objects, f.small)
	for i := range mixes {
		f.streams++
		mixes[i].Seed, mixes[i].Prefix = f.Seed<<16+f.streams, "surge"
		mixes[i].ReadRate *= times
		mixes[i].WriteRate *= times
	}
	return f.clients.Start(ctx, mixes...)
}

// wait lets time pass, and samples the largest gateway's memory.
func (f *flood) wait(ctx context.Context, stage string, length time.Duration) {
	for start := time.Now(); time.Since(start) < length && ctx.Err() == nil; {
		f.progress(Stage{Name: stage}, int64(time.Since(start)), int64(length))
		tick := Tick{at: time.Now()}
		for _, u := range f.lab.usageOf(topology.Gateway) {
			tick.Memory = max(tick.Memory, u.TotalRSS)
		}
		f.memory = append(f.memory, tick)
		_ = pace.Sleep(ctx, min(time.Second/2, length-time.Since(start))) // the loop sees ctx end
	}
}

// findSaturation takes the highest load of which 99 in 100 reads are served, and within a second.
func (f *flood) findSaturation(ctx context.Context) error {
	f.clients.Retry(load.Retry{Timeout: f.Retry.Timeout})
	for times := 1.0; ctx.Err() == nil; times *= searchFactor {
		traffic := f.start(ctx, times)
		f.wait(ctx, fmt.Sprintf("looking for saturation at %.2f times the normal load", times), searchStep)
		requests := traffic.Stop()
		if requests.Summary().Wrong > 0 {
			return requests.Err()
		}
		reads := requests.Only(load.Read)
		missed := reads.Where(func(s load.Sample) bool { return s.Err != nil || s.Latency > time.Second })
		if 100*len(missed) > len(reads) {
			break
		}
		f.Saturation = times
	}
	if f.Saturation == 0 {
		return cmp.Or(ctx.Err(), errors.New("the normal load is already too much; lower it with --nodes"))
	}
	return nil
}

// readBack checks the end of every write that was acknowledged, and counts the images that were stored in vain.
func (f *flood) readBack(ctx context.Context, requests load.Record, result *Flooded) error {
	f.progress(Stage{Name: "reading the writes back"}, 0, 0)
	ends := func(objects []load.Object) load.Record {
		return f.clients.GetEnds(ctx, objects, 64<<10, load.Batch{Workers: 16 * len(f.clients)})
	}
	written := ends(requests.Acknowledged())
	var abandoned []load.Object
	for _, s := range requests {
		if classOf(s) == images && errors.Is(s.Err, context.DeadlineExceeded) {
			abandoned = append(abandoned, s.Object)
		}
	}
	unwanted := ends(abandoned)
	result.Abandoned, result.StoredInVain = len(abandoned), len(abandoned)-unwanted.Summary().Failed
	all := slices.Concat(requests, written, unwanted).Summary()
	result.Wrong, result.ExampleFailure = all.Wrong, all.ExampleFailure
	if all.Wrong == 0 && written.Err() != nil {
		return fmt.Errorf("reading back what was acknowledged: %w", written.Err())
	}
	return nil
}
