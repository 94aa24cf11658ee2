package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// Service is a test of serving: write the data, send open-loop traffic, and read everything back.
type Service struct {
	Seed    uint64
	Data    int64
	Sizes   load.Sizes
	Workers int      // requests at once while writing the data and reading it back
	Mix     load.Mix // Serve fills in its seed, objects and prefix
	Warmup  time.Duration
	Length  time.Duration
	Reuse   bool      // an earlier run with this seed left the data, so it is neither written nor read whole
	Clean   bool      // delete what was written
	Record  io.Writer // if set, gets every request, however the run ends
}

// Presets are the services that the product is measured by.
var Presets = map[string]Service{
	"large": {
		Data: 4 << 30, Sizes: load.Sizes{Large: 60e6},
		Mix: load.Mix{ReadRate: 4, WriteRate: 2, Sizes: load.Sizes{Large: 60e6}},
	},
	"ranges": {
		Data: 2 << 30, Sizes: load.Sizes{Large: 60e6},
		Mix: load.Mix{ReadRate: 400, Zipf: 1.1, Range: load.Span{Min: 64 << 10, Max: 1 << 20}},
	},
	"mix": {
		Data: 1 << 30, Sizes: load.Sizes{Large: 8e6, SmallShare: 0.97},
		Mix: load.Mix{
			ReadRate: 9000, Zipf: 1.1, Range: load.Span{Min: 16 << 10, Max: 256 << 10},
			WriteRate: 2000, Sizes: load.Sizes{SmallShare: 1},
		},
	},
}

// Served is the outcome of a Service.
type Served struct {
	Seed uint64 `json:"seed"`
	// Put and Get are throughput: each worker starts a request when its last has ended.
	Put Transfer `json:"put"`
	Get Transfer `json:"get"`
	// Reads and Writes are open-loop, and share the links, so they have one cross-site figure.
	Reads     load.Summary `json:"reads"`
	Writes    load.Summary `json:"writes"`
	CrossSite *float64     `json:"cross_site_per_byte,omitempty"`
	Timeline  []Latency    `json:"timeline"`

	Wrong          int              `json:"wrong_reads"` // over the whole run, as are the next two
	Failed         int              `json:"failed_requests"`
	ExampleFailure string           `json:"example_failure,omitempty"`
	Roles          map[string]Usage `json:"roles,omitempty"` // during the open-loop traffic
}

// Transfer is one pass over all the objects.
type Transfer struct {
	load.Summary
	CrossSite *float64 `json:"cross_site_per_byte,omitempty"` // on the link meter, with its heartbeats
}

// Serve runs a service against any S3 server. With a lab, which may be nil, it also meters the links.
func Serve(ctx context.Context, clients load.Clients, lab *Cluster, s Service, progress Progress) (_ *Served, err error) {
	r := serving{lab: lab}
	result := &Served{Seed: s.Seed}
	prefix := fmt.Sprintf("serve-%x", s.Seed)
	objects := load.Dataset(prefix, s.Seed, s.Data, s.Sizes)
	fresh := objects
	if s.Reuse {
		fresh = nil
	}
	if s.Record != nil {
		defer func() { err = errors.Join(err, r.all.Save(s.Record)) }()
	}
	if s.Clean {
		defer r.clean(ctx, clients, progress)
	}

	put, cross := r.meter(func() load.Record {
		return clients.PutAll(ctx, fresh, batch(progress, "writing", fresh, s.Workers))
	})
	if err := put.Err(); err != nil {
		return nil, fmt.Errorf("loading the data: %w", err)
	}
	result.Put = Transfer{put.Summary(), cross}

	salt := s.Seed << 8
	if s.Reuse {
		salt = rand.Uint64() // or it would overwrite what the earlier run's traffic wrote
	}
	send := func(stage string, length time.Duration) (load.Record, *float64) {
		s.Mix.Seed, s.Mix.Objects, s.Mix.Prefix = salt+uint64(len(r.all)), objects, prefix
		return r.meter(func() load.Record {
			traffic := clients.Start(ctx, s.Mix)
			for start := time.Now(); time.Since(start) < length && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				progress(Stage{Name: stage}, int64(time.Since(start)), int64(length))
			}
			return traffic.Stop()
		})
	}
	send("warming up", s.Warmup)
	stopProbe, err := lab.probeHostDisk(ctx)
	if err != nil {
		return nil, err
	}
	usage, start := lab.usage(), time.Now()
	traffic, cross := send("sending open-loop traffic", s.Length)
	result.Timeline = overTime(start, start.Add(s.Length), traffic, stopProbe())
	result.Roles = lab.usage().since(usage).byRole()
	result.Reads, result.Writes = traffic.Only(load.Read).Summary(), traffic.Only(load.Write).Summary()
	result.CrossSite = cross

	get, cross := r.meter(func() load.Record {
		return clients.GetAll(ctx, fresh, batch(progress, "reading whole objects", fresh, s.Workers))
	})
	result.Get = Transfer{get.Summary(), cross}
	if written := r.all[len(put):].Acknowledged(); len(written) > 0 {
		r.all = append(r.all, clients.GetAll(ctx, written, batch(progress, "verifying the writes", written, s.Workers))...)
	}

	all := r.all.Summary()
	result.Wrong, result.Failed, result.ExampleFailure = all.Wrong, all.Failed, all.ExampleFailure
	return result, ctx.Err()
}

// serving collects the requests of a run.
type serving struct {
	lab *Cluster
	all load.Record
}

// meter runs a step, and gives its requests, and its cross-site bytes per byte if the links could be read.
func (s *serving) meter(step func() load.Record) (record load.Record, crossSite *float64) {
	before, known := s.lab.crossed()
	record = step()
	s.all = slices.Concat(s.all, record)
	if after, ok := s.lab.crossed(); known && ok {
		crossSite = new(ratio(after-before, record.Summary().Bytes))
	}
	return record, crossSite
}

func (s *serving) clean(ctx context.Context, clients load.Clients, progress Progress) {
	progress(Stage{Name: "deleting what was written"}, 0, 0)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Minute)
	defer cancel()
	clients.DeleteAll(ctx, s.all.Acknowledged(), load.Batch{Workers: 256})
}
