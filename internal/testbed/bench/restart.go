package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
)

const (
	returnLimit = time.Hour
	idleSpan    = 5 * time.Second
)

// Restarts is what it costs when nodes come back with their disks intact. The JSON names are a public interface.
type Restarts struct {
	Mode        string  `json:"mode"` // always full-size: the stripes are phantoms, so this shows nothing of the store
	Nodes       int     `json:"nodes"`
	Stripes     int64   `json:"stripes"`
	IdleCores   float64 `json:"idle_cores"` // that all processes use while nothing happens, with the status polled
	Node        Return  `json:"node"`
	Rack        Return  `json:"rack"`
	MachineLoad float64 `json:"machine_load"`
}

// Return is the time from the command that brings nodes back until the cluster is healthy and they all count.
type Return struct {
	Nodes      int     `json:"nodes"`
	Slots      int     `json:"slots"`
	Seconds    float64 `json:"seconds"`
	CPUSeconds float64 `json:"cpu_seconds"` // of all processes, less the idle rate
}

// Restart measures a clean restart of one node, and then a rack that loses its power for a while.
func Restart(ctx context.Context, c *Cluster, seed uint64, away time.Duration, progress Progress) (*Restarts, error) {
	r, site := &Restarts{Mode: "full-size", Nodes: c.nodes()}, c.Topology.Sites[0]
	progress(Stage{Name: "waiting until the lab is healthy"}, 0, 0)
	if err := c.awaitWhole(ctx, 0); err != nil {
		return nil, err
	}
	status, err := c.admin.Status(ctx, true)
	if err != nil {
		return nil, err
	}
	r.Stripes = status.StripesByMissing[0]
	timed := func(stage string, nodes []string, least time.Duration, begin func() error) (Return, error) {
		progress(Stage{Name: stage}, 0, 0)
		ret, usage, start := Return{Nodes: len(nodes)}, c.usage(), time.Now()
		if err := begin(); err != nil {
			return ret, err
		}
		err := c.awaitWhole(ctx, least)
		ret.Seconds = time.Since(start).Seconds()
		for _, u := range c.usage().since(usage) {
			ret.CPUSeconds += u.CPUSeconds
		}
		ret.CPUSeconds = max(ret.CPUSeconds-r.IdleCores*ret.Seconds, 0)
		for _, n := range status.Sites[0].Nodes {
			if slices.Contains(nodes, n.Name) {
				ret.Slots += n.Slots
			}
		}
		return ret, err
	}
	idle, err := timed("measuring the idle cluster", nil, idleSpan, func() error { return nil })
	if err != nil {
		return nil, err
	}
	r.IdleCores = idle.CPUSeconds / idle.Seconds

	node, rack := Node.pick(site, nil, seed), Rack.pick(site, nil, seed)
	r.Node, err = timed("restarting "+node[0], node, 0, func() error {
		_, err := c.lab.Restart(ctx, node...)
		return err
	})
	if err != nil {
		return nil, err
	}
	progress(Stage{Name: "keeping a rack away"}, 0, 0)
	if _, err := c.lab.Kill(rack...); err != nil {
		return nil, err
	}
	_ = pace.Sleep(ctx, away) // what follows notices an interruption
	r.Rack, err = timed("bringing back "+describe(rack), rack, 0, func() error {
		_, err := c.lab.Start(ctx, rack...)
		return err
	})
	r.MachineLoad = machineLoad()
	return r, err
}

// awaitWhole waits for at least so long, and until the cluster is healthy and no node is away or catching up.
func (c *Cluster) awaitWhole(ctx context.Context, least time.Duration) error {
	start := time.Now()
	return c.poll(ctx, func(s *report.Status) (bool, error) {
		serving := 0
		for _, site := range s.Sites {
			serving += site.States["up"] + site.States["slow"]
		}
		if time.Since(start) > returnLimit {
			return false, fmt.Errorf("after %v, %d of %d nodes count, and healthy is %t", returnLimit, serving, c.nodes(), s.Healthy)
		}
		return s.Healthy && serving == c.nodes() && time.Since(start) >= least, nil
	})
}
