package protocol

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
)

// Reached is what a gateway can do for its clients.
type Reached struct {
	Sites   []topology.SiteID `cbor:"1,keyasint,omitzero"`  // of which it reaches a gateway
	Refusal string            `cbor:"2,keyasint,omitzero"`  // why it can place no write, if so
	Billed  bill.Causes       `cbor:"20,keyasint,omitzero"` // by its whole site
	// Late has the sites and the processes that it goes round for being late, by name, with their delays.
	Late map[string]time.Duration `cbor:"21,keyasint,omitzero"`
}

// SiteStatusRequest asks for another site's report.
type SiteStatusRequest struct {
	Site    topology.SiteID `cbor:"1,keyasint,omitzero"`
	Request StatusRequest   `cbor:"2,keyasint,omitzero"`
}

// SiteAnswers is what that site has said.
type SiteAnswers struct {
	Report *SiteReport        `cbor:"1,keyasint,omitzero"` // nil if no healer there leads and answers
	Reach  map[string]Reached `cbor:"2,keyasint,omitzero"` // by gateway
}
