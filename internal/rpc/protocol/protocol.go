// Package protocol lists every call that one process makes to another, and who may make it.
//
// Nodes never start a conversation outside their site, and can ask a gateway for nothing but pieces, and a healer for the topology and its orders.
// They install on each other only what a healer has ordered. Only a site's own healers can have a write-once fragment erased
// in it, and the console can ask for nothing but the status and the topology.
package protocol

import (
	"crypto/sha256"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	node    = topology.Node
	gateway = topology.Gateway
	healer  = topology.Healer
	member  = topology.Meta
	admin   = topology.Admin
	console = topology.Console

	farHealer = wire.FarHealer
)

func endpoint[Q, A any](name string, callers ...topology.Role) wire.Endpoint[Q, A] {
	return wire.Endpoint[Q, A]{Name: name, Callers: callers}
}

// What a node answers.
var (
	Write    = endpoint[WriteRequest, Outcome]("write", gateway)
	Install  = endpoint[InstallRequest, wire.Empty]("install", node)
	Help     = endpoint[HelpRequest, Pieces]("help", gateway, node, admin)
	List     = endpoint[ListRequest, Listing]("list", gateway, healer, admin)
	Manifest = endpoint[ManifestRequest, []byte]("manifest", healer, admin)
	Owners   = endpoint[SlotStripes, map[stripe.ID]Owned]("owners", healer)              // of those that it has
	Vouch    = endpoint[VouchRequest, map[stripe.ID]Fingerprint]("vouch", healer, admin) // likewise
	Have     = endpoint[HaveRequest, Absent]("have", gateway)
	Rebuild  = endpoint[RebuildRequest, Rebuilt]("rebuild", healer)
	Free     = endpoint[FreeRequest, Freed]("free", healer)
	Witness  = endpoint[WitnessRequest, lineage.Testimony]("witness", gateway, healer, admin)
	SealAll  = endpoint[SealAllRequest, wire.Empty]("seal-all", admin)
	PollNode = endpoint[NodePoll, NodeState]("poll-node", healer, admin)
	Census   = endpoint[wire.Empty, Holdings]("census", healer, farHealer, admin)
	Latest   = endpoint[topology.EditionID, topology.Edition]("latest", admin) // answers with a later edition, or with none

	ProbeNode = endpoint[wire.Empty, time.Duration]("probe-node", gateway) // answers with NodeState.Stalled
)

// What a gateway answers.
var (
	Spread      = endpoint[SpreadRequest, Spreading]("spread", gateway)
	Sum         = endpoint[SumRequest, Pieces]("sum", gateway, node, admin)
	BriefSum    = endpoint[BriefRequest, Pieces]("brief-sum", gateway)
	Hints       = endpoint[Span, []byte]("hints", gateway) // answers with a short hash of each stripe's id
	Fold        = endpoint[FoldRequest, Folds]("fold", gateway, node)
	Spend       = endpoint[SpendRequest, wire.Empty]("spend", gateway)
	Missed      = endpoint[wire.Empty, []string]("missed", gateway) // answers with those gateways of the caller's site that fail its probes
	Blocks      = endpoint[BlocksRequest, Framed]("blocks", gateway)
	Announce    = endpoint[Announcement, wire.Empty]("announce", gateway)
	Pack        = endpoint[PackRequest, Packed]("pack", gateway)
	Compare     = endpoint[CompareRequest, CompareAnswer]("compare", healer, farHealer)
	Probe       = endpoint[wire.Empty, placement.View]("probe", gateway, healer, farHealer)
	Inspect     = endpoint[InspectRequest, Inspection]("inspect", gateway, admin, healer, farHealer)
	Time        = endpoint[wire.Empty, int64]("time", gateway, healer, farHealer, admin) // by its own clock, in Unix milliseconds
	PollGateway = endpoint[GatewayPoll, GatewayState]("poll-gateway", healer)
	LogCommand  = endpoint[logbook.Entry, wire.Empty]("log-command", admin)
	SearchLog   = endpoint[logbook.Query, logbook.Found]("search-log", admin)
	Status      = endpoint[StatusRequest, report.Status]("status", admin, console)
)

