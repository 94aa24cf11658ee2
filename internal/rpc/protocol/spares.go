package protocol

import (
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// SparesRequest has a node compute some stripes' spare parities from its site's fragments, and get each to its holder.
type SparesRequest struct {
	Volume  *volume.Volume
	Helpers []int // as many of the site's indexes as its share has, ascending
	Wanted  []SpareHolder
	Stripes []stripe.Entry
	// Check has it compare them with what the holders have, and install nothing.
	Check bool `cbor:",omitzero"`
}

// SpareHolder is the node for one spare. They are listed in the spares' order.
type SpareHolder struct {
	Spare      int
	Node       topology.NodeID
	Capability Capability `cbor:",omitzero"` // to install there, if that is another node
}

// SparesMade answers it.
type SparesMade struct {
	Stripes  int       // that were made or compared. Of the others some helper has no good fragment, or there are no proofs
	Unproven stripe.ID `cbor:",omitzero"`  // the latest of the latter
	Junk     []int     `cbor:",omitempty"` // the spares that a check found to differ
}
