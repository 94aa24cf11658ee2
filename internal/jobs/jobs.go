// Package jobs runs the gateways' background work.
//
// A job is split into shards. A shard is worked in steps, each of which goes on from a cursor, until a pass is finished and
// the next begins. The runner gives every job the same five things:
//
//   - An owner for each shard: the first of its candidates that answers. That takes no election, so two gateways may both
//     own a shard for a while. A step must be safe to repeat, also at the same time.
//   - A cursor, which is saved in the map's group once a minute. A new owner repeats at most that much.
//   - A Rate.
//   - A pause, by an operator.
//   - A line in the status.
//
// Its records are jobs/state/JOB/SHARD and jobs/paused/JOB. To lose them only starts the passes again, and ends the pauses.
package jobs

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Job is one kind of background work. Its functions are called again and again, so that it follows the topology.
type Job struct {
	Cause bill.Cause // of what it sends between sites; metadata if empty

	Name   string
	Shards func() []Shard // of the whole cluster. A gateway works its own one step at a time
	Rate   func() Rate
	// Ready is optional. It is asked about once a second, by one caller at a time. While it is false no step runs, and one
	// that is under way is cancelled.
	Ready func() bool
}

// Shard is a piece of a job that has one owner.
type Shard struct {
	Name       string
	Candidates []string // gateways, by preference
	Step       Step
}

// Step does a bounded piece of work. The cursor is nil at the start of a pass. After an error only Progress.Busy counts.
type Step func(ctx context.Context, cursor []byte) (Progress, error)

// Progress is what a step has done.
type Progress struct {
	Cursor   []byte        // for the next step, unless the pass is finished
	Done     int64         // in the job's own unit
	Finished bool          // the pass
	Busy     time.Duration // how long it has used what its Rate is meant to spare
	Idle     time.Duration // for which it will have nothing to do
	Skipped  Skipped
}

// Skipped counts items that failed for reasons of their own. A step goes on past such an item, and the next pass tries it again.
type Skipped struct {
	Count int64  `cbor:"1,keyasint,omitempty"`
	First string `cbor:"2,keyasint,omitempty"` // the item, and why
}

// Add counts one item.
func (s *Skipped) Add(item string, why error) {
	*s = s.plus(Skipped{1, fmt.Sprintf("%s: %v", item, why)})
}

func (s Skipped) plus(more Skipped) Skipped {
	return Skipped{s.Count + more.Count, cmp.Or(s.First, more.First)}
}

// Owner is the first candidate that answers, or empty.
func (s Shard) Owner(answers func(gateway string) bool) string {
	if i := slices.IndexFunc(s.Candidates, answers); i >= 0 {
		return s.Candidates[i]
	}
	return ""
}

// Gateways names those of some sites.
func Gateways(sites ...*topology.Site) (names []string) {
	for _, site := range sites {
		for _, g := range site.Gateways {
			names = append(names, g.Name)
		}
	}
	return names
}

// PerSite gives each site a shard of its name, which only its own gateways work.
func PerSite(c *topology.Cluster, step Step) (shards []Shard) {
	for _, site := range c.LiveSites() {
		shards = append(shards, Shard{Name: site.Name, Candidates: Gateways(site), Step: step})
	}
	return shards
}

// Rotate gives the candidates for the nth of some shards that any of the gateways can work. One that does not answer leaves its
// shards to the next that does, and no other shard changes hands.
func Rotate(gateways []string, n int) []string {
	n %= len(gateways)
	return slices.Concat(gateways[n:], gateways[:n])
}

// Rate says how long a shard rests after a step.
type Rate struct {
	Least, Most time.Duration
	RestRatio   int // times Progress.Busy
	// BetweenPasses is the rest after a pass, or a step that failed. It doubles for each of those in a row that got nothing done.
	// After a failure it is at most a minute for each in a row.
	BetweenPasses time.Duration
}

// Every is the Rate of a job that always rests for the same time.
func Every(d time.Duration) Rate { return Rate{Least: d, Most: d} }

func (r Rate) afterStep(busy time.Duration) time.Duration {
	return min(max(r.Least, time.Duration(r.RestRatio)*busy), r.Most)
}

// afterPass takes the rest after the pass before, or zero.
func (r Rate) afterPass(last time.Duration, done int64) time.Duration {
	if done > 0 || last == 0 {
		return r.BetweenPasses
	}
	return min(2*last, r.Most)
}
