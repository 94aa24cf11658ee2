package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const confirmLimit = 15 * time.Second

// Map is the cluster map, as a process follows it.
type Map interface {
	Fence() *Group
	// RequireToken is given the wait that must come before a volume id or an epoch is given out.
	RequireToken(func(context.Context) (lineage.Token, error))
	// OnLoss is given what to do on finding that the map, in an era, lacks changes which the process has read.
	OnLoss(func(_ context.Context, _ lineage.Era, why string) error)
	// Ahead counts the nodes that know of a volume id or an epoch which the map, in this era, has yet to give out.
	Ahead(context.Context, lineage.Era, lineage.Testimonies) (int, error)
	// Holders are the nodes of a site that have a slot, as far as the process knows.
	Holders(topology.SiteID) map[topology.NodeID]bool
	// OpenIn says that the process has the map of this era, and that it is not fenced.
	OpenIn(lineage.Era) bool
}

// Ask gets a node's testimony. Unless later is zero, the node first keeps it in the place of old.
type Ask func(_ context.Context, _ *topology.Process, _ lineage.Group, old, later lineage.Token) (*lineage.Testimony, error)

// Config is what a Watcher needs from outside.
type Config struct {
	Cluster func() *topology.Cluster
	Site    topology.SiteID
	Ask     Ask
	Map     Map
	Now     func() time.Time // for the tokens
	Seed    random.Seed
	Log     *slog.Logger
	Standby bool // it hands out and vouches for tokens only when nobody else has for a while
	Healer  bool // it keeps to HealerRules

	// Led says that a group has a leader which this process can reach, or had one a moment ago. The map's group is number 0.
	Led func(group int) bool
}

// Watcher hands the cluster map's tokens to the site's nodes, compares what those hold with the group, and
// vouches, objects or fences. A gateway's also makes the tokens.
//
// Every healer runs one, whether it leads or not, so it needs no working map. So does every gateway, which
// must not go by a map that is behind while the healers are down. Each token goes to a
// few nodes, the next ones each time, so a disk of a large site is written once in minutes.
type Watcher struct {
	Config
	nodes *witnesses
	group *watch
}

// NewWatcher returns a watcher. From now on the map gives out no volume id and no epoch without its leave.
func NewWatcher(c Config) *Watcher {
	w := &Watcher{Config: c, nodes: newWitnesses(c)}
	w.group = &watch{
		Watcher: w, id: topology.MapGroup, etcd: c.Map.Fence(), warnAt: make(map[slog.Level]time.Time), changed: make(chan struct{}),
		jitter: c.Seed.For(topology.MapGroup).Rand(),
	}
	c.Map.RequireToken(w.group.trusted)
	c.Map.OnLoss(w.group.disown)
	return w
}

// Run works until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { w.nodes.run(ctx) })
	wg.Go(func() { w.group.run(ctx) })
	wg.Wait()
	w.nodes.calls.Wait()
}

// Begin comes before the metadata is asked what may be erased, and confirm after. That returns nil once the
// map has a confirmed token that is later than the answer, and so the answer is of the true history.
func (w *Watcher) Begin() (confirm func(context.Context) error) {
	began, _ := w.group.latest()
	restoring := began != nil && !w.Map.OpenIn(began.Head.Era)
	return func(ctx context.Context) error {
		if restoring {
			return errors.New("the cluster map is being restored")
		}
		ctx, cancel := context.WithTimeout(ctx, confirmLimit)
		defer cancel()
		if err := w.group.confirm(ctx, began); err != nil {
			return fmt.Errorf("the history of the cluster map is not confirmed: %w", err)
		}
		return nil
	}
}
