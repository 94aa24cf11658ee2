package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// View is what is wrong in a site, as its healer sees it, or for want of one a gateway. Gateways pass it between sites.
// Copies share Nodes, so only whoever makes a view may call Set.
type View struct {
	Nodes      map[topology.NodeID]health.Node `cbor:"1,keyasint,omitempty"` // those that are not well
	Bottleneck topology.NodeID                 `cbor:"2,keyasint,omitzero"`  // whose weak disk repair is waiting for, or zero
	AtLimit    bool                            `cbor:"3,keyasint,omitzero"`  // the site holds all that Limit allows
	// Strained says that the site is rebuilding several nodes on disks that seek, so every access that it is spared ends that sooner.
	Strained bool `cbor:"4,keyasint,omitzero"`
	// PackRoom says that the site is AtLimit, but has not reached its PackLimit.
	PackRoom bool `cbor:"5,keyasint,omitzero"`
	// Delay is how much later than usual the site answers the gateway that has this view. It is zero unless the site is late.
	Delay time.Duration `cbor:"23,keyasint,omitzero"`
	// Access is the site's health.SiteAccess.
	Access time.Duration `cbor:"22,keyasint,omitzero"`
	// Stop is only in a gateway's answer to a probe: the longest that it has lately stood still. See health.Stops.
	Stop time.Duration `cbor:"24,keyasint,omitzero"`
}

// Set lists a node, unless it is well.
func (v *View) Set(id topology.NodeID, n health.Node) {
	if n == (health.Node{}) {
		return
	}
	if v.Nodes == nil {
		v.Nodes = make(map[topology.NodeID]health.Node)
	}
	v.Nodes[id] = n
}

// With gives a view in which these nodes are in this state.
func (v View) With(n health.Node, ids ...topology.NodeID) View {
	if len(ids) > 0 {
		v.Nodes = maps.Clone(v.Nodes)
	}
	for _, id := range ids {
		v.Set(id, n)
	}
	return v
}

// Down gives the nodes that are absent, in order.
func (v View) Down() (ids []topology.NodeID) {
	for id, n := range v.Nodes {
		if n.Absent {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Equal says whether two views say the same.
func (v View) Equal(w View) bool {
	return v.Bottleneck == w.Bottleneck && v.AtLimit == w.AtLimit && v.PackRoom == w.PackRoom && v.Strained == w.Strained &&
		v.Delay == w.Delay && v.Access == w.Access && maps.Equal(v.Nodes, w.Nodes)
}

// trouble is what a node's state means for placement. It is bits, so that a volume's is the union of its nodes'.
type trouble uint16

const (
	down trouble = 1 << iota
	slow
	weak     // its disk streams far less than its peers'
	lasting  // it has long been slow or weak
	stalling // its disk has only just hung
	full
	leaving  // it gets no new slots, and writes only for want of others
	stopping // it is read from, but its site must do without it for writes
	spent    // it is full, and refuses the ledgers' log too
	broken   // it is spent, and room would not help

	gone = down | stopping // as far as writes are concerned
	// Verdicts are on nodes that answer, and may be wrong or soon out of date.
	verdicts = slow | weak | lasting
	// A new volume is opened on nodes that have none of these, if there are enough.
	anyTrouble = gone | full | leaving | stalling | verdicts
)

// troubleOf is told how to count a node that may stop at any moment, and a broken one.
func troubleOf(n health.Node, ifUnsure, ifBroken trouble) (t trouble) {
	add := func(fact bool, means trouble) {
		if fact {
			t |= means
		}
	}
	add(n.Absent, down)
	add(n.Slow, slow)
	add(n.Weak, weak)
	add(n.Lasting, lasting)
	add(n.Slow && n.Fault == health.Hung, stalling)
	add(!n.TakesObjects(), full)
	add(n.Exhausted, spent)
	add(n.Exhausted && n.ReadOnly, broken|ifBroken)
	add(n.Draining || n.Flapping, leaving)
	add(n.Maintenance || n.Refused, ifUnsure)
	return t
}
