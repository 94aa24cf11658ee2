package core

import (
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A site takes a volume's size from its own slots. If it has lost them all, only the other sites know how much there is to rebuild.
// Their word goes into the status and into no decision, so a wrong one cannot hold a repair up.

// SizedElsewhere gives the bytes in one slot of the volumes that this site is repairing, as the other sites have them.
type SizedElsewhere struct{ SlotBytes map[volume.ID]int64 }

func (e SizedElsewhere) applyTo(c *Core) { c.sizedElsewhere = e.SlotBytes }

// Unsized is how many volumes are being repaired of which this site has no sound slot.
func (c *Core) Unsized() (n int) {
	for _, j := range c.queue {
		if c.unsized(c.recorded[j.id]) {
			n++
		}
	}
	return n
}

func (c *Core) unsized(v *volume.Volume) bool {
	return v != nil && v.Index(c.site) >= 0 && v.IntentOf(c.site) != nil && c.Missing(v) == v.Positions(c.site)
}

// bytesLeft is what a job has yet to rebuild. A holder that is only absent may lack nothing.
func (c *Core) bytesLeft(j *job) int64 {
	v, slot := c.recorded[j.id], c.sizedElsewhere[j.id]
	if slot == 0 || !c.unsized(v) {
		return j.order.Bytes
	}
	var left int64
	destined := v.Destined(c.site)
	for p := range v.Positions(c.site).Minus(j.order.Absent).All() {
		left += slot
		if c.present(destined[p]) {
			left -= min(slot, c.usage(destined[p], v.Slot(p)).Bytes)
		}
	}
	return max(j.order.Bytes, left)
}
