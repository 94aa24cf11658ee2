package spares

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Timing says when a volume's spares are worth a visit.
type Timing struct {
	RunBytes   int64         // that they may lack before they are brought up to date at once
	Delay      time.Duration // for which a smaller difference waits for company
	CheckEvery time.Duration // how often one of a volume's stripes is recomputed; also the longest wait after visits that got nowhere
}

// Planner remembers what polls cannot tell. It is not safe for concurrent use, and its zero value is ready.
type Planner struct {
	volumes map[volume.ID]*memory
}

// Homes has the node for each of a volume's spares, or zero.
type Homes [volume.MostSpares]topology.NodeID

// memory is all that is kept about one volume.
type memory struct {
	homes    Homes
	junk     Copy // the last that was found to be
	unproven stripe.ID
	behind   time.Time // since when some spare has differed from the holders
	checked  time.Time

	// After visits that got nowhere, the next one waits, unless the holders have changed.
	fruitless int
	retry     time.Time
	digest    uint64
}

// A Task is one visit to a volume: to add the stripes that its spares lack, and take out those that the holders no longer have.
type Task struct {
	Volume *Volume
	Homes  Homes
	Room   [volume.MostSpares]int64 // that each may fill: see Footprint
	Prune  bool
	// Check has one stripe's spares recomputed by another node, since junk can have good checksums.
	Check bool
	// Unproven is the latest stripe that is known to have no proofs. Those of 0.1.0 are older than all others, and get no spares.
	Unproven stripe.ID
	Attempt  int // differs after a visit that got nowhere, so that other helpers can be tried
}

// Outcome is what a Task came to.
type Outcome struct {
	Progress bool // it added or took out something
	Checked  bool
	Unproven stripe.ID
}

// Plan says what to do now. The next is made once that is done or given up, and the nodes have been polled again.
type Plan struct {
	Drop  []Copy
	Tasks []Task // the most pressing first
}

// Plan places the spares that have no home, and gives the work that is due.
func (p *Planner) Plan(now time.Time, s *Site, t Timing) Plan {
	p.enrol(now, s, t)
	r := newRound(s, p.volumes)
	r.settle()
	plan := Plan{Drop: r.drops()}
	var begun, fresh []Task
	for i := range s.Volumes {
		v := &s.Volumes[i]
		if task, has, due := r.taskFor(now, v, t); due && has {
			begun = append(begun, task)
		} else if due {
			fresh = append(fresh, task)
		}
	}
	// Keeping up comes before the stored volumes that have none yet, which take a week in a full site.
	slices.SortStableFunc(begun, func(a, b Task) int { return p.volumes[a.Volume.ID].behind.Compare(p.volumes[b.Volume.ID].behind) })
	slices.Reverse(fresh)
	plan.Tasks = append(begun, fresh...)
	return plan
}

// enrol follows the map.
func (p *Planner) enrol(now time.Time, s *Site, t Timing) {
	known := make(map[volume.ID]*memory, len(s.Volumes))
	for _, v := range s.Volumes {
		if known[v.ID] = p.volumes[v.ID]; known[v.ID] == nil {
			const spread = 64 // so that the checks do not all come together, nor all wait for a leader to last that long
			known[v.ID] = &memory{checked: now.Add(-t.CheckEvery / spread * time.Duration(v.ID%spread))}
		}
	}
	p.volumes = known
}

// taskFor also says whether the volume has any spare yet.
func (r *round) taskFor(now time.Time, v *Volume, t Timing) (task Task, has, due bool) {
	m := r.memories[v.ID]
	task = Task{Volume: v, Prune: v.atRest(), Unproven: m.unproven, Attempt: m.fruitless}
	differs, lack := false, int64(0)
	for spare, home := range m.homes {
		n := r.nodes[home]
		if n == nil || n.Absent {
			continue
		}
		u := r.usage(home, v.SpareSlot(r.ID, spare))
		task.Homes[spare], has = home, has || u.Bytes > 0
		task.Room[spare] = n.Room + r.freed[home]
		differs, lack = differs || u.Digest != v.Holders.Digest, max(lack, v.Holders.Bytes-u.Bytes)
	}
	if !differs {
		m.behind = time.Time{}
	} else {
		m.behind = cmp.Or(m.behind, now)
	}
	if m.digest != v.Holders.Digest {
		m.digest, m.fruitless, m.retry = v.Holders.Digest, 0, time.Time{}
	}
	task.Check = has && now.Sub(m.checked) >= t.CheckEvery
	// Stripes without proofs are lacking for good, and must not make every small write look like a run.
	due = task.Check || differs && (lack >= t.RunBytes && m.unproven == stripe.ID{} || now.Sub(m.behind) >= t.Delay)
	return task, has, due && v.whole(r.ID) && !now.Before(m.retry)
}

// Done takes in the outcome of a task that was begun.
func (p *Planner) Done(now time.Time, task Task, o Outcome, t Timing) {
	m := p.volumes[task.Volume.ID]
	if m == nil {
		return
	}
	if o.Unproven.Compare(m.unproven) > 0 {
		m.unproven = o.Unproven
	}
	if o.Checked {
		m.checked = now
	}
	if o.Progress {
		m.fruitless, m.behind = 0, time.Time{}
	} else if !m.behind.IsZero() || !o.Checked {
		m.retry = now.Add(min(min(t.Delay, time.Second)<<min(m.fruitless, 20), t.CheckEvery))
		m.fruitless++
	}
}

// Distrust has a volume's spares made on other nodes than one whose copy was junk, if there are any. The caller drops that copy,
// and if that fails, a plan does once the spare has been made again.
func (p *Planner) Distrust(c Copy) {
	if m := p.volumes[c.Slot.Volume]; m != nil {
		_, spare := c.Slot.Spare()
		m.junk, m.homes[spare] = c, 0
	}
}

// drops gives the copies that are of no more use, and the second spares that must make room for first ones.
func (r *round) drops() []Copy {
	volumes := make(map[volume.ID]*Volume, len(r.Volumes))
	for i := range r.Volumes {
		volumes[r.Volumes[i].ID] = &r.Volumes[i]
	}
	var all []Copy
	for _, slot := range slices.SortedFunc(maps.Keys(r.copies), volume.Slot.Compare) {
		for _, h := range r.copies[slot] {
			c := Copy{h.node.ID, slot}
			if v := volumes[slot.Volume]; !h.node.Absent && (r.Elsewhere[slot.Volume] || v != nil && v.atRest() && r.useless(v, h)) {
				all = append(all, c)
				r.freed[c.Node] += h.Bytes
			}
		}
	}
	return all
}

// useless says that a copy is not at its spare's home, and that the spare has none or is as far there.
func (r *round) useless(v *Volume, h held) bool {
	share, spare := h.Slot.Spare()
	home := r.memories[v.ID].homes[spare]
	if share != v.Index(r.ID) || home == 0 {
		return true
	}
	there := r.usage(home, h.Slot)
	return home != h.node.ID && !r.nodes[home].Absent && (there.Bytes >= h.Bytes || there.Digest == v.Holders.Digest)
}
