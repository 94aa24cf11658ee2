package core

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
)

// A gateway with a narrow port or a starved processor answers its polls, and holds up every batch that passes through it. So while
// the site may need the links, each gateway is also timed with a trial: a call of some size, which crosses no link and needs no disk.
// Gateways cost the same, so one that lags far behind the quickest gets no new batches. Only a lag that lasts cancels any.

// lagRatio is how many times as long as the quickest gateway's a trial may take, beyond health.Noticeable.
const lagRatio = 4

// trial is a gateway's.
type trial struct {
	took  time.Duration // the last that ended, or zero
	began time.Time     // the one under way, or zero
}

// lasted counts the trial under way too, since behind a full port that may not end for long.
func (t trial) lasted(now time.Time) time.Duration {
	if t.began.IsZero() {
		return t.took
	}
	return max(t.took, now.Sub(t.began))
}

func (c *Core) gatewayNamed(name string) *gateway {
	if i := slices.IndexFunc(c.gateways, func(g *gateway) bool { return g.name == name }); i >= 0 {
		return c.gateways[i]
	}
	return nil
}

func (e TrialBegun) applyTo(c *Core) {
	if g := c.gatewayNamed(e.Gateway); g != nil {
		g.trial.began = c.now
	}
}

func (e TrialEnded) applyTo(c *Core) {
	if g := c.gatewayNamed(e.Gateway); g != nil && e.Refused {
		g.trial = trial{}
	} else if g != nil && !g.trial.began.IsZero() {
		g.trial = trial{took: max(c.now.Sub(g.trial.began), 1)}
	}
}

// WantsTrials says that the gateways should be timed now. That begins with a node's absence, so that the verdict comes before the
// first batch.
func (c *Core) WantsTrials() bool {
	soonDead := func(n *node) bool { return n.State() == health.Absent && !c.world.Maintenance[n.ID] }
	needsLinks := func(j *job) bool { return j.order.Crosses || j.crossing() > 0 }
	return len(c.gateways) > 1 && (slices.ContainsFunc(c.nodes, soonDead) || slices.ContainsFunc(c.active, needsLinks))
}

// judgeGateways finds those that lag. The quickest never does.
func (c *Core) judgeGateways() {
	var quickest time.Duration
	wanted := c.WantsTrials()
	for _, g := range c.gateways {
		if !wanted || g.Missed() {
			g.trial.took = 0
		} else if lasted := g.trial.lasted(c.now); g.trial.took > 0 && (quickest == 0 || lasted < quickest) {
			quickest = lasted
		}
	}
	for _, g := range c.gateways {
		lagged := g.lags
		g.lags = quickest > 0 && g.trial.lasted(c.now) > lagRatio*quickest+health.Noticeable
		if g.lags && !lagged {
			g.lagsSince, g.mayHold = c.now, c.lastCall
			c.info("a gateway lags, so repair goes through the others", "gateway", g.name)
		}
	}
}

// heldUp says that a batch may have calls at a gateway that has lagged for as long as a hung one is waited for.
func (c *Core) heldUp(k *call, g *gateway) bool {
	return g.lags && k.id <= g.mayHold && c.now.Sub(g.lagsSince) >= c.tuning.GatewayHang
}

// carriers are the gateways through which repair reaches other sites.
func (c *Core) carriers() []string {
	prompt := slices.DeleteFunc(c.Gateways(), func(name string) bool { return c.gatewayNamed(name).lags })
	if len(prompt) == 0 { // the quickest has gone since the last Tick
		return c.Gateways()
	}
	return prompt
}
