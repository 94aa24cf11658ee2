package core

import (
	"cmp"
	"slices"
)

// A burden is how many jobs a disk has a part in now, less those that are still to come.
type burden float64

// candidate is a job with the disks that it would use.
type candidate struct {
	*job
	disks []*burden
	size  burden // beside the mean job's
}

func (k candidate) add(b burden) {
	for _, disk := range k.disks {
		*disk += b
	}
}

func (k candidate) burden() (sum burden) {
	for _, disk := range k.disks {
		sum += *disk
	}
	return sum
}

// chooseNext says which of equally urgent jobs begin next, by moving them up in the queue, just behind their equals that are under way.
//
// Lost data goes before lost parity, since each read of it takes many disks and nobody reads parity. Beyond that, a disk is as busy
// as the number of jobs that it has a part in. One that has few runs dry, and one that falls behind works alone at the end.
// So the next job is the one whose disks have the least under way and the most to come. See journal/order-of-jobs.md.
func (c *Core) chooseNext() {
	queue := c.candidates()
	left := c.tuning.ListsAtOnce // no more can begin before the next Tick
	for i := 0; i < len(queue) && left > 0; i++ {
		if queue[i].state.underWay() || queue[i].order.Blocked != "" {
			continue
		}
		best, least := i, queue[i].burden()
		for k := i + 1; k < len(queue) && queue[k].order.Urgency(queue[i].order) == 0; k++ {
			b := queue[k].burden()
			if queue[k].order.Blocked == "" && cmp.Or(queue[best].order.LostData-queue[k].order.LostData, cmp.Compare(b, least)) < 0 {
				best, least = k, b
			}
		}
		chosen := queue[best]
		chosen.add(1 + chosen.size)
		queue = slices.Insert(slices.Delete(queue, best, best+1), i, chosen)
		left--
	}
	for i, k := range queue {
		c.queue[i] = k.job
	}
}

// candidates is the queue, with each disk's burden.
func (c *Core) candidates() []candidate {
	var bytes int64
	for _, j := range c.queue {
		bytes += j.order.SlotBytes()
	}
	burdens, queue := make(map[*node]*burden, len(c.nodes)), make([]candidate, len(c.queue))
	for _, n := range c.nodes {
		burdens[n] = new(burden)
	}
	for i, j := range c.queue {
		k := candidate{job: j, size: burden(j.order.SlotBytes()) * burden(len(c.queue)) / burden(max(bytes, 1))}
		if v := c.world.Volumes[j.id]; v != nil && j.order.Bytes > 0 {
			destined := v.Destined(c.site)
			for p := range v.Positions(c.site).All() {
				if n := c.byID[destined[p]]; n != nil && n.State().Present() {
					k.disks = append(k.disks, burdens[n])
				}
			}
		}
		if j.state.underWay() {
			k.add(1)
		} else {
			k.add(-k.size)
		}
		queue[i] = k
	}
	return queue
}
