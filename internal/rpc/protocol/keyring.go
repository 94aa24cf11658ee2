package protocol

import (
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// MergedRing is a gateway's key ring, once it has merged the caller's into it and has tried to store it.
type MergedRing struct {
	Ring   keyring.Ring   `cbor:"1,keyasint"`
	OnDisk []stripe.KeyID `cbor:"2,keyasint,omitzero"` // a distrusted key only if the disk has that too
}
