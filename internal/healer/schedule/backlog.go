package schedule

const (
	// Each gateway has its own queue and its own share of the budget, and one runs dry if the backlog
	// is only a few large stripes. So for the most urgent jobs it stretches until each has this many.
	batchesPerGateway = 4
	mostStretch       = 3
)

// Room is how many bytes may be asked of a site's links and disks at once. Zero is no limit.
type Room struct {
	Links, Disks int64
	Gateways     int
}

// Backlog is what the batches under way have asked for. Links and disks serve repair in turn and
// know nothing of margins, so urgent work goes first only as long as their queues are short.
type Backlog struct {
	crossing int64
	inside   int64        // the intake of batches that need no link
	crossers map[*Job]int // the batches that need one, by job
	batches  int          // the sum of those
}

// Add counts a batch, or with a sign of -1 takes it away.
func (b *Backlog) Add(job *Job, batch Burden, sign int64) {
	if batch.Crossing == 0 {
		b.inside += sign * batch.Intake
		return
	}
	if b.crossers == nil {
		b.crossers = make(map[*Job]int)
	}
	b.crossing, b.batches = b.crossing+sign*batch.Crossing, b.batches+int(sign)
	if b.crossers[job] += int(sign); b.crossers[job] == 0 {
		delete(b.crossers, job)
	}
}

// Admits says whether a batch may be added now. One that needs no link is held back only for the sake
// of those that do, whose links would stand idle while they queued at the disks.
func (b *Backlog) Admits(job *Job, batch Burden, room Room) bool {
	switch {
	case batch.Crossing == 0:
		return room.Disks == 0 || b.inside < room.Disks || !b.hasMoreUrgent(job)
	case room.Links == 0 || b.crossing < room.Links:
		return true
	}
	return b.batches < batchesPerGateway*room.Gateways && b.crossing < mostStretch*room.Links && !b.hasMoreUrgent(job)
}

func (b *Backlog) hasMoreUrgent(than *Job) bool {
	for job := range b.crossers {
		if job.Urgency(*than) < 0 {
			return true
		}
	}
	return false
}
