package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

const sampleEvery = 200 * time.Millisecond

// A gauge is a running total that is sampled. Times are in seconds.
type gauge int

const (
	// Counted by the modelled disk, below the store.
	accesses gauge = iota
	syncs
	skips
	bytesMoved
	seeking
	moving
	// Counted by the node, which alone knows for whom its disk works.
	forClients
	forRepair
	forUpkeep
	movingRepair // repair's bytes, at this disk's rate
	// Counted by status.
	rebuilt

	gauges
)

type reading [gauges]float64

// plus adds a multiple of another reading.
func (r reading) plus(times float64, other reading) reading {
	for g := range r {
		r[g] += times * other[g]
	}
	return r
}

// A series is one source's readings, in order.
type series struct {
	times    []time.Time
	readings []reading
}

func (s *series) add(at time.Time, r reading) {
	s.times, s.readings = append(s.times, at), append(s.readings, r)
}

// at interpolates.
func (s *series) at(t time.Time) reading {
	switch i, _ := slices.BinarySearchFunc(s.times, t, time.Time.Compare); {
	case len(s.times) == 0:
		return reading{}
	case i == 0:
		return s.readings[0]
	case i == len(s.times):
		return s.readings[i-1]
	default:
		share := t.Sub(s.times[i-1]).Seconds() / s.times[i].Sub(s.times[i-1]).Seconds()
		return s.readings[i-1].plus(share, s.readings[i].plus(-1, s.readings[i-1]))
	}
}

func (s *series) between(from, to time.Time) reading { return s.at(to).plus(-1, s.at(from)) }

// A diskLog is what the model and the node said of one disk. Each is asked apart, since a node may be slow.
type diskLog struct{ model, node series }

// logDisks samples the nodes' disks until stop is called.
func (c *Cluster) logDisks(ctx context.Context, nodes []lab.Process) (stop func() []diskLog) {
	logs, done := make([]diskLog, len(nodes)), make(chan struct{})
	var samplers sync.WaitGroup
	sample := func(s *series, read func(lab.Disk) (reading, error), node lab.Process) {
		for last := false; ; {
			if disks, err := c.lab.Disks([]lab.Process{node}); err == nil {
				if r, err := read(disks[0]); err == nil {
					s.add(time.Now(), r)
				}
			}
			if last {
				return
			}
			select {
			case <-done:
				last = true
			case <-time.After(sampleEvery):
			}
		}
	}
	for i, node := range nodes {
		model := func(d lab.Disk) (reading, error) {
			return reading{
				accesses: float64(d.Accesses), syncs: float64(d.Syncs), skips: float64(d.Skips),
				bytesMoved: float64(d.Read + d.Written), seeking: d.Seeking.Seconds(), moving: d.Moving.Seconds(),
			}, nil
		}
		own := func(d lab.Disk) (reading, error) {
			s, err := c.admin.NodeState(ctx, node.Name)
			if err != nil {
				return reading{}, err
			}
			return reading{
				forClients: s.DiskTime.Clients.Seconds(), forRepair: s.DiskTime.Repair.Seconds(),
				forUpkeep: s.DiskTime.Upkeep.Seconds(), movingRepair: float64(s.Totals.DiskBytes) / disk.Rate * d.Factor,
			}, nil
		}
		samplers.Go(func() { sample(&logs[i].model, model, node) })
		samplers.Go(func() { sample(&logs[i].node, own, node) })
	}
	return func() []diskLog {
		close(done)
		samplers.Wait()
		return logs
	}
}

// DiskTime says for whom the disks worked, as shares of their time. How long they were busy is the model's figure.
// The nodes' own accounts only divide that up.
type DiskTime struct {
	Clients float64 `json:"clients"`
	Repair  float64 `json:"repair"`
	Scrub   float64 `json:"scrub"` // with compaction and recoding
	Idle    float64 `json:"idle"`
}

// diskWork is what some disks did over a span of time.
type diskWork struct {
	total   reading
	seconds float64 // of all the disks together
	time    DiskTime
	busiest float64 // the share of the span for which one disk worked
}

func workBetween(logs []diskLog, from, to time.Time) diskWork {
	span := max(to.Sub(from).Seconds(), 0.001)
	w := diskWork{seconds: span * float64(len(logs))}
	for _, l := range logs {
		r := l.model.between(from, to).plus(1, l.node.between(from, to))
		// The model counts a call when it comes, so a queue can make a short span look more than full.
		busy := min(r[seeking]+r[moving], span)
		if claimed := r[forClients] + r[forRepair] + r[forUpkeep]; claimed > 0 {
			w.time.Clients += busy * r[forClients] / claimed / w.seconds
			w.time.Repair += busy * r[forRepair] / claimed / w.seconds
			w.time.Scrub += busy * r[forUpkeep] / claimed / w.seconds
		}
		r[movingRepair] = min(r[movingRepair], r[moving]) // a node cannot claim more than its disk did
		w.time.Idle += (span - busy) / w.seconds
		w.total, w.busiest = w.total.plus(1, r), max(w.busiest, busy/span)
	}
	return w
}

// Disks is what the surviving disks of the damaged site did while it healed. Only modelled disks have it.
type Disks struct {
	Surviving       int      `json:"surviving_disks"`
	MBPerDiskSecond float64  `json:"rebuilt_mb_per_disk_second"`
	AccessesPerMB   float64  `json:"accesses_per_mb_rebuilt"` // at 8 ms, for whomever, the syncs' included
	SyncsPerMB      float64  `json:"syncs_per_mb_rebuilt"`
	SkipsPerMB      float64  `json:"skips_per_mb_rebuilt"` // gaps that were quicker to pass over
	MovedPerRebuilt float64  `json:"disk_moved_per_rebuilt"`
	Time            DiskTime `json:"disk_time"`
	Seeking         float64  `json:"disk_seeking"` // share of the time, for whomever
	Busiest         float64  `json:"busiest_disk"` // share of the time for which it worked
	// Waves is how often the heal filled its workers' memory. See FewWaves.
	Waves float64 `json:"waves"`
	// Streaming is the share, of the time that clients left, that went on moving repair's bytes.
	Streaming float64 `json:"repair_streaming_share"`
	// QuietBusy is the clients' share of a healthy disk: before the loss, and with the scrub paused.
	QuietBusy    float64 `json:"disk_busy_quiet"`
	QuietBusiest float64 `json:"busiest_disk_quiet"`
}

// FewWaves says that the heal was mostly start and tail, so that its rate is far below a long one's.
func (d *Disks) FewWaves() bool { return d.Waves < 4 }

func summarize(logs []diskLog, from, to time.Time, rebuiltBytes int64) *Disks {
	w, mb := workBetween(logs, from, to), max(float64(rebuiltBytes), 1)/1e6
	return &Disks{
		Surviving: len(logs), MBPerDiskSecond: mb / w.seconds, Time: w.time, Busiest: w.busiest,
		AccessesPerMB: w.total[accesses] / mb, SyncsPerMB: w.total[syncs] / mb, SkipsPerMB: w.total[skips] / mb,
		MovedPerRebuilt: w.total[bytesMoved] / 1e6 / mb, Seeking: w.total[seeking] / w.seconds,
		Streaming: w.total[movingRepair] / w.seconds / max(1-w.time.Clients, 0.001),
	}
}
