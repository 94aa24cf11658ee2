package bench

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

const (
	timelineSteps = 20 // at most, of whole seconds
	hostProbeGap  = 100 * time.Millisecond
)

// Latency is what clients saw in one step of a benchmark, and how the machine's own disk did meanwhile.
type Latency struct {
	Second   float64 `json:"second"` // at which the step ends
	Reads    int     `json:"reads"`
	ReadP99  float64 `json:"read_p99_ms"`
	Writes   int     `json:"writes"`
	WriteP99 float64 `json:"write_p99_ms"`
	HostDisk float64 `json:"host_disk_max_ms"` // the slowest of ten small synced writes a second

	from, to time.Time
}

// overTime cuts a span into steps.
func overTime(start, end time.Time, requests, hostDisk load.Record) (steps []Latency) {
	step := (end.Sub(start)/timelineSteps + time.Second).Truncate(time.Second)
	for from := start; from.Before(end); from = from.Add(step) {
		to := from.Add(min(step, end.Sub(from)))
		due := requests.Between(from, to)
		reads, writes := due.Only(load.Read).Summary(), due.Only(load.Write).Summary()
		steps = append(steps, Latency{
			Second: to.Sub(start).Seconds(), Reads: reads.Requests, ReadP99: reads.P99, Writes: writes.Requests, WriteP99: writes.P99,
			HostDisk: hostDisk.Between(from, to).Summary().Max, from: from, to: to,
		})
	}
	return steps
}

// probeHostDisk times small synced writes beside the lab's files until stop is called, since a stall of that disk
// looks like the cluster's. Without a lab it uses the folder for temporary files.
func (c *Cluster) probeHostDisk(ctx context.Context) (stop func() load.Record, err error) {
	dir := ""
	if c != nil {
		dir = c.lab.Dir
	}
	file, err := os.CreateTemp(dir, "host-disk-")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan load.Record, 1)
	go func() {
		var probes load.Record
		for page := make([]byte, 4096); pace.Sleep(ctx, hostProbeGap) == nil; {
			due := time.Now()
			_, err := file.Write(page)
			err = errors.Join(err, file.Sync())
			probes = append(probes, load.Sample{Op: load.Write, Due: due, Latency: time.Since(due), Err: err})
		}
		_ = errors.Join(file.Close(), os.Remove(file.Name())) // it held nothing
		done <- probes
	}()
	return func() load.Record { cancel(); return <-done }, nil
}
