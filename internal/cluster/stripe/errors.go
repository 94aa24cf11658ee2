package stripe

import (
	"errors"
	"fmt"
)

// Why a stripe could not be written or read. Each is wrapped with the reason in plain words.
var (
	ErrNoPlacement = errors.New("the write cannot be placed safely")
	ErrNoSpace     = errors.New("the archive is full")
	ErrUnreadable  = errors.New("too few fragments can be reached")
)

// ErrNoKey says nothing about the stripe or its nodes, so it is none of the above.
var ErrNoKey = errors.New("a key is missing from the key ring")

// NoKey is ErrNoKey for data that is encrypted with this key.
func NoKey(id KeyID) error {
	return fmt.Errorf("%w: the data needs the key %v. Run `regrow keyring sync` with a copy of pki/keyring that has it", ErrNoKey, id)
}
