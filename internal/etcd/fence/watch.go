package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
)

const (
	lookEvery = 250 * time.Millisecond // at this site's member
	// Unless someone waits for a token, each gateway draws its own pause, so that they seldom collide. The
	// shortest of eight is about two seconds.
	leastPause, pauseSpread = 1500 * time.Millisecond, 4 * time.Second
	standbyDelay            = 4 * time.Second
	// After a longer gap between two looks, tokens may have come and been rolled back unseen.
	gapLimit  = 5 * time.Second
	warnEvery = time.Minute
	mostAhead = time.Minute // that a token may be dated
)

// watch is that on one etcd group.
type watch struct {
	*Watcher
	id     lineage.Group
	etcd   *Group
	jitter *rand.Rand

	mu            sync.Mutex
	seen          *lineage.History // nil until the first look
	seenAt        time.Time
	since         lineage.Token // the Head when the present unbroken watch began
	cutOff        bool          // at the last look
	wanted        lineage.Token // someone waits for a later one
	changed       chan struct{}
	actAt, mintAt time.Time
	disowned      *lineage.Era // in which the group has lost changes that this process had read
	warnAt        map[slog.Level]time.Time
}

// latest gives the last reading, and a channel that closes at the next.
func (g *watch) latest() (*lineage.History, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.seen, g.changed
}

// run goes on looking while it waits for a write, so that a slow group or disk makes no gap in the watch.
func (g *watch) run(ctx context.Context) {
	var acting errgroup.Group
	acting.SetLimit(1)
	defer acting.Wait()
	report := func(err error) {
		if err != nil && ctx.Err() == nil {
			g.warn(slog.LevelWarn, "cannot check the history of an etcd group", "error", err)
		}
	}
	pace.Sleep(ctx, random.Duration(g.jitter, lookEvery))
	pace.Every(ctx, lookEvery, func() {
		said, enough := g.nodes.testimonies() // before the group is read, or a new token would seem lost
		h, err := g.look(ctx, said)
		report(err)
		if err == nil {
			acting.TryGo(func() error { report(g.act(ctx, h, said, enough)); return nil })
		}
	})
}

func (g *watch) warn(level slog.Level, message string, args ...any) {
	g.mu.Lock()
	due := time.Now().After(g.warnAt[level])
	if due {
		g.warnAt[level] = time.Now().Add(warnEvery)
	}
	g.mu.Unlock()
	if due {
		g.Log.Log(context.Background(), level, message, append(args, "group", g.id)...)
	}
}

// act makes the one write, if any, that a reading calls for. enough says that said speaks for the site.
func (g *watch) act(ctx context.Context, h *lineage.History, said lineage.Testimonies, enough bool) error {
	if h.Doubt() != "" {
		g.warn(slog.LevelError, "an etcd group is behind: "+Describe(h))
	}
	if h.Fence != "" {
		return nil
	} else if len(h.Objections) >= min(lineage.Quorum, len(g.Cluster().Sites)) {
		return g.etcd.second(ctx, g.Site, h)
	} else if h.Objections[g.Site] != "" {
		return nil
	}
	ahead, err := g.ahead(ctx, h, said)
	switch {
	case err != nil:
		return err
	case ahead >= lineage.Quorum:
		why := fmt.Sprintf("%d nodes of site %s know of changes that it lacks", ahead, g.Cluster().Sites[g.Site].Name)
		return g.etcd.object(ctx, g.Site, h.Head.Era, why)
	case !enough || !g.mayVouch(h, said):
		return nil
	case g.Now().UnixMilli() > 0 && h.Head.Time().Sub(g.Now()) > mostAhead:
		// A restore takes a group to lack nothing from before its confirmed token's date.
		if g.standingBy() {
			return nil
		}
		return g.renew(ctx, h)
	case g.standingBy() && h.Confirmed(len(g.Cluster().Sites)) != h.Head:
		return nil // a later token would keep it standing by for ever, even if no healer is left to hand this one out
	case g.standingBy():
		return g.renewIfDue(ctx, h)
	}
	witnessed := said.Witnessed(g.id, h)
	if max(witnessed.Seq, h.Vouched[g.Site]) < h.Head.Seq && g.nodes.hand(ctx, g.id, h, said) {
		witnessed = h.Head
	}
	if witnessed.Seq > h.Vouched[g.Site] {
		return g.etcd.vouch(ctx, g.Site, witnessed)
	}
	return g.renewIfDue(ctx, h)
}

