package node

import (
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// vetted remembers how far each slot that a move fills needs no vetting. The leader's memory would not do: reading a slot again may
// take longer than a leader lasts. The zero value is ready for use.
type vetted struct {
	mu      sync.Mutex
	marks   map[volume.Slot]*mark
	writing map[volume.Slot]int // gateways' writes under way
}

// A mark says that all that a slot holds, up to some stripe, has been vetted or has come by repair.
type mark struct {
	recoveries int64 // the store's, when the mark was made

	mu sync.Mutex
	at stripe.ID
}

// markOf must be called before the slot is looked at. A mark that a gateway's write overtakes is then one that nobody finds again.
func (n *node) markOf(slot volume.Slot) *mark {
	v, recoveries := &n.vetted, n.store.Recoveries()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.writing[slot] > 0 {
		return new(mark)
	}
	if v.marks == nil {
		v.marks = make(map[volume.Slot]*mark)
	}
	if m := v.marks[slot]; m == nil || m.recoveries != recoveries {
		v.marks[slot] = &mark{recoveries: recoveries}
	}
	return v.marks[slot]
}

func (v *vetted) forget(slot volume.Slot) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.marks, slot)
}

// beginWrite puts all of a slot in doubt.
func (v *vetted) beginWrite(slot volume.Slot) (end func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.writing == nil {
		v.writing = make(map[volume.Slot]int)
	}
	v.writing[slot]++
	delete(v.marks, slot)
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.writing[slot]--; v.writing[slot] == 0 {
			delete(v.writing, slot)
		}
	}
}

func (m *mark) through() stripe.ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.at
}

func (m *mark) covers(e stripe.Entry) bool { return e.ID.Compare(m.through()) <= 0 }

func (m *mark) raise(to stripe.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if to.Compare(m.at) > 0 {
		m.at = to
	}
}

// advance moves a mark up to the first fragment that is not among those just vetted. If there is none, it covers all that repair will bring.
func (n *node) advance(m *mark, slot volume.Slot, passed []stripe.Entry) error {
	from := m.through()
	if from == listing.End {
		return nil
	}
	held, err := n.store.List(slot, from, len(passed)+1)
	if err != nil {
		return err
	}
	for _, e := range held {
		if !slices.Contains(passed, e) {
			return nil
		}
		m.raise(e.ID)
	}
	m.raise(listing.End)
	return nil
}
