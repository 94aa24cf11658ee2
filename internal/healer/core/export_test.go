package core

// Remembered counts what the core must let go of once a site is whole.
func (c *Core) Remembered() (jobs, marked int) {
	return len(c.jobs) + len(c.salvages), len(c.unverified)
}
