package fence

import (
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
)

// A site that was off or cut off was given none of the tokens of that time, so its nodes agree with a group that has lost them.
// After a break in its watch, a process therefore wants the word of a second site. A confirmed token would do, but that is
// a write, which takes seconds and which a full group refuses.

// Attested gives the Head of a recent reading of a group, if this site's nodes bear that reading out.
func (w *Watcher) Attested(id lineage.Group) (lineage.Token, error) {
	for _, g := range w.groups {
		g.mu.Lock()
		h, attested := g.seen, g.id == id && g.agrees && time.Since(g.seenAt) < gapLimit
		g.mu.Unlock()
		if attested {
			return h.Head, nil
		}
	}
	return lineage.Token{}, errors.New("this site's nodes have not borne the group out")
}

// seconded says that the group lacks nothing that another site has attested during the present unbroken watch. It needs the lock.
func (g *watch) seconded() bool {
	return len(g.Cluster().Sites) < lineage.Quorum || g.second != nil && !g.seen.Lacks(*g.second)
}

// seekSecond asks the other sites, if nothing else lets clients be answered.
func (g *watch) seekSecond(ctx context.Context) {
	g.mu.Lock()
	wanted, breaks := g.agrees && !g.seconded() && !g.confirmed(), g.breaks
	g.mu.Unlock()
	if !wanted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handLimit)
	defer cancel()
	head, err := g.Second(ctx, g.id)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil && breaks == g.breaks {
		g.second = &head
		g.announce()
	}
}
