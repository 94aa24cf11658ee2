package protocol

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The calls by which gateways decide what a healer is not trusted with, since it concerns every site.
var (
	// Wanted asks whether a write that is under way needs any of up to MaxInspected stripes.
	Wanted = endpoint[[]stripe.ID, bool]("wanted", ledger)
)

// WantedLimit is how long a ledger waits for that answer.
const WantedLimit = 1200 * time.Millisecond
