package core

import "github.com/regrow-archive/regrow/internal/cluster/topology"

// Remembered counts what the core must let go of once a site is whole.
func (c *Core) Remembered() (jobs, marked int) {
	return len(c.jobs) + len(c.salvages), len(c.unverified)
}

// ToBeRebuilt says that a site is out, and is not waited for.
func (c *Core) ToBeRebuilt(site topology.SiteID) bool { return c.toBeRebuilt(site) }
