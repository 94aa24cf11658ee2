package simulate

import (
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A fault strikes and gives what ends it, or gives nil if it cannot strike now. None takes more from a volume's
// holders than the code survives. One may still hit a former holder that had a fragment which a stripe cannot spare.
type fault struct {
	name   string
	strike func(w *world, n *node) (end func())
}

var (
	crash = fault{"crash", func(_ *world, n *node) func() {
		n.kill()
		n.backup = new(n.contents.copy())
		return n.start
	}}
	pause = fault{"pause", func(_ *world, n *node) func() {
		n.paused = true
		return func() { n.paused = false; n.wake() }
	}}
	hang = fault{"hung disk", func(w *world, n *node) func() {
		n.hung, n.hungSince = true, w.now
		return func() { n.hung = false; n.wake() }
	}}
	slow = fault{"slow node", func(_ *world, n *node) func() {
		n.lag = 500 * time.Millisecond
		return func() { n.lag = 0 }
	}}
	crashLoop = fault{"crash loop", func(w *world, n *node) func() {
		over := false
		var loop func()
		loop = func() {
			if over {
				return
			}
			n.kill()
			w.after(11*time.Second, func() {
				if !over {
					n.start()
					w.after(time.Second, loop)
				}
			})
		}
		loop()
		return func() {
			over = true
			if n.down {
				n.start()
			}
		}
	}}
	destroy  = fault{"lost disk", func(w *world, n *node) func() { return w.replaceDisk(n, n.blank()) }}
	rollBack = fault{"old disk", func(w *world, n *node) func() {
		if n.backup == nil {
			return nil
		}
		return w.replaceDisk(n, n.backup.copy())
	}}
	// The process runs on while it rebuilds its index, and the new one may lack a fragment.
	badIndex = fault{"bad index", func(w *world, n *node) func() {
		if _, _, _, ok := w.loseFragment(n); !ok {
			return nil
		}
		n.kill()
		n.start()
		n.recovering = true
		return func() { n.recovering = false }
	}}
	// The process runs on. If the disk comes back, it may have lost a fragment, and the node reports every slot.
	failDisk = fault{"failed disk", func(w *world, n *node) func() {
		boot, damage := n.boot, n.damage
		n.kill() // the calls under way fail
		n.down, n.boot, n.damage, n.failed = false, boot, damage, true
		return func() {
			n.failed, n.finds = false, n.finds+1
			for slot := range n.slots {
				n.damage[slot.Volume] = n.finds
			}
			w.loseFragment(n)
		}
	}}
	rot = fault{"rot", func(w *world, n *node) func() {
		v, _, _, ok := w.loseFragment(n)
		if !ok {
			return nil
		}
		n.finds++
		n.damage[v.ID] = n.finds
		return func() {}
	}}
	hiddenLoss = fault{"hidden loss", func(w *world, n *node) func() {
		v, p, stripe, ok := w.loseFragment(n)
		if !ok {
			return nil
		}
		hidden := w.catalog[v.ID].hidden
		hidden[stripe] = hidden[stripe].With(p)
		return func() {}
	}}
	drain = fault{"drain", func(w *world, n *node) func() {
		w.commit(func(m *clusterMap) { m.draining = with(m.draining, n.ID, true) })
		return func() { w.commit(func(m *clusterMap) { m.draining = with(m.draining, n.ID, false) }) }
	}}

	// These strike the node's site.
	newLeader = fault{"change of leader", func(w *world, n *node) func() {
		w.depose(n.site())
		w.after(w.between(0, lease), func() { w.campaign(n.site()) })
		return func() {}
	}}
	cut = fault{"cut", func(w *world, n *node) func() {
		s := n.site()
		if slices.ContainsFunc(w.sites, func(s *site) bool { return s.cut }) {
			return nil // etcd needs the others for its quorum
		}
		s.cut = true
		w.after(lease, func() {
			if s.cut {
				w.depose(s)
			}
		})
		return func() { s.cut = false; w.campaign(s) }
	}}
	noise = fault{"lost and late messages", func(_ *world, n *node) func() {
		if n.site().noisy {
			return nil
		}
		n.site().noisy = true
		return func() { n.site().noisy = false }
	}}
	pauseGateway = fault{"paused gateway", func(w *world, n *node) func() {
		s := n.site()
		name := pick(w, s.Gateways).Name
		if s.paused[name] {
			return nil
		}
		s.paused[name] = true
		return func() { delete(s.paused, name) }
	}}

	anyFault = []fault{
		crash, crash, pause, hang, slow, crashLoop, destroy, destroy, rollBack, badIndex, rot, rot, hiddenLoss, drain,
		newLeader, newLeader, cut, noise, pauseGateway,
	}
)

// lease is how long a site may be without a leader, and how long a leader lasts once it is cut off.
const lease = 4 * time.Second

func (w *world) campaign(s *site) {
	if s.leader == nil && !s.cut && !s.unled {
		w.elect(s)
	}
}

// replaceDisk stops a node, which will start again on other contents.
func (w *world) replaceDisk(n *node, with contents) (end func()) {
	if !w.mayLose(n) {
		return nil
	}
	n.kill()
	had := n.contents
	n.contents, n.tainted = with, w.now+4*longestStall
	for _, name := range slices.SortedFunc(maps.Keys(had.slots), volume.Slot.Compare) {
		for _, stripe := range had.stripes(name).minus(with.stripes(name)) {
			w.destroyed(n, name, stripe)
		}
	}
	return n.start
}

// loseFragment erases an acknowledged stripe from a slot that a node has or is to get, if possible one under repair.
func (w *world) loseFragment(n *node) (v *volume.Volume, p code.Position, stripe int, ok bool) {
	v = w.latest.volumes[n.site().repaired]
	if !slices.Contains(v.Destined(n.Site), n.ID) {
		v = w.anyVolume()
	}
	p = code.Position(slices.Index(v.Destined(n.Site), n.ID))
	if p < 0 || !w.mayLose(n) {
		return nil, 0, 0, false
	}
	there := slices.DeleteFunc(w.catalog[v.ID].alive.minus(nil), func(stripe int) bool { return !n.stripes(v.Slot(p)).has(stripe) })
	if len(there) == 0 {
		return nil, 0, 0, false
	}
	stripe = pick(w, there)
	n.erase(v.Slot(p), stripe)
	w.destroyed(n, v.Slot(p), stripe)
	return v, p, stripe, true
}

// inject strikes a node that no other fault is at work on, and gives what ends that, or nil.
func (w *world) inject(f fault, n *node) (end func()) {
	if n.broken {
		return nil
	}
	undo := f.strike(w, n)
	if undo == nil {
		return nil
	}
	n.broken = true
	w.faults[f.name]++
	w.note(9, uint64(n.ID), uint64(len(f.name)))
	w.say("FAULT %s at %s", f.name, n.Name)
	over := false
	return func() {
		if !over {
			over, n.broken, n.wellSince = true, false, w.now
			w.say("the %s at %s ends", f.name, n.Name)
			undo()
		}
	}
}
