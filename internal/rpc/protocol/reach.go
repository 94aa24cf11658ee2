package protocol

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// What a gateway answers to one that is putting the status together.
var (
	// Reach is answered with the sites of which it reaches a gateway. It waits so long for those that have failed its last probes.
	Reach = endpoint[time.Duration, []topology.SiteID]("reach", gateway)
	// SiteStatusOf passes SiteStatus on to a site that the caller does not reach.
	SiteStatusOf = endpoint[SiteStatusRequest, SiteReport]("site-status-of", gateway)
)

// SiteStatusRequest asks for another site's report.
type SiteStatusRequest struct {
	Site    topology.SiteID `cbor:"1,keyasint,omitzero"`
	Request StatusRequest   `cbor:"2,keyasint,omitzero"`
}