// mayVouch is false for a new site, whose nodes could not show a rollback, until another site has vouched during
// the present watch. At the start of an era all sites may be such.
func (g *watch) mayVouch(h *lineage.History, said lineage.Testimonies) bool {
	remembering := said.Count(func(t *lineage.Testimony) bool { return t.Tokens[g.id].Seq > 0 })
	isNew := h.Vouched[g.Site] == 0 && remembering < lineage.Quorum
	if !isNew || h.Confirmed(len(g.Cluster().Sites)).Seq == 0 {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, seq := range h.Vouched {
		if (lineage.Token{Era: h.Head.Era, Seq: seq}).After(g.since) {
			return true
		}
	}
	return false
}

func (g *watch) renewIfDue(ctx context.Context, h *lineage.History) error {
	if !g.due(h) {
		return nil
	}
	return g.renew(ctx, h)
}

// renew sees to it that there will be a token after h's Head.
func (g *watch) renew(ctx context.Context, h *lineage.History) error {
	switch {
	case !g.Healer:
		return g.etcd.mint(ctx, h, g.Now())
	case !h.Wished():
		return g.etcd.wish(ctx, g.Site, h.Head)
	}
	return nil
}

// disown acts on this process's own evidence. A healer's fences nothing until another site agrees, or a gateway has seen the
// same. But that healer gives out no more ids or epochs, whatever the others confirm.
func (g *watch) disown(ctx context.Context, era lineage.Era, why string) error {
	g.mu.Lock()
	g.disowned = &era
	g.mu.Unlock()
	if g.Healer {
		return g.etcd.object(ctx, g.Site, era, why)
	}
	return g.etcd.Fence(ctx, era, why)
}

// look reads the group. It asks a quorum only after a gap, or if this site's member lacks something.
func (g *watch) look(ctx context.Context, said lineage.Testimonies) (h *lineage.History, err error) {
	old, _ := g.latest()
	asked := time.Now()
	cutOff := !g.Led(0)             // this site's member still answers, and shows nothing of what the others do
	rejoined := g.cutOff && !cutOff // and that member may have yet to catch up
	if unbroken := asked.Sub(g.seenAt) < gapLimit && !rejoined; unbroken {
		if h, err = g.etcd.peek(ctx, old); err != nil {
			return nil, err
		}
	}
	undecided := h != nil && h.Fence == "" && h.Objections[g.Site] == ""
	if h == nil || h.Lacks(old.Head) || undecided && said.Ahead(g.id, h) >= lineage.Quorum {
		if h, err = g.etcd.Read(ctx, old); err != nil {
			return nil, err
		}
	}
	if old != nil && h.Lacks(old.Head) && h.Fence == "" {
		why := fmt.Sprintf("a process of site %s has read changes that it lacks", g.Cluster().Sites[g.Site].Name)
		if err := g.disown(ctx, h.Head.Era, why); err != nil {
			return nil, err
		}
		h.Fence = why
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if old == nil || h.Head != old.Head {
		g.actAt, g.mintAt = time.Now(), time.Now().Add(leastPause+random.Duration(g.jitter, pauseSpread))
		if g.Standby {
			g.actAt = g.actAt.Add(standbyDelay)
		}
	}
	if old == nil || time.Since(g.seenAt) >= gapLimit || cutOff || rejoined || h.Fence != "" {
		g.since, g.wanted = h.Head, h.Head
	}
	g.seen, g.seenAt, g.cutOff = h, asked, cutOff
	g.announce()
	return h, nil
}

// announce wakes those who wait. It needs the lock.
func (g *watch) announce() {
	close(g.changed)
	g.changed = make(chan struct{})
}

// ahead counts the nodes that know of something which the group lacks.
func (g *watch) ahead(ctx context.Context, h *lineage.History, said lineage.Testimonies) (int, error) {
	n := said.Ahead(g.id, h)
	// The ids and epochs on the nodes show even a rollback that is too short to lose a token.
	byVolumes, err := g.Map.Ahead(ctx, h.Head.Era, said)
	return max(n, byVolumes), err
}

func (g *watch) standingBy() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Now().Before(g.actAt)
}

func (g *watch) due(h *lineage.History) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !h.Head.After(g.wanted) || !g.Healer && (h.Wished() || time.Now().After(g.mintAt))
}

// trusted waits until the group has been confirmed during the present unbroken watch, and gives its Head. What is
// committed on condition that the group still holds that, cannot be part of a history that has gone back.
func (g *watch) trusted(ctx context.Context) (lineage.Token, error) {
	return g.await(ctx, func() bool {
		return g.seen.Fence == "" && (g.disowned == nil || *g.disowned != g.seen.Head.Era) && g.confirmed()
	})
}

// confirmed needs the lock.
func (g *watch) confirmed() bool { return g.seen.Confirmed(len(g.Cluster().Sites)).After(g.since) }

// await gives the Head of a recent look of which met, called under the lock, is true.
func (g *watch) await(ctx context.Context, met func() bool) (lineage.Token, error) {
	for {
		g.mu.Lock()
		h, done, changed := g.seen, time.Since(g.seenAt) < gapLimit && met(), g.changed
		g.mu.Unlock()
		if done {
			return h.Head, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return lineage.Token{}, fmt.Errorf("%d sites have not confirmed that it is current: %w", lineage.Quorum, ctx.Err())
		}
	}
}

// confirm waits for a confirmed token that is later than the call, in the history that began is of.
func (g *watch) confirm(ctx context.Context, began *lineage.History) error {
	if began == nil {
		return errors.New("it has not been read yet")
	}
	first, err := g.etcd.Read(ctx, began)
	if err != nil {
		return err
	} else if first.Doubt() != "" {
		return errors.New(Describe(first))
	} else if first.Head.Era != began.Head.Era || first.Lacks(began.Head) {
		return errRestored
	}
	g.mu.Lock()
	if first.Head.After(g.wanted) {
		g.wanted = first.Head
	}
	g.mu.Unlock()
	for {
		h, changed := g.latest()
		switch {
		case h.Doubt() != "":
			return errors.New(Describe(h))
		case !h.Confirmed(len(g.Cluster().Sites)).After(first.Head):
		case h.Head.Era != first.Head.Era || h.Lacks(first.Head):
			return errRestored
		default:
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

var errRestored = errors.New("it has been rolled back or restored meanwhile")
