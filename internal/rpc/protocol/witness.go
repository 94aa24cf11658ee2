package protocol

import (
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// WitnessRequest asks what a node knows of the metadata's history, and may give it a token to keep.
type WitnessRequest struct {
	Group lineage.Group `cbor:",omitzero"`
	// New takes the place of Old. A token that the caller has not seen may be the proof of a rollback, and stays.
	Old, New  lineage.Token      `cbor:",omitzero"`
	Cluster   topology.ClusterID `cbor:",omitzero"` // that New is of
	WriteOnce stripe.Buckets     `cbor:",omitzero"` // to remember for good
	Roll      *lineage.Roll      `cbor:",omitzero"` // to keep in the place of the last
}

// SealAllRequest seals every volume, also those that the node has not heard of. A restore of the map
// sends it before it looks what the nodes hold.
type SealAllRequest struct{ Epoch volume.Epoch }
