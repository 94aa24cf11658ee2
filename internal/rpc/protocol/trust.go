package protocol

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The calls by which gateways decide what a healer is not trusted with, since it concerns every site.
var (
	// Wanted asks whether a write that is under way needs any of up to MaxInspected stripes.
	Wanted = endpoint[[]stripe.ID, bool]("wanted", ledger)
	// Open has a gateway open the volumes that it finds lacking, and says whether there were any.
	Open = endpoint[OpenRequest, bool]("open", healer)
)

// OpenRequest is for volumes of one kind.
type OpenRequest struct {
	Kind     placement.Kind `cbor:"1,keyasint,omitzero"`
	Revision int64          `cbor:"2,keyasint,omitzero"` // of the map that the healer has
}

// WantedLimit is how long a ledger waits for that answer.
const WantedLimit = 1200 * time.Millisecond
