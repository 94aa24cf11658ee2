package core

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Event is something that has happened: one of the types in this file.
type Event interface{ applyTo(*Core) }

// Tick has the core judge its peers, and ask the schedule what to do.
type Tick struct{}

// MapChanged is the cluster file and the cluster map as they are now.
type MapChanged struct {
	Cluster *topology.Cluster
	Volumes map[volume.ID]*volume.Volume
	// NextVolume is above all that the cluster has had, or zero if the map cannot say.
	NextVolume volume.ID
	Standings  map[topology.NodeID]health.Standing
	Draining   map[topology.NodeID]bool
	// Maintenance has the nodes, of all sites, that may be absent without coming to count as dead.
	Maintenance map[topology.NodeID]bool
	// LinkBudget is the bytes a second that repair may bring into this site, or zero if any link has no cap.
	LinkBudget int64
	// Narrow has the budgets of the links into this site, by sender, that are below the mean of all or the only ones with a cap.
	Narrow map[topology.SiteID]int64
	// Budgets has repair's bytes a second on each link of the cluster, by sender and receiver. Zero is no cap.
	Budgets map[[2]topology.SiteID]int64
	// Limit is the bytes a second that repair may install in this site, or zero for any number. While Paused it may install
	// none. Neither holds for a job in danger, or for a salvage.
	Limit  int64
	Paused bool
}

// NodePolled is the outcome of a poll. If the Boot is new, the core must first have been given a map that
// was read after the answer came, so that it knows every volume that the node's last run took writes for.
type NodePolled struct {
	Node topology.NodeID
	health.Observation
	Boot       health.Boot
	Used, Room int64
	health.Disk
	Seeks      bool    // its disk reads as slowly as a spinning one
	Clients    float64 // the share of its disk's time that they take
	Slots      []Usage
	Spares     []Usage              // the slots of spare parities, which are not among those
	Damage     map[volume.ID]uint64 // changes whenever the node finds another bad fragment; see Core.Mended
	Rebuilding map[volume.ID]int    // the batches that it is the worker of
	LateNodes  []topology.NodeID    // the helpers that it finds late
	Kept       []stripe.ID          // what it has made as one, and could not deliver
	Owed       int64                // the bytes that it has been asked to read for repair, and has not yet sent
	Swept      int64                // those that it has sent or written, since it started
	KeptBytes  int64
}

// Usage is what a node has in one slot.
type Usage struct {
	Slot           volume.Slot
	Stripes, Bytes int64
}

// GatewayPolled is the outcome of a poll.
type GatewayPolled struct {
	Gateway string
	health.Observation
	TimedOut bool                               // as opposed to refusing the call
	Views    map[topology.SiteID]placement.View // of the other sites that it can reach

	LateNodes []topology.NodeID // those of this site that it finds late
}

// TrialBegun says that a gateway has been sent a trial. See Core.WantsTrials.
type TrialBegun struct{ Gateway string }

// TrialEnded says that the trial was answered, or has timed out.
type TrialEnded struct {
	Gateway string
	Refused bool // so it shows nothing
}

// Unled lists the sites in which no healer leads now.
type Unled struct{ Sites []topology.SiteID }

// Measured gives the bytes in one slot of each volume in which this site has no share, as the other sites have them.
// Until the first, the site begins no takeover.
type Measured struct{ SlotBytes map[volume.ID]int64 }

// FoundLacking says that a holder was found to lack a live stripe without knowing it.
type FoundLacking struct {
	Volume volume.ID
	Node   topology.NodeID
}

// Stranded says that a node has a copy of a slot with live stripes that the slot's holder lacks.
type Stranded struct {
	Volume   volume.ID
	Position code.Position
	Node     topology.NodeID
}

// Listed answers List with the union of the reached positions' lists in (After, Through].
type Listed struct {
	Call    Call
	Reached code.Set                      // the positions, in all sites, that were sealed and listed
	Donors  code.Set                      // the positions for which a takeover's donor has answered
	Boots   map[code.Position]health.Boot // that gave those lists; in other sites only if the List was thorough
	Through stripe.ID
	Last    bool     // no list goes on after Through
	Lone    code.Set // those whose lists ended the page, mostly with stripes that no other of their site has
	Stripes []Stripe // in order; unless the List was thorough, those that all of Holders have may be left out
}

// Stripe is one line of a listing.
type Stripe struct {
	stripe.Entry
	Has     code.Set // of this site's positions
	Arrival uint64   // grows in the order in which the stripes lie on the disks
}

// SurplusListed answers ListSurplus, for the stripes in (After, Through].
type SurplusListed struct {
	Call    Call
	Err     error
	Through stripe.ID
	Last    bool
	Stripes []stripe.Entry
}

// Settled answers Sift and Settle.
type Settled struct {
	Call Call
	Err  error
	Dead []stripe.ID
	// Uncommitted are those of a Sift's other stripes that no object uses yet.
	Uncommitted map[stripe.ID]Elsewhere
}

// Elsewhere is what the other sites say of a stripe. The write of one that is not committed may have been cut short in all of
// them, and to find that out by fetching pieces costs several times what the repair does.
type Elsewhere struct {
	Asked           bool
	Lacking, Silent code.Set
}

func (e Settled) dead() map[stripe.ID]bool {
	dead := make(map[stripe.ID]bool, len(e.Dead))
	for _, id := range e.Dead {
		dead[id] = e.Err == nil
	}
	return dead
}

// Rebuilt answers Rebuild. Without an error, every stripe that it does not name is durable on its holders.
type Rebuilt struct {
	Call      Call
	Err       error
	Failed    []stripe.ID
	Lacks     []code.Set  // for each of those, the helpers that said they have no good fragment
	Postponed []stripe.ID // a helper did not answer, and doing without it would send more between sites
	Lacking   bool        // for each of those some helper said that it has no good fragment, so it may be an absent one that is needed
	Why       string

	SilentSpares code.SpareSet // their nodes failed or stalled
	JunkSpares   code.SpareSet // some stripe came out right only without them
}

// Done answers Seal, Swap and Record. Without an error, the core must first have been given a map with the change.
type Done struct {
	Call Call
	Err  error
}
