package sim

import "github.com/regrow-archive/regrow/internal/testbed/disk"

// An Auditor is a disk.Auditor for the disks of all nodes and ledgers. It is called concurrently.
type Auditor func(process string, call disk.Call) disk.Counters

// Audit shows an auditor all later calls.
func (c *Cluster) Audit(a Auditor) { c.auditor.Store(&a) }

func (c *Cluster) audit(process string) disk.Auditor {
	return func(call disk.Call) disk.Counters {
		if a := c.auditor.Load(); a != nil {
			return (*a)(process, call)
		}
		return call.Cost
	}
}
