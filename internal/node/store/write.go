package store

import (
	"bytes"
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Write stores a client's fragments, and returns once they are durable. It refuses all of them with
// ErrSealed if a volume was sealed at a later epoch, and with ErrFull above 85% of the capacity.
// It replaces stored copies, and does not keep the fragments' bytes.
func (s *Store) Write(epoch volume.Epoch, frags ...Fragment) error {
	return s.store(request{epoch: epoch, limit: clientLimit}, frags)
}

// Install is Write for repair: it ignores seals, and may fill the store to 98%.
func (s *Store) Install(frags ...Fragment) error {
	return s.store(request{epoch: anyEpoch, limit: repairLimit}, frags)
}

// Seal durably refuses writes to the volume under epochs before e. When it returns, each such write
// is either in List or will fail. A seal never goes back.
func (s *Store) Seal(v volume.ID, e volume.Epoch) error {
	if s.seals.get(v).saved >= e {
		return nil
	}
	return s.submit(request{seal: &seal{volume: v, epoch: e}})
}

// Delete removes fragments, if they are there. Their space comes back within seconds. Until then a
// crash may bring them back.
func (s *Store) Delete(slot volume.Slot, ids ...stripe.ID) error {
	return s.edit(func(c *change) error {
		for _, id := range ids {
			if p, found := c.find(keyOf(slot, id)); found {
				c.remove(keyOf(slot, id), p)
			}
		}
		return nil
	})
}

// DropSlot deletes all of a slot, unless its volume was sealed at a later epoch than e. The seal stays.
func (s *Store) DropSlot(slot volume.Slot, e volume.Epoch) error {
	return s.edit(func(c *change) error {
		err := s.checkSeal(slot.Volume, e)
		if err != nil {
			return err
		}
		for k, p := range c.x.fragments(keyOf(slot, stripe.ID{}), keyOf(slot, lastStripe), &err) {
			c.remove(k, p)
		}
		return err
	})
}

const anyEpoch = ^volume.Epoch(0)

var lastStripe = stripe.ID(bytes.Repeat([]byte{0xff}, len(stripe.ID{})))

func (s *Store) checkSeal(v volume.ID, e volume.Epoch) error {
	if sealed := s.seals.get(v).epoch; sealed > e {
		return fmt.Errorf("%w: volume %d is at %d, not %d", ErrSealed, v, sealed, e)
	}
	return nil
}

// edit makes a change to the index, in a turn of its own.
func (s *Store) edit(fn func(*change) error) error {
	defer s.wakeJanitor()
	return s.withIndex(func(x *index) error { return s.editIndex(x, fn) })
}

func (s *Store) editIndex(x *index, fn func(*change) error) error {
	defer s.takeTurn()()
	return x.edit(fn)
}

// A request is fragments to store, or a seal.
type request struct {
	records []record
	epoch   volume.Epoch
	limit   limit
	seal    *seal

	err  error
	done chan struct{}
}

func (s *Store) store(r request, frags []Fragment) error {
	if len(frags) == 0 {
		return nil
	}
	r.records = make([]record, len(frags))
	for i := range frags {
		if err := frags[i].check(); err != nil {
			return err
		}
		r.records[i] = record{head: headOf(&frags[i]), data: frags[i].Data}
	}
	return s.withIndex(func(*index) error { return s.submit(r) })
}

// submit is group commit without a goroutine of its own: whoever gets the turn serves all who wait.
func (s *Store) submit(r request) error {
	r.done = make(chan struct{})
	s.mu.Lock()
	s.queue = append(s.queue, &r)
	s.mu.Unlock()
	select {
	case <-r.done:
	case s.turn <- struct{}{}:
		s.serveQueue()
		<-s.turn
	}
	return r.err
}

func (s *Store) serveQueue() {
	s.mu.Lock()
	group := s.queue
	s.queue = nil
	s.mu.Unlock()
	var writes, seals []*request
	for _, r := range group {
		defer close(r.done)
		switch {
		case s.closed():
			r.err = ErrClosed
		case r.seal != nil:
			seals = append(seals, r)
		default:
			writes = append(writes, r)
		}
	}
	s.commitWrites(writes)
	s.commitSeals(seals)
}

func (s *Store) commitWrites(group []*request) {
	if len(group) == 0 {
		return
	}
	var records []record
	var admitted []*request
	space, unwritable := s.space(), s.writable()
	for _, r := range group {
		if r.err = s.admit(r, &space, unwritable); r.err == nil {
			records, admitted = append(records, r.records...), append(admitted, r)
		}
	}
	err := s.commit(s.index.Load(), records)
	for _, r := range admitted {
		r.err = err
	}
}

// admit charges the request to space, or says why it is refused.
func (s *Store) admit(r *request, space *space, unwritable error) error {
	var size int64
	for i := range r.records {
		if err := s.checkSeal(r.records[i].head.key().slot().Volume, r.epoch); err != nil {
			return err
		}
		size += r.records[i].place().size() + indexBytesPerFragment
	}
	if unwritable != nil {
		return unwritable
	}
	if room := space.room(r.limit); size > room {
		s.refused.Store(size)
		return fmt.Errorf("%w: %d bytes do not fit in %d", ErrFull, size, room)
	}
	space.used, space.free = space.used+size, space.free-size
	return nil
}

// commit appends records and indexes them. It needs the turn.
func (s *Store) commit(x *index, records []record) error {
	if len(records) == 0 {
		return nil
	}
	garbage := x.progress.nextGarbage
	err := x.edit(func(c *change) error {
		if err := s.log.append(records); err != nil {
			s.fail(err)
			return writeError(err)
		}
		for i := range records {
			c.put(records[i].head.key(), records[i].place())
		}
		return nil
	})
	if x.progress.nextGarbage != garbage {
		s.wakeJanitor()
	}
	return err
}

func (s *Store) commitSeals(group []*request) {
	if len(group) == 0 {
		return
	}
	for _, r := range group {
		s.seals.raise(r.seal.volume, r.seal.epoch)
	}
	err := s.seals.save()
	if err != nil {
		s.fail(err)
	}
	for _, r := range group {
		r.err = writeError(err)
	}
}
