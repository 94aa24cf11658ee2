package core

import (
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Command is something for the driver to do: one of the types in this file.
type Command interface{ isCommand() }

// Call ties an answer to its command. One Core never uses a number twice.
type Call uint64

// Seal applies volume.Volume.Seal to the map's record, or Adopt if there are Claims, if this healer still leads. Done answers it.
type Seal struct {
	Call   Call
	Volume volume.ID
	Moves  []volume.Move
	Claims []volume.Claim
}

// Apply gives the record as the command leaves it.
func (q Seal) Apply(v *volume.Volume, site topology.SiteID) *volume.Volume {
	if len(q.Claims) > 0 {
		return v.Adopt(site, q.Claims)
	}
	return v.Seal(site, q.Moves)
}

// Take applies volume.Volume.Take to the map's record, if this healer still leads. Done answers it.
type Take struct {
	Call   Call
	Volume volume.ID
	Donor  topology.SiteID
	Moves  []volume.Move
}

// CallOff does the same with volume.Volume.CallOff.
type CallOff struct {
	Call   Call
	Volume volume.ID
	Taker  topology.SiteID
}

// Agree does the same with volume.Volume.Agree.
type Agree struct {
	Call   Call
	Volume volume.ID
	To     volume.Epoch
}

// List seals the volume's nodes at Epoch, and takes one page of the union of their lists. Listed answers it.
type List struct {
	Call     Call
	Volume   *volume.Volume
	Epoch    volume.Epoch
	After    stripe.ID
	Holders  []Holder          // this site's nodes to ask
	Needed   code.Set          // the positions among those to wait for, even if they lag
	Sites    []topology.SiteID // the other sites to ask
	Unasked  code.Set          // the positions that those are to leave out
	Thorough bool              // wait for every node, and leave no stripe out
	Recorded *volume.Volume    // for a takeover whose donor is to be asked too: the volume as the map has it

	// These are as in Rebuild, for a target to test what it has already.
	Unusable code.Set
	Gateways []string
	Margin   int
}

// ListSurplus takes one page of the stripes that one node has in a slot and another lacks. It seals neither. SurplusListed answers it.
type ListSurplus struct {
	Call     Call
	Slot     volume.Slot
	From, To topology.NodeID
	After    stripe.ID
}

// Holder is the node that has a position, or is to get it.
type Holder struct {
	Position code.Position
	Node     topology.NodeID
}

// Sift asks the catalog which of some stripes, that a holder lacks, are dead for good and so need no repair. One that is
// not committed is given up if a sound holder lacks it, since the seal has cut its write short. Settled answers it.
type Sift struct {
	Call    Call
	Volume  *volume.Volume
	Stripes []Stripe
	Sound   code.Set          // the listed holders that are verified
	Sites   []topology.SiteID // the others to ask about those that are neither dead nor committed
}

// Settle asks the same of stripes that could not be rebuilt. All that are not committed are given up, but for those that are spared.
// Settled answers it.
type Settle struct {
	Call    Call
	Volume  *volume.Volume
	Stripes []stripe.ID
	Spared  []Stripe // of those, the ones that failed only since helpers were silent
}

// Rebuild hands a batch to its worker. Rebuilt answers it.
type Rebuild struct {
	Call     Call
	Worker   topology.NodeID
	Volume   *volume.Volume
	Wanted   []Holder // in position order
	Stripes  []stripe.Entry
	Unusable code.Set // a wanted position that is not among these is copied
	Absent   code.Set // those of them that may be back soon
	Spare    code.Set // helpers to do without, as long as the others answer
	Avoid    code.Set // the same, even if that sends more between sites
	Gateways []string // of this site, that answer
	Margin   int      // disks serve the least first
	Urgent   bool     // a helper that fails may be replaced even by bytes from other sites

	SpareNodes volume.SpareNodes // whose spare parities the worker may use
	SparesRead code.SpareSet     // those that it is to use while they suffice

	Via     *code.Via     // the relay to ask first, if any
	InSteps bool          // see takesSteps
	Late    time.Duration // see lateness

	Stray topology.NodeID        // see protocol.RebuildRequest
	Lacks map[stripe.ID]code.Set // this site's other holders that did not list a stripe
}

// Swap applies volume.Volume.Swap to the map's record, if this healer still leads. Done answers it.
type Swap struct {
	Call     Call
	Volume   volume.ID
	Listed   volume.Epoch
	Findings volume.Findings
	// Blind says that the volume may have lost the end of the ledgers' log. Its holders pass for complete after the swap,
	// so nothing would show that any more. The ledgers must first store a later end, or else the volume is marked as Unproven.
	Blind bool
	// Doubtful says that some of its files may be gone without a trace, so that a ledger must look.
	Doubtful bool
}

// Record writes some nodes' standings to the map, if this healer still leads. Done answers it.
type Record struct {
	Call      Call
	Standings map[topology.NodeID]health.Standing
}

// DropJunk has a spare dropped and made anew, since it has given wrong bytes. Nothing answers it.
type DropJunk struct {
	Node topology.NodeID
	Slot volume.Slot
}

// Cancel says that a call's answer is no longer wanted.
type Cancel struct{ Call Call }

// Log is a line for the operator.
type Log struct {
	Warning bool
	Message string
	Args    []any // keys and values, as for log/slog
}

func (Seal) isCommand()        {}
func (Take) isCommand()        {}
func (CallOff) isCommand()     {}
func (Agree) isCommand()       {}
func (List) isCommand()        {}
func (ListSurplus) isCommand() {}
func (Sift) isCommand()        {}
func (Settle) isCommand()      {}
func (Rebuild) isCommand()     {}
func (Swap) isCommand()        {}
func (Record) isCommand()      {}
func (DropJunk) isCommand()    {}
func (Cancel) isCommand()      {}
func (Log) isCommand()         {}