// What a healer answers. Editions are signed, so it does not matter who brings one.
var (
	SiteStatus = endpoint[StatusRequest, SiteReport]("site-status", gateway) // while it leads
	Discard    = endpoint[stripe.Ref, wire.Empty]("discard", gateway)        // an attempt that a full node refused
	Redeem     = endpoint[Ticket, Order]("redeem", node)
	CensusOf   = endpoint[topology.NodeID, Holdings]("census-of", healer, farHealer) // one of its site's nodes

	// Kept is answered by a leader, with those of the stripes that its site has in most positions, on whichever nodes.
	Kept = endpoint[KeptRequest, []stripe.ID]("kept", healer, farHealer)

	// CheckIn is answered with a later edition as soon as there is one, or with none after a while.
	CheckIn = endpoint[CheckInRequest, topology.Edition]("check-in", node, gateway, healer, member)
	// Trade gives the healer an edition, and is answered at once with a later one, or with none.
	Trade = endpoint[topology.Edition, topology.Edition]("trade", admin, console)
)

// KeptRequest names at most MaxInspected stripes of one volume.
type KeptRequest struct {
	Volume  volume.ID
	Stripes []stripe.Entry
}

// CheckInRequest says what a process runs.
type CheckInRequest struct {
	Edition topology.EditionID
	Runs    report.Runs
	Expires int64 `cbor:",omitempty"` // in Unix seconds: the certificate that it shows at none of its own ports, if that runs out soon
}

// SpendRequest asks for bytes of the budget of the link to a site. It is answered when they may be sent.
type SpendRequest struct {
	_     struct{} `cbor:",toarray"`
	To    topology.SiteID
	Bytes int
}

// WriteRequest stores a client's fragment, which is the payload.
type WriteRequest struct {
	_            struct{} `cbor:",toarray"`
	wire.Payload `cbor:"-"`
	Slot         volume.Slot
	Epoch        volume.Epoch
	Manifest     []byte
	Class        pace.Class
	Small        bool // it is one of many for its slot, and may wait a little to share their sync
}

// Outcome is what became of one fragment of a write.
type Outcome uint8

// The outcomes. The zero value is not success.
const (
	Failed Outcome = iota
	Durable
	Sealed
	Full
	Stalled
)

// SpreadRequest stores one site's fragments of a stripe. The payload is the site's share, from
// which its gateway makes the rest.
type SpreadRequest struct {
	_            struct{} `cbor:",toarray"`
	wire.Payload `cbor:"-"`
	Volume       volume.ID
	Epoch        volume.Epoch
	Index        int // the code's number for the site
	Nodes        []topology.NodeID
	Manifest     []byte
	ExtraWait    time.Duration // for a node that fails its probes
	Class        pace.Class
}

// Spreading has an outcome for each node.
type Spreading struct {
	_        struct{} `cbor:",toarray"`
	Outcomes []Outcome
}

// BlocksRequest asks a gateway of the same site for blocks First to Last of an extent, through its cache.
type BlocksRequest struct {
	_           struct{} `cbor:",toarray"`
	Extent      stripe.Extent
	First, Last int
}

// Framed is blocks as they lie in their stripe, each with its checksum.
type Framed struct {
	_            struct{} `cbor:",toarray"`
	wire.Payload `cbor:"-"`
}

// Announcement tells an upload's owner that a part is on its way.
type Announcement struct {
	_          struct{} `cbor:",toarray"`
	Upload     string
	Part, Size int // a size of zero says that it will not come after all
}

// PackRequest has an upload's owner store a part. The payload is its run, with room for the label and the checksums.
// Sent twice, it stores the part twice, and nothing ever refers to one of them.
type PackRequest struct {
	_            struct{} `cbor:",toarray"`
	wire.Payload `cbor:"-"`
	Group        stripe.Group
	Label        stripe.Label
}

// Packed says where a part was stored.
type Packed struct {
	Extent stripe.Extent `cbor:"1,keyasint"`
	Stray  bool          `cbor:"2,keyasint,omitempty"` // it was not, but the nodes may have a whole copy with no verdict
}

// InstallRequest hands rebuilt fragments, laid end to end, to the node that is to hold them.
type InstallRequest struct {
	_            struct{} `cbor:",toarray"`
	wire.Payload `cbor:"-"`
	Slot         volume.Slot
	Parts        int
	Manifests    [][]byte
	Ticket       Ticket
}

// ListRequest seals a slot's volume, unless the epoch is zero, and then lists the slot.
type ListRequest struct {
	_           struct{} `cbor:",toarray"`
	Slot        volume.Slot
	Epoch       volume.Epoch
	After       stripe.ID
	Limit       int // see PageOf
	OnlySummary bool
	Owner       *stripe.Group // if set, only its stripes are listed
}

// ListPage is the length of a listing that does not reach the slot's end.
const ListPage = 4096

// PageOf is that length for a request with this limit, which may be zero.
func PageOf(limit int) int {
	if limit <= 0 {
		return ListPage
	}
	return min(limit, ListPage)
}

