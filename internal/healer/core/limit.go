package core

import "time"

// This file applies an operator's pause and limit. They hold back batches and nothing else, so a node that has restarted
// is still compared with its peers. An operator who sets them cannot know what will fail later, so they give way to danger.

// paused says that a job may send no batch.
func (c *Core) paused(j *job) bool { return c.world.Paused && !j.order.InDanger() }

// limitOf is the bytes a second that a job must share with the others that have a limit, or zero.
func (c *Core) limitOf(j *job) int64 {
	if j.order.InDanger() {
		return 0
	}
	return c.world.Limit
}

func (c *Core) limitHasRoom(j *job) bool { return !c.paused(j) && (c.limitOf(j) == 0 || c.ahead <= 0) }

// spend counts a batch against the limit. It is kept in bytes and not as a time, so that a new limit acts at once.
func (c *Core) spend(j *job, b *batch) {
	if c.limitOf(j) > 0 {
		c.ahead += float64(b.size) * float64(b.wanted.Len())
	}
}

// earn lets time pass.
func (c *Core) earn(elapsed time.Duration) {
	limit := float64(c.world.Limit)
	c.ahead = max(c.ahead-limit*elapsed.Seconds(), -limit*c.tuning.LimitBurst.Seconds())
	if limit == 0 {
		c.ahead = 0
	}
}

// SecondsLeft corrects an estimate from the recent pace for what the operator allows from now on. It is zero, for unknown,
// while any work is paused.
func (c *Core) SecondsLeft(estimate float64) float64 {
	var least float64
	for _, j := range c.queue {
		left := c.bytesLeft(j)
		if c.paused(j) && left > 0 {
			return 0
		}
		if limit := c.limitOf(j); limit > 0 {
			least += float64(left) / float64(limit)
		}
	}
	if least > 0 && c.HeldBack() {
		return least
	}
	return max(estimate, least)
}

// HeldBack says that repair has used up what the limit allows. While something else is slower, that is saved up instead.
func (c *Core) HeldBack() bool {
	return c.world.Limit > 0 && c.ahead > -float64(c.world.Limit)*c.tuning.LimitBurst.Seconds()/2
}
