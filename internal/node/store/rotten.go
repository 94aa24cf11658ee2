package store

import (
	"encoding/hex"
	"errors"
	"maps"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Nothing refers to the last segment of the ledgers' log. If all its holders dropped it without a trace, the log would only
// seem to end earlier. So the name of the latest that each slot has lost is kept for good. Any earlier loss shows as a gap.

const rottenPrefix = "rotten-"

func rottenName(k key) string { return rottenPrefix + hex.EncodeToString(k[:]) }

func isLogSegment(k key) bool { return k.stripe().Ledger() && !k.stripe().Tidies() }

// Rotten gives, for each slot in which the store has dropped segments of the ledgers' log by itself, the latest of those.
func (s *Store) Rotten() map[volume.Slot]stripe.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.rotten)
}

func (s *Store) loadRotten() error {
	names, err := s.folder.names(rottenPrefix)
	s.rotten = make(map[volume.Slot]stripe.ID)
	for _, name := range names {
		decoded, _ := hex.DecodeString(strings.TrimPrefix(name, rottenPrefix))
		var k key
		if copy(k[:], decoded) == len(k) && k.stripe().Compare(s.rotten[k.slot()]) > 0 {
			s.rotten[k.slot()] = k.stripe()
		}
	}
	return err
}

// noteRotten needs the turn.
func (s *Store) noteRotten(k key) {
	s.mu.Lock()
	id, before := k.stripe(), s.rotten[k.slot()]
	latest := isLogSegment(k) && id.Compare(before) > 0
	if latest {
		s.rotten[k.slot()] = id
	}
	s.mu.Unlock()
	if !latest {
		return
	}
	err := errors.Join(s.folder.touch(rottenName(k)), s.folder.sync())
	if err == nil {
		err = s.folder.remove(rottenName(keyOf(k.slot(), before)))
	}
	if err != nil {
		s.logger.Warn("cannot record the loss of a segment of the ledgers' log", "stripe", id, "err", err)
	}
}
