package core

import "fmt"

// check tests the invariants: those of the job that an event touched, and after a Tick all of them.
func (c *Core) check(e Event) error {
	if c.touched != nil {
		return c.touched.check()
	}
	if _, tick := e.(Tick); !tick {
		return nil
	}
	calls := 0
	for _, j := range c.jobs {
		if err := j.check(); err != nil {
			return err
		}
		calls += len(j.calls)
	}
	for _, k := range c.calls {
		if k.salvage != nil && k.salvage.call == k {
			calls++
		}
	}
	if calls != len(c.calls) {
		return fmt.Errorf("the jobs and salvages have %d calls under way, of %d", calls, len(c.calls))
	}
	return c.checkBookings()
}

func (j *job) check() error {
	batches := 0
	for _, k := range j.calls {
		if k.batch != nil {
			batches++
		}
	}
	others, p := len(j.calls)-batches, j.pass
	hasWork := p != nil && (len(p.runs)+len(p.failures) > 0 || p.next != nil)
	var sound bool
	switch j.state {
	case Waiting, Resting:
		sound = len(j.calls) == 0 && !hasWork
	case Sealing, Listing:
		sound = batches == 0 && others == 1 && !hasWork
	case Rebuilding:
		sound = others <= 1 && (len(j.calls) > 0 || p.next != nil)
	case Settling:
		sound = batches == 0 && others == 1 && len(p.runs) == 0
	case Swapping:
		sound = batches == 0 && others == 1 && !hasWork && p.listedAll && p.stuck == ""
	case Stopping:
		sound = batches > 0 && others == 0 && !hasWork
	}
	if !sound {
		return fmt.Errorf("the job of volume %d is %v with %d batches and %d other calls under way, and this pass: %+v",
			j.id, j.state, batches, others, p)
	}
	return nil
}

// checkBookings takes every batch off the books, finds them empty, and puts the batches back.
func (c *Core) checkBookings() error {
	bookAll := func(sign int64) {
		for _, k := range c.calls {
			if k.batch != nil {
				c.book(k.batch, sign)
			}
		}
	}
	bookAll(-1)
	defer bookAll(1)
	if c.crossing != 0 || c.inbound != [len(c.inbound)]int64{} || c.relayed != c.inbound {
		return fmt.Errorf("the links have %d bytes booked for no batch", c.crossing)
	}
	for _, n := range c.nodes {
		if n.booked != (booking{}) {
			return fmt.Errorf("%s has %+v booked for no batch", n.Name, n.booked)
		}
	}
	return nil
}
