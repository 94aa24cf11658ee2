package protocol

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Order is what a healer has told a worker to install on another node.
type Order struct {
	Node    topology.NodeID
	Slot    volume.Slot
	Stripes []stripe.Entry

	Witnesses *Witnesses `cbor:",omitzero"` // nil from a healer of 0.2.0
}

// Witnesses are the holders with which a node compares the manifests that a worker brings. Most fields are as in RebuildRequest.
type Witnesses struct {
	Volume   *volume.Volume
	Attested Attested `cbor:",omitempty"`
	Unusable code.Set
	Slow     code.Set
	Gateways []string
	Margin   int
	Crosses  bool // the batch needs other sites
}

// Capability stands for an Order while its batch is under way. The healer gives it to the worker alone. The worker
// shows it to the node, which asks the healer what it stands for.
type Capability struct {
	Healer, Secret string
}
