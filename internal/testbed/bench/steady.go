package bench

import (
	"cmp"
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

const steadyWorkers = 256

// Steady is a load of small objects that come and go.
type Steady struct {
	Churn        *load.Churn
	Objects      int // that are written first
	Length, Step time.Duration
	Clean        bool // it deletes what is left
}

// SteadyStep is one line of the timeline. The cluster's figures are as of its end, and are absent if it is no lab.
type SteadyStep struct {
	Second  float64      `json:"second"`
	Writes  load.Summary `json:"writes"`
	Deletes load.Summary `json:"deletes"`
	Reads   load.Summary `json:"reads"`
	Objects int          `json:"objects"`

	Overhead float64          `json:"held_per_stored,omitempty"` // with the copies and the garbage that wait
	Backlogs []report.Backlog `json:"backlogs,omitempty"`
}

// Sustained is the outcome of a Steady load.
type Sustained struct {
	Seed           uint64       `json:"seed"`
	Timeline       []SteadyStep `json:"timeline"`
	Failed         int          `json:"failed"`
	Wrong          int          `json:"wrong"`
	ExampleFailure string       `json:"example_failure,omitempty"`
}

func (r *Sustained) count(record load.Record) load.Summary {
	s := record.Summary()
	if s.Wrong > 0 && r.Wrong == 0 {
		r.ExampleFailure = s.ExampleFailure
	}
	r.Failed, r.Wrong, r.ExampleFailure = r.Failed+s.Failed, r.Wrong+s.Wrong, cmp.Or(r.ExampleFailure, s.ExampleFailure)
	return s
}

// Sustain keeps the load up, and then reads back all that should be left. The cluster may be nil.
func Sustain(ctx context.Context, clients load.Clients, cluster *Cluster, s Steady, progress Progress) (*Sustained, error) {
	r, first := &Sustained{Seed: s.Churn.Seed}, s.Churn.Fresh(s.Objects)
	filled := clients.PutAll(ctx, first, batch(progress, "writing", first, steadyWorkers))
	r.count(filled)
	s.Churn.Admit(filled.Acknowledged()...)

	traffic, began := clients.StartChurn(ctx, s.Churn), time.Now()
	for passed := time.Duration(0); passed < s.Length && ctx.Err() == nil; {
		progress(Stage{Name: "keeping the load up"}, int64(passed.Seconds()), int64(s.Length.Seconds()))
		passed = min(passed+s.Step, s.Length)
		pace.Sleep(ctx, time.Until(began.Add(passed)))
		ended := traffic.Take()
		if passed == s.Length {
			ended = append(ended, traffic.Stop()...)
		}
		step := SteadyStep{
			Second: passed.Seconds(), Objects: s.Churn.Len(),
			Writes: r.count(ended.Only(load.Write)), Deletes: r.count(ended.Only(load.Delete)), Reads: r.count(ended.Only(load.Read)),
		}
		if cluster != nil {
			step.addStatus(ctx, cluster, s.Churn.Size)
		}
		r.Timeline = append(r.Timeline, step)
	}
	traffic.Stop()

	left := s.Churn.Members()
	r.count(clients.GetAll(ctx, left, batch(progress, "reading back", left, steadyWorkers)))
	if s.Clean {
		clients.DeleteAll(ctx, left, load.Batch{Workers: steadyWorkers})
	}
	return r, ctx.Err()
}

// addStatus leaves the figures out if there is none, since a fault in the midst of the load is no reason to end it.
func (step *SteadyStep) addStatus(ctx context.Context, c *Cluster, size int64) {
	if status, err := c.admin.Status(ctx, false); err == nil {
		step.Backlogs, step.Overhead = status.Backlogs, float64(status.FragmentBytes)/float64(max(int64(step.Objects)*size, 1))
	}
}
