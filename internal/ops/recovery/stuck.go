package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

var errMayHaveMore = errors.New("nothing was given up, because a ledger may have more of the catalog, and has not stored it yet")

// ErrStarting is MayBegin's answer while that depends on ledgers which have yet to find out whether they can start.
var ErrStarting = errors.New("nothing was given up, because ledgers are still starting. Run this again")

// LedgersStuck is nil if most of the ledgers run and say that the archive lacks what they need, and if any other that runs
// has stored all that it has. Then none can serve, and none of those has a catalog to lose.
func (c Cluster) LedgersStuck(ctx context.Context) error {
	g, err := c.Ledgers(ctx)
	if err != nil {
		return err
	}
	return mostAreStuck(g, 0)
}

// MayReplace says why an older catalog must not take the place of a log that has a Loss. It is LedgersStuck. But
// if the log is Gone, a ledger that is stopped counts too, since it finds the new log when it starts.
//
// It gives ledgers that run the time for another try, since what they say may be from before the map was restored.
func (c Cluster) MayReplace(ctx context.Context, survey *archive.Survey) error {
	for began := time.Now(); ; {
		g, err := c.Ledgers(ctx)
		if err != nil {
			return err
		}
		stopped := 0
		if survey.Gone() {
			stopped = c.countStopped(ctx, g.Down)
		}
		err = mostAreStuck(g, stopped)
		if err == nil || !slices.ContainsFunc(g.Troubles, undecided) || time.Since(began) > surveyPatience || pace.Sleep(ctx, 4*askEvery) != nil {
			return err
		}
	}
}

// MayBegin is MayReplace for nodes that have no trace of a log. Most ledgers must be stopped, or say that they cannot start.
func (c Cluster) MayBegin(ctx context.Context) error {
	g, err := c.Ledgers(ctx)
	if err != nil {
		return err
	}
	idle, starting := c.countStopped(ctx, g.Down), 0
	for _, why := range g.Troubles {
		if strings.Contains(why, archive.CannotStart) {
			idle++
		} else if strings.Contains(why, archive.Comparing) {
			starting++
		}
	}
	switch {
	case 2*idle > g.Members:
		return nil
	case 2*(idle+starting) > g.Members:
		return ErrStarting
	}
	return tooFewLack(idle, g.Members)
}

// countStopped counts the ports that refuse. A firewall may do that for a ledger that runs, so Leap also fences the ledgers. One
// that is silent is more likely paused or cut off, with a catalog that is worth keeping.
// It dials from each one's own site, because a proxy's refusal does not say which it is. Only the catalog's port is open while a ledger starts.
func (c Cluster) countStopped(ctx context.Context, names []string) int {
	var stopped atomic.Int32
	var dials sync.WaitGroup
	for _, name := range names {
		p := c.File.Process(name)
		if p == nil {
			continue
		}
		dials.Go(func() {
			if conn, err := route.Dial(ctx, c.File, p.Site, &topology.Process{Site: p.Site, Addr: p.CatalogAddr}); err == nil {
				conn.Close()
			} else if errors.Is(err, syscall.ECONNREFUSED) {
				stopped.Add(1)
			}
		})
	}
	dials.Wait()
	return int(stopped.Load())
}

func lacksLog(trouble string) bool {
	return strings.Contains(trouble, archive.Remedy) || strings.Contains(trouble, archive.AskConsent)
}

// undecided says that a ledger has yet to find that it lacks the log, or to store what it has.
func undecided(trouble string) bool {
	return !lacksLog(trouble) && !strings.Contains(trouble, archive.Bequeathed)
}

func mostAreStuck(g report.Group, stopped int) error {
	stuck, unfinished := 0, ""
	for _, why := range g.Troubles {
		if lacksLog(why) {
			stuck++
		} else if undecided(why) {
			unfinished = why
		}
	}
	if 2*(stuck+stopped) <= g.Members {
		return tooFewLack(stuck, g.Members)
	} else if unfinished != "" {
		return fmt.Errorf("%w (%s). Run this again later, or stop that ledger to give up what it has", errMayHaveMore, unfinished)
	}
	return nil
}

func tooFewLack(lack, all int) error {
	return fmt.Errorf("nothing was given up, because only %d of the %d ledgers say that they lack the catalog. Start them all, on empty folders if theirs are lost",
		lack, all)
}