// Listing is a slot's stripes in order.
type Listing struct {
	_        struct{} `cbor:",toarray"`
	Entries  []stripe.Entry
	Arrivals []uint64 // for each entry; they grow in the order in which the fragments lie on the disk
	Summary  *Summary // of the whole slot, taken after the entries
	Boot     Boot     // zero if the node knows that the slot has lost fragments
}

// Summary is equal for slots that hold the same stripes.
type Summary struct {
	_              struct{} `cbor:",toarray"`
	Stripes, Bytes int64
	Digest         uint64 // as in SlotUsage
}

// ManifestRequest asks what a stored fragment is, when no map says so.
type ManifestRequest struct {
	Slot   volume.Slot
	Stripe stripe.ID
}

// Owned says whose a stored fragment is, by its manifest.
type Owned struct {
	_       struct{} `cbor:",toarray"`
	Buckets stripe.Buckets
	Length  uint32
}

// VouchRequest has a node read some fragments. Others may be erased on its word, so from then on it refuses to drop
// the slot by an order of this epoch or an earlier one.
type VouchRequest struct {
	Slot    volume.Slot
	Epoch   volume.Epoch
	Stripes []stripe.ID
}

// Fingerprint is the SHA-256 of a fragment's manifest and bytes. Unlike a stripe.Digest, it cannot be forged.
type Fingerprint [32]byte

// FingerprintOf computes it.
func FingerprintOf(manifest, fragment []byte) Fingerprint {
	sum := sha256.Sum256(fragment)
	return sha256.Sum256(append(sum[:], manifest...))
}

// Holder is a node with the position that it is asked about.
type Holder struct {
	_        struct{} `cbor:",toarray"`
	Position code.Position
	Node     topology.NodeID
}

// CompareRequest has another site seal and list its slots of a volume, and say what it has in
// (After, Through] that the asker may not.
type CompareRequest struct {
	_              struct{} `cbor:",toarray"`
	Volume         volume.ID
	Epoch          volume.Epoch
	First          code.Position
	Nodes          []topology.NodeID // from position First on
	After, Through []byte            // stripe ids; empty for the two ends
	Known          []Summary         // of slots that the asker has listed
	Digests        []uint64          // of its list, by bucket; without them it asks only whether any slot differs
	Thorough       bool              // wait for slow nodes too
}

// CompareAnswer has the entries of the buckets that differ.
type CompareAnswer struct {
	_       struct{} `cbor:",toarray"`
	Reached code.Set
	Differs bool   // some slot is neither known nor empty
	Through []byte // earlier than asked, if the lists were too long. After the id comes a byte for each of listing.Page.Lone, which 0.1.0 ignores
	Entries []stripe.Entry
	Boots   map[code.Position]Boot // as in each Listing, if the request was thorough
}

// RebuildRequest has a node make the wanted fragments of some stripes, and get each to its holder.
type RebuildRequest struct {
	Volume   *volume.Volume
	Wanted   []Holder                 // in position order
	Tickets  map[code.Position]Ticket // for those that are other nodes
	Stripes  []stripe.Entry
	Unusable code.Set // a wanted position that is not among these is copied
	Absent   code.Set // those of them that may be back soon
	Slow     code.Set // done without, if that sends no more between sites
	Avoid    code.Set // done without at any price, as long as the others answer
	Gateways []string // of the node's site, that answer
	Margin   int      // disks serve the least first
	Urgent   bool     // a helper that fails or stalls may be replaced even by bytes from other sites
}

// Rebuilt lists the stripes that could not be rebuilt. All others are durable on their holders.
type Rebuilt struct {
	Failed    []stripe.ID
	Lacks     []code.Set  // for each of Failed, the helpers that were found to have no good fragment of it
	Postponed []stripe.ID // a helper is away, and doing without it would send more between sites
	Lacking   bool        `cbor:",omitzero"` // some helper was found to have no good fragment of each of those
	Reason    string
}

// FreeRequest deletes stripes that the catalog has recorded as dead.
type FreeRequest struct {
	Slot    volume.Slot
	Stripes []stripe.ID
	Permit  Permit `cbor:",omitzero"` // the node's, from before the catalog was asked
}

// Freed is the answer to it.
type Freed struct {
	Outdated bool `cbor:",omitzero"` // the permit was, so nothing was deleted
}

// Permit is a number that a node changes at each start, and whenever an operator takes its census. A restore does that
// once it has closed the catalog, so a call that was decided before then cannot erase what the restore goes on to find.
type Permit uint64

// UnknownPermit is no node's. Zero is that of 0.1.0, which has none.
const UnknownPermit Permit = 1
