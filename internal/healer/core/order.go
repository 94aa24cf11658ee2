package core

import "cmp"

// A burden is how many jobs a disk has a part in now, less those that are still to come.
type burden float64

// lostDataWeight is the burden that a job is let off for each lost fragment of data. It is enough to rebuild most of
// those first. If they strictly went first, the last of them would lie on a few disks, and leave the others idle.
const lostDataWeight burden = 20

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

func (k candidate) burden() burden {
	sum := -lostDataWeight * burden(k.order.LostData)
	for _, disk := range k.disks {
		sum += *disk
	}
	return sum
}

// chooseNext says which of equally urgent jobs begin next, by moving them up in the queue, just behind their equals that are under way.
//
// A disk is as busy as the number of jobs that it has a part in. One that has few runs dry, and one that falls behind works alone
// at the end. So the next job is the one whose disks have the least under way and the most to come. Lost data goes before
// lost parity, since each read of it takes many disks and nobody reads parity. See journal/order-of-jobs.md.
//
// But those with the fewest spare parities come first, since the margin leaves those out. They stop no job that is under way,
// as nodes drop spares while a heal needs their room.
func (c *Core) chooseNext() {
	queue := c.candidates()
	left := c.tuning.ListsAtOnce // no more can begin before the next Tick
	for rest := queue; len(rest) > 0 && left > 0; {
		equals := 1
		for equals < len(rest) && rest[equals].order.Urgency(rest[0].order) == 0 {
			equals++
		}
		left, rest = left-chooseAmong(rest[:equals], left), rest[equals:]
	}
	for i, k := range queue {
		c.queue[i] = k.job
	}
}

// chooseAmong moves up to so many jobs forward, and says how many.
func chooseAmong(equals []candidate, most int) (chosen int) {
	mayBegin := func(k candidate) bool { return !k.state.underWay() && k.order.Blocked == "" }
	for _, k := range equals {
		if mayBegin(k) {
			k.add(-k.size)
		}
	}
	for i := 0; i < len(equals) && chosen < most; i++ {
		if !mayBegin(equals[i]) {
			continue
		}
		best, least := i, equals[i].burden()
		for at := i + 1; at < len(equals); at++ {
			if b := equals[at].burden(); cmp.Or(equals[at].order.Spares-equals[best].order.Spares, cmp.Compare(b, least)) < 0 && mayBegin(equals[at]) {
				best, least = at, b
			}
		}
		k := equals[best]
		copy(equals[i+1:], equals[i:best])
		equals[i] = k
		k.add(1 + k.size)
		chosen++
	}
	return chosen
}

// candidates is the queue, with the burden of the jobs that are under way.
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
		}
		queue[i] = k
	}
	return queue
}
