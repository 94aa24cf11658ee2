package store

import (
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Length gives a fragment's length or ErrNotFound, from the index alone.
func (s *Store) Length(slot volume.Slot, id stripe.ID) (int, error) {
	p, err := s.find(keyOf(slot, id))
	return p.length, err
}
