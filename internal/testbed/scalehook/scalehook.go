// Package scalehook is what the scale test shares with the roles that it runs. Only that test's overlay makes them import it, so it
// has no effect on the program. See test/sim/scale.
package scalehook

import (
	"sync"
	"sync/atomic"
)

var (
	// Filling, if not zero, is how many volumes the healers keep open. Gateways then write to all of them evenly.
	Filling atomic.Int64
	Segment atomic.Int64
	// Advance is what a gateway may spend on offloaded reads before a heal has earned it any.
	Advance atomic.Int64
	// Coded has the number of each volume that holds coded stripes, as a uint32.
	Coded sync.Map
)
