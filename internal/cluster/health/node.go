package health

// Node is all that is wrong with a storage node, so the zero value is one that is well. The node itself reports Disk, and its
// healer adds the rest. Placement, the status and the operators' checks all go by these facts, and never by the word for them.
// The JSON names are a public interface.
type Node struct {
	Disk

	Absent bool  `json:"absent,omitempty" cbor:"1,keyasint,omitzero"` // it serves nothing now
	Fault  Fault `json:"fault,omitempty" cbor:"2,keyasint,omitzero"`  // why
	Dead   bool  `json:"dead,omitempty" cbor:"3,keyasint,omitzero"`   // for so long that it is given up

	Slow       bool `json:"slow,omitempty" cbor:"4,keyasint,omitzero"`       // it answers far later than its peers
	Weak       bool `json:"weak,omitempty" cbor:"5,keyasint,omitzero"`       // its disk streams far less than theirs
	Flapping   bool `json:"flapping,omitempty" cbor:"6,keyasint,omitzero"`   // it has died too often to be trusted with data
	Unverified bool `json:"unverified,omitempty" cbor:"7,keyasint,omitzero"` // it may lack fragments

	// Lasting says that it has been Slow or Weak for so long that it will probably stay so.
	Lasting bool `json:"-" cbor:"15,keyasint,omitzero"`

	// What an operator has said.
	Draining    bool `json:"draining,omitempty" cbor:"8,keyasint,omitzero"`
	Maintenance bool `json:"maintenance,omitempty" cbor:"9,keyasint,omitzero"` // it may be stopped at any moment

	// Refused says that it has lately refused a write for no known reason. Only a gateway that has no healer says so.
	Refused bool `json:"-" cbor:"10,keyasint,omitzero"`
}

// Disk is why a node takes no writes.
type Disk struct {
	Full      bool `json:"full,omitempty" cbor:"11,keyasint,omitzero"`      // it has no room for objects
	ReadOnly  bool `json:"read_only,omitempty" cbor:"12,keyasint,omitzero"` // its writes fail, and room would not help
	Exhausted bool `json:"exhausted,omitempty" cbor:"13,keyasint,omitzero"` // for either reason, it takes not even the few bytes of the ledgers' log
	PackRoom  bool `json:"-" cbor:"14,keyasint,omitzero"`                   // it is Full, but has room for a pack
}

// TakesObjects says that nothing keeps clients' data off the disk.
func (d Disk) TakesObjects() bool { return d == Disk{} }

// Whole says that the node answers steadily, and is known to have all its fragments.
func (n Node) Whole() bool { return !n.Absent && !n.Unverified && !n.Flapping }

// Gone says that the node is not expected back with its disk.
func (n Node) Gone() bool { return n.Fault == Failed || n.Dead && n.Fault != Recovering }

// Shunned says that the node gets no new slots, and writes only for want of others, although it would take them.
func (n Node) Shunned() bool { return n.Draining || n.Flapping || n.Weak }

// Words lists what Word gives, from well to gone.
var Words = []string{"up", "slow", "full", "catching-up", "maintenance", "draining", "drained", "flapping", "recovering", "hung", "failed", "silent", "dead"}

// Word is the most pressing of the facts, for display. The node holds so many slots.
func (n Node) Word(slots int) string {
	switch {
	case n.Draining && slots == 0:
		return "drained"
	case n.Fault == Recovering || n.Fault == Failed: // even once it counts as dead: one is to be left in, and one pulled out
		return string(n.Fault)
	case n.Dead:
		return "dead"
	case n.Absent:
		return string(n.Fault)
	case n.Draining || n.ReadOnly:
		return "draining"
	case n.Flapping:
		return "flapping"
	case n.Unverified:
		return "catching-up"
	case n.Maintenance:
		return "maintenance"
	case n.Slow || n.Weak:
		return "slow"
	case n.Full:
		return "full"
	}
	return "up"
}
