package bench

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

const largeObject = 1 << 20

// Moment is one step of a heal's timeline, which begins when the nodes count as dead.
type Moment struct {
	Latency
	MBPerSecond float64   `json:"rebuilt_mb_per_second"`
	DiskTime    *DiskTime `json:"disk_time,omitempty"`
}

func timeline(w *watch, requests, hostDisk load.Record, disks []diskLog) (moments []Moment) {
	for _, step := range overTime(w.death, w.healed, requests, hostDisk) {
		from, to := step.from, step.to
		m := Moment{Latency: step, MBPerSecond: w.history.between(from, to)[rebuilt] / 1e6 / to.Sub(from).Seconds()}
		if len(disks) > 0 {
			m.DiskTime = new(workBetween(disks, from, to).time)
		}
		moments = append(moments, m)
	}
	return moments
}

// Puts compares the large or the small writes that were offered while healing with those that were acknowledged in that time.
// If the cluster keeps up, about as many are under way at the end as at the start.
type Puts struct {
	Offered    int     `json:"offered"`
	Done       int     `json:"done"`
	Failed     int     `json:"failed"` // of those offered, whenever
	QuietP50   float64 `json:"p50_quiet_ms"`
	QuietP99   float64 `json:"p99_quiet_ms"`
	HealingP50 float64 `json:"p50_healing_ms"`
	HealingP99 float64 `json:"p99_healing_ms"`
}

func puts(large bool, quiet, all load.Record, from, to time.Time) *Puts {
	only := func(r load.Record) load.Record {
		return slices.DeleteFunc(r.Only(load.Write), func(s load.Sample) bool { return (s.Bytes >= largeObject) != large })
	}
	all = only(all)
	if len(all) == 0 {
		return nil
	}
	offered, before := all.Between(from, to).Summary(), only(quiet).Summary()
	p := &Puts{
		Offered: offered.Requests, Failed: offered.Failed,
		QuietP50: before.P50, QuietP99: before.P99, HealingP50: offered.P50, HealingP99: offered.P99,
	}
	for _, s := range all {
		if answered := s.Due.Add(s.Latency); s.Err == nil && !answered.Before(from) && answered.Before(to) {
			p.Done++
		}
	}
	return p
}
