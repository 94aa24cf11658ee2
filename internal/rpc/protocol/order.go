package protocol

import (
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Order is what a healer has told a worker to install on another node.
type Order struct {
	Node    topology.NodeID
	Slot    volume.Slot
	Stripes []stripe.Entry
}

// Capability stands for an Order while its batch is under way. The healer gives it to the worker alone. The worker
// shows it to the node, which asks the healer what it stands for.
type Capability struct {
	Healer, Secret string
}
