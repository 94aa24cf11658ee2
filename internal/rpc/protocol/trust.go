package protocol

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
)

// WantedLimit is how long a ledger waits for the answer to Wanted.
const WantedLimit = 1200 * time.Millisecond

// OpenRequest is for volumes of one kind.
type OpenRequest struct {
	Kind     placement.Kind `cbor:"1,keyasint,omitzero"`
	Revision int64          `cbor:"2,keyasint,omitzero"` // of the map that the healer has
}
