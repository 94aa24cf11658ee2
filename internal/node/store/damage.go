package store

import (
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Nothing refers to the last segment of the ledgers' log, so a list that lacks it looks like a shorter log. The store
// therefore flags each volume in which it may have lost anything, until repair has compared it with other nodes' slots.
// A torn write counts too, since a replay cannot tell it from a record that has rotted.
//
// A flag is a row of the index, and is written before the change that forgets what was lost. What reaches the disk is a prefix
// of the index's changes. So after any crash the flag is there, or the loss is found again, and that takes no sync.

// Damage has a random number for each flagged volume, which changes with each new loss.
type Damage = map[volume.ID]uint64

// Damage gives the volumes in which the store may have lost fragments. It does not touch the disk.
// Where rot left no trace of whose fragment it was, or a failed disk has come back, that is all of them.
func (s *Store) Damage() Damage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.damage)
}

// Damaged says whether Damage has the volume.
func (s *Store) Damaged(v volume.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damage[v] != 0
}

// LostSegments gives, for some flagged volumes, the latest segment of the ledgers' log that the store had synced and now lacks.
// A torn one is never among them. So they show how far the log went, to ledgers that may be on old disks themselves.
func (s *Store) LostSegments() map[volume.Slot]stripe.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	lost := make(map[volume.Slot]stripe.ID, len(s.lost))
	for _, k := range s.lost {
		lost[k.slot()] = k.stripe()
	}
	return lost
}

// noteLost needs the mutex.
func (s *Store) noteLost(k key) {
	if v := k.slot().Volume; k.ofLog() && k.stripe().Compare(s.lost[v].stripe()) > 0 {
		s.lost[v] = k
	}
}

// MarkDamaged flags a volume. That is durable no later than any Delete that follows.
func (s *Store) MarkDamaged(v volume.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damage[v], s.damageUnsaved = rand.Uint64()|1, true
	s.wakeJanitor()
}

// Mended clears the flags that still have these numbers. A crash may bring them back.
func (s *Store) Mended(compared Damage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for v, number := range compared {
		if number != 0 && s.damage[v] == number {
			delete(s.damage, v)
			delete(s.lost, v)
			s.damageUnsaved = true
			s.wakeJanitor()
		}
	}
}

// saveDamage brings the index's flags up to date. Every edit begins with it, and one that flags a volume calls it again.
func (s *Store) saveDamage(c *change) {
	s.mu.Lock()
	if !s.damageUnsaved {
		s.mu.Unlock()
		return
	}
	now, lost := maps.Clone(s.damage), maps.Clone(s.lost)
	s.damageUnsaved = false
	s.mu.Unlock()
	for v := range c.x.damage {
		if now[v] == 0 {
			c.set(row(damageRow, uint64(v)), nil)
		}
	}
	for v, number := range now {
		if k := lost[v]; c.x.damage[v] != number {
			c.set(row(damageRow, uint64(v)), append(encodeValue(number), k[:]...))
		}
	}
	c.x.damage = now
}

// markLoss flags a slot's volume, unless the slot has only spare parities.
func (s *Store) markLoss(slot volume.Slot) {
	if !slot.IsSpare() {
		s.MarkDamaged(slot.Volume)
	}
}

// flag is markLoss within a change.
func (s *Store) flag(c *change, slot volume.Slot) {
	s.markLoss(slot)
	s.saveDamage(c)
}

// flagLoss is flag for a fragment that is known to have been synced.
func (s *Store) flagLoss(c *change, k key) {
	s.mu.Lock()
	s.noteLost(k)
	s.mu.Unlock()
	s.flag(c, k.slot())
}

// adoptDamage joins the flags of an index that has just been opened with those that the store has.
func (s *Store) adoptDamage(c *change) {
	s.mu.Lock()
	for v, number := range c.x.damage {
		if s.damage[v] == 0 {
			s.damage[v] = number
		}
	}
	for _, k := range c.x.lostAtOpen {
		s.noteLost(k)
	}
	s.damageUnsaved = true
	s.mu.Unlock()
	s.saveDamage(c)
}

func (x *index) loadDamage() (err error) {
	x.damage = make(Damage)
	for row, value := range x.rows([]byte{damageRow}, []byte{damageRow + 1}, &err) {
		var number [1]uint64
		lost, malformed := decodeValue(value, number[:])
		if malformed != nil || len(row) != 9 {
			return x.failed(errMalformed)
		} else if len(lost) == keySize {
			x.lostAtOpen = append(x.lostAtOpen, key(lost))
		}
		x.damage[volume.ID(binary.BigEndian.Uint64(row[1:]))] = number[0]
	}
	return err
}

// rottenPrefix begins the names in which 0.2.1 kept the key of each slot's last lost segment of the ledgers' log.
const rottenPrefix = "rotten-"

// convertRotten flags the volumes of those that repair has not put back, and gives all the names.
func (s *Store) convertRotten(c *change) ([]string, error) {
	names, err := s.folder.names(rottenPrefix)
	for _, name := range names {
		var k key
		if decoded, _ := hex.DecodeString(strings.TrimPrefix(name, rottenPrefix)); copy(k[:], decoded) == keySize {
			if _, repaired := c.find(k); !repaired {
				s.flagLoss(c, k)
			}
		}
	}
	return names, err
}

// dropNames removes empty files once the flags that replace them are durable. If it cannot, the next start reads them again.
func (s *Store) dropNames(x *index, names []string) {
	if len(names) == 0 || x.use(x.flush) != nil || x.fs.Err() != nil {
		return
	}
	for _, name := range names {
		_ = s.folder.remove(name)
	}
}
