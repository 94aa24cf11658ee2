package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// sizeSteps have a fixed number of requests under way, so that any S3 server can be compared by them.
var sizeSteps = []struct {
	size                    int64
	objects, reads, workers int // reads of each object
}{{16e3, 2000, 3, 32}, {256e3, 600, 3, 32}, {2e6, 200, 3, 16}, {60e6, 16, 3, 8}, {1e9, 1, 1, 1}}

// BySize is the outcome of ServeSizes. The JSON names are a public interface.
type BySize struct {
	Seed           uint64     `json:"seed"`
	Steps          []SizeStep `json:"steps"`
	Wrong          int        `json:"wrong_reads"`
	Failed         int        `json:"failed_requests"`
	ExampleFailure string     `json:"example_failure,omitempty"`
}

// SizeStep is the PUTs or the GETs of one size.
type SizeStep struct {
	Op      string `json:"op"`
	Size    int64  `json:"object_bytes"`
	Workers int    `json:"workers"`
	Transfer
	CPUSeconds float64 `json:"cpu_seconds,omitempty"` // of a lab's roles but the links, with what they use when idle
}

// ServeSizes writes objects of one size after another as fast as it can, and reads them back. lab may be nil.
func ServeSizes(ctx context.Context, clients load.Clients, lab *Cluster, s Service, progress Progress) (*BySize, error) {
	r, result := serving{lab: lab}, &BySize{Seed: s.Seed}
	if s.Clean {
		defer r.clean(ctx, clients, progress)
	}
	for _, step := range sizeSteps {
		objects := make([]load.Object, step.objects)
		for i := range objects {
			objects[i] = load.Object{Key: fmt.Sprintf("serve-%x/%d/%d", s.Seed, step.size, i), Size: step.size}
		}
		measure := func(op string, all func(context.Context, []load.Object, load.Batch) load.Record, objects []load.Object) {
			b, before := batch(progress, op+" "+units.Bytes(step.size), objects, 0), lab.usage()
			b.Workers = step.workers
			record, cross := r.meter(func() load.Record { return all(ctx, objects, b) })
			done := SizeStep{Op: op, Size: step.size, Workers: step.workers, Transfer: Transfer{record.Summary(), cross}}
			for role, used := range lab.usage().since(before).byRole() {
				if role != "link" && role != "client" {
					done.CPUSeconds += used.CPUSeconds
				}
			}
			result.Steps = append(result.Steps, done)
		}
		measure("PUT", clients.PutAll, objects)
		measure("GET", clients.GetAll, slices.Repeat(objects, step.reads))
	}
	all := r.all.Summary()
	result.Wrong, result.Failed, result.ExampleFailure = all.Wrong, all.Failed, all.ExampleFailure
	return result, ctx.Err()
}
