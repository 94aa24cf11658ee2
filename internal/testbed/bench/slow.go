package bench

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/grey"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// settleLimit is longer than any peer counts as late after it has recovered.
const settleLimit = 3 * time.Minute

// Slow measures some rows of package grey, one after another. It gives those that ended before any error.
func (c *Cluster) Slow(ctx context.Context, o grey.Options, rows []grey.Row, progress Progress) (scores []grey.Score, _ error) {
	b := &grey.Bench{Options: o, Cluster: c.Topology, Clients: c.Clients, Faults: labFaults{ctx, c}}
	b.Crossed = func() int64 {
		bytes, _ := c.crossed()
		return bytes
	}
	progress(Stage{Name: "writing"}, 0, 0)
	if err := b.Fill(ctx); err != nil {
		return nil, err
	}
	for _, row := range rows {
		progress(Stage{Name: row.Name}, 0, 0)
		settled := time.Now().Add(settleLimit)
		err := c.poll(ctx, func(s *report.Status) (bool, error) {
			return s.Healthy && len(s.Problems) == 0 || time.Now().After(settled), nil
		})
		if err != nil {
			return scores, err
		}
		score, err := b.Measure(ctx, row)
		if err != nil {
			return scores, err
		}
		scores = append(scores, score)
	}
	return scores, nil
}

// labFaults is grey.Faults for real processes.
type labFaults struct {
	ctx context.Context
	*Cluster
}

func failureOf(_ []lab.Process, err error) error { return err }

func (f labFaults) Hang(names ...string) error   { return failureOf(f.lab.Hang(names...)) }
func (f labFaults) Pause(names ...string) error  { return failureOf(f.lab.Pause(names...)) }
func (f labFaults) Resume(names ...string) error { return failureOf(f.lab.Resume(names...)) }
func (f labFaults) Kill(names ...string) error   { return failureOf(f.lab.Kill(names...)) }
func (f labFaults) Start(names ...string) error  { return failureOf(f.lab.Start(f.ctx, names...)) }

func (f labFaults) Slow(by time.Duration, names ...string) error {
	return failureOf(f.lab.Slow(by, names...))
}

func (f labFaults) Narrow(rate int64, names ...string) error {
	return failureOf(f.lab.Narrow(rate, names...))
}

func (f labFaults) SlowDisk(factor float64, names ...string) error {
	return failureOf(f.lab.SlowDisk(factor, names...))
}

func (f labFaults) SetCut(from, to topology.SiteID, cut bool) error {
	set := f.lab.JoinLink
	if cut {
		set = f.lab.CutLink
	}
	return set(f.Topology.Sites[from].Name, f.Topology.Sites[to].Name, true)
}
