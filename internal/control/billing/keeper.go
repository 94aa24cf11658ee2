package billing

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	fileName = "bill"
	// Heartbeats never stop, so the file is written only for so many bytes, or after so long.
	worthSaving, saveEvery = 256 << 10, time.Minute
)

var format = versioned.Format{Version: 1}

// Keeper is a gateway's copy of its site's tallies.
type Keeper struct {
	own      *Counter
	path     string
	client   *wire.Client
	log      *slog.Logger
	heard    sync.Map    // the names of the gateways whose tallies it has taken since it started
	returned atomic.Bool // one of the others has shown that it runs

	mu      sync.Mutex
	tallies map[string]protocol.Tally // by process; their sheets never change
	// outgrown has the last tally of each process that one of another boot has replaced. That boot may have counted from nothing.
	outgrown map[string]protocol.Tally
}

// NewKeeper reads the file in the gateway's folder. If that is damaged, the site's other gateways have the same.
func NewKeeper(own *Counter, dir string, client *wire.Client, log *slog.Logger) *Keeper {
	k := &Keeper{own: own, path: filepath.Join(dir, fileName), client: client, log: log}
	k.tallies, k.outgrown = make(map[string]protocol.Tally), make(map[string]protocol.Tally)
	var saved map[string]protocol.Tally
	stored, err := os.ReadFile(k.path)
	if err == nil {
		err = format.DecodeFile(stored, &saved)
	}
	if err == nil {
		k.merge(saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the saved bill cannot be read", "error", err)
	}
	return k
}

// Serve adds the keeper's calls to a server.
func (k *Keeper) Serve(s *wire.Server) {
	protocol.HandIn.Handle(s, func(ctx context.Context, t *protocol.Tally) (*protocol.Tally, error) {
		return k.handIn(wire.Caller(ctx), *t)
	})
	protocol.Tallies.Handle(s, func(context.Context, *wire.Empty) (*protocol.Long[map[string]protocol.Tally], error) {
		return protocol.LongOf(k.all())
	})
	protocol.SiteBill.Handle(s, func(ctx context.Context, names *uint16) (*bill.Sheet, error) {
		k.catchUp(ctx)
		return new(k.sheet(*names).Sheet), nil
	})
	protocol.SiteStatement.Handle(s, func(ctx context.Context, names *uint16) (*protocol.SiteSheet, error) {
		k.catchUp(ctx)
		return new(k.sheet(*names)), nil
	})
}

// sheet names the gateways that may have been handed counts while this one was down, or before its disk was replaced.
func (k *Keeper) sheet(names uint16) (s protocol.SiteSheet) {
	for _, g := range k.own.cluster().Sites[k.own.self.Site].Gateways {
		if _, heard := k.heard.Load(g.Name); !heard && g.Name != k.own.self.Name {
			s.Unheard = append(s.Unheard, g.Name)
		}
	}
	s.Sheet = sumOf(k.all()).Top(min(int(names), bill.MostNames))
	return s
}

func (k *Keeper) handIn(name string, t protocol.Tally) (*protocol.Tally, error) {
	if len(t.Boots) > mostBoots+1 || !plausible(k.own.cluster(), k.own.self.Site, name, t.Sheet) {
		return nil, errors.New("the tally is not one that this process can have counted here")
	}
	p := k.own.cluster().Process(name)
	if _, heard := k.heard.Load(name); !heard && p != nil && p.Role == topology.Gateway {
		k.returned.Store(true)
	}
	return new(k.keep(name, t)), nil
}

// plausible lets only gateways bill a client, and the others only their own site's links. So no lie of theirs can fill the memory.
func plausible(c *topology.Cluster, site topology.SiteID, name string, sheet bill.Sheet) bool {
	p, here := c.Process(name), c.Sites[site].Name
	if p == nil || p.Site != site {
		return false
	} else if p.Role == topology.Gateway {
		return true
	}
	const mostBytes, mostDollars = 1e16, 1e10 // so that no sum overflows
	for line, sum := range sheet {
		ownLink := line.Name == here && c.Site(line.To) != nil || line.To == here && c.Site(line.Name) != nil
		ownWork := line.Cause == bill.Metadata || line.Cause == bill.Repair || line.Cause == bill.Checks
		bytesFit, dollarsFit := 0 <= sum.Bytes && sum.Bytes < mostBytes, -1 < sum.Dollars && sum.Dollars < mostDollars
		if line.Kind != bill.ByLink || !ownLink || !ownWork {
			return false
		} else if !bytesFit || !dollarsFit {
			return false
		}
	}
	return true
}

// keep gives the largest tally that it knows of the process's other boots.
func (k *Keeper) keep(name string, t protocol.Tally) (other protocol.Tally) {
	k.mu.Lock()
	defer k.mu.Unlock()
	old, other := k.tallies[name], k.outgrown[name]
	if old.Boot != t.Boot {
		other = old
	}
	if t.Sheet.Total().Bytes >= old.Sheet.Total().Bytes {
		k.tallies[name], k.outgrown[name] = t, other
	}
	return other
}

func (k *Keeper) merge(tallies map[string]protocol.Tally) {
	k.own.resume(tallies[k.own.self.Name])
	for name, t := range tallies {
		k.keep(name, t)
	}
}

// catchUp takes what the other gateways have. That is their own latest counts, and those of processes that are gone.
func (k *Keeper) catchUp(ctx context.Context) {
	k.own.toOtherGateways(ctx, func(ctx context.Context, g *topology.Process) {
		answer, err := protocol.Tallies.Call(ctx, k.client, wire.Bulk, g, new(wire.Empty))
		if err != nil {
			return
		}
		if tallies, err := answer.Value(); err == nil {
			k.merge(tallies)
			k.heard.Store(g.Name, true)
		}
	})
}

func (k *Keeper) all() map[string]protocol.Tally {
	k.keep(k.own.self.Name, k.own.tally())
	k.mu.Lock()
	defer k.mu.Unlock()
	return maps.Clone(k.tallies)
}

// Causes gives what the site's processes have counted, as far as they have handed it in.
func (k *Keeper) Causes() bill.Causes { return sumOf(k.all()).Causes() }

func sumOf(tallies map[string]protocol.Tally) (sum bill.Sheet) {
	for _, t := range tallies {
		sum = sum.Plus(t.Sheet)
	}
	return sum
}

// Run saves the tallies until ctx ends, and once more then.
func (k *Keeper) Run(ctx context.Context) {
	var due time.Time
	var saved int64
	pace.Every(ctx, handInEvery, func() {
		late := time.Now().After(due)
		if late {
			due = time.Now().Add(saveEvery)
		}
		if k.returned.Swap(false) || late {
			k.catchUp(ctx)
		}
		if bytes := sumOf(k.all()).Total().Bytes; late || bytes-saved >= worthSaving {
			saved = bytes
			k.save(late)
		}
	})
	k.save(true)
}

func (k *Keeper) save(complain bool) {
	if err := atomicfile.Write(k.path, format.EncodeFile(k.all()), 0o600); err != nil && complain {
		k.log.Warn("the bill cannot be saved", "error", err)
	}
}
