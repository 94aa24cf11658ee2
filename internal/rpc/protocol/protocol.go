// Package protocol lists every call that one process makes to another, and who may make it.
//
// Nodes never start a conversation outside their site, and can ask a gateway for nothing but pieces and the topology, and a healer for the topology and its orders.
// They install on each other only what a healer has ordered. Only a site's own healers can have a write-once fragment erased
// in it, and the console can ask for nothing but the status, the bill and the topology.
package protocol

import (
	"crypto/sha256"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	node    = topology.Node
	gateway = topology.Gateway
	healer  = topology.Healer
	member  = topology.Meta
	ledger  = topology.Ledger
	admin   = topology.Admin
	console = topology.Console

	farHealer = wire.FarHealer
)

func endpoint[Q, A any](name string, callers ...topology.Role) wire.Endpoint[Q, A] {
	return wire.Endpoint[Q, A]{Name: name, Callers: callers}
}

// What a node answers.
var (
	Store    = endpoint[WriteRequest, Written]("store", gateway)
	Install  = endpoint[InstallRequest, wire.Empty]("install", node)
	Help     = endpoint[HelpRequest, Pieces]("help", gateway, node, admin)
	List     = endpoint[ListRequest, Listing]("list", gateway, healer, admin)
	Manifest = endpoint[ManifestRequest, []byte]("manifest", healer, admin)
	Owners   = endpoint[SlotStripes, map[stripe.ID]Owned]("owners", healer)              // of those that it has
	Vouch    = endpoint[VouchRequest, map[stripe.ID]Fingerprint]("vouch", healer, admin) // likewise
	Have     = endpoint[HaveRequest, Absent]("have", gateway, healer)
	Rebuild  = endpoint[RebuildRequest, Rebuilt]("rebuild", healer)
	Vet      = endpoint[RebuildRequest, Vetted]("vet", healer)
	Free     = endpoint[FreeRequest, Freed]("free", healer)
	Witness  = endpoint[WitnessRequest, lineage.Testimony]("witness", gateway, healer, admin)
	SealAll  = endpoint[SealAllRequest, wire.Empty]("seal-all", admin)
	PollNode = endpoint[NodePoll, NodeState]("poll-node", healer, admin)
	Census   = endpoint[wire.Empty, Holdings]("census", gateway, healer, farHealer, admin)

	ProbeNode = endpoint[wire.Empty, time.Duration]("probe-node", gateway) // answers with NodeState.Stalled

	Trial = endpoint[Ballast, Ballast]("trial", gateway, healer) // which gateways answer too

	// The slots of spare parities are listed, read and freed like any other.
	MakeSpares = endpoint[SparesRequest, SparesMade]("make-spares", healer)
	DropSpare  = endpoint[volume.Slot, wire.Empty]("drop-spare", healer)
)

// What a gateway answers.
var (
	Spread      = endpoint[SpreadRequest, Spreading]("spread", gateway)
	Sum         = endpoint[SumRequest, Pieces]("sum", gateway, node, admin)
	BriefSum    = endpoint[BriefRequest, Pieces]("brief-sum", gateway)
	Hints       = endpoint[Span, []byte]("hints", gateway).For(bill.Repair) // answers with a short hash of each stripe's id
	Fold        = endpoint[FoldRequest, Folds]("fold", gateway, node).For(bill.Repair)
	Spend       = endpoint[SpendRequest, wire.Empty]("spend", gateway)
	Missed      = endpoint[wire.Empty, []string]("missed", gateway)         // answers with those gateways of the caller's site that fail its probes
	Unanswering = endpoint[[]topology.NodeID, bool]("unanswering", gateway) // whether none of these nodes answers the gateway
	Blocks      = endpoint[BlocksRequest, Framed]("blocks", gateway)
	Announce    = endpoint[Announcement, wire.Empty]("announce", gateway)
	Pack        = endpoint[PackRequest, Packed]("pack", gateway)
	Compare     = endpoint[CompareRequest, CompareAnswer]("compare", healer, farHealer).For(bill.Repair)
	Probe       = endpoint[wire.Empty, placement.View]("probe", gateway, healer, farHealer)
	Inspect     = endpoint[InspectRequest, Inspection]("inspect", gateway, admin, healer, farHealer).For(bill.Checks)
	ExamineAll  = endpoint[ExamineRequest, []Examination]("examine-all", healer, farHealer).For(bill.Checks)
	Time        = endpoint[wire.Empty, int64]("time", gateway, healer, farHealer, admin) // by its own clock, in Unix milliseconds
	PollGateway = endpoint[GatewayPoll, GatewayState]("poll-gateway", healer)
	LogCommand  = endpoint[logbook.Entry, wire.Empty]("log-command", admin)
	SearchLog   = endpoint[logbook.Query, logbook.Found]("search-log", admin)
	MergeRing   = endpoint[keyring.Ring, MergedRing]("merge-ring", gateway, admin)
	Status      = endpoint[StatusRequest, report.Status]("status", admin, console)

	// For a gateway that puts the status together. Reach waits so long for the sites that have failed their last probes.
	// SiteStatusOf passes SiteStatus and Reach on to a site that the caller does not reach.
	Reach        = endpoint[time.Duration, Reached]("reach", gateway)
	SiteStatusOf = endpoint[SiteStatusRequest, SiteAnswers]("site-status-of", gateway)

	// For what concerns every site, and so is not left to a healer. Wanted asks whether a write that is under way needs any of up to
	// MaxInspected stripes. Open has the gateway open the volumes that it finds lacking, and says whether there were any.
	Wanted = endpoint[[]stripe.ID, bool]("wanted", ledger)
	Open   = endpoint[OpenRequest, bool]("open", healer)
)

// What a healer answers. Editions are signed, so it does not matter who brings one.
var (
	SiteStatus = endpoint[StatusRequest, SiteReport]("site-status", gateway) // while it leads
	Discard    = endpoint[stripe.Ref, wire.Empty]("discard", gateway)        // an attempt that a full node refused
	Redeem     = endpoint[Capability, Order]("redeem", node)
	CensusOf   = endpoint[topology.NodeID, Holdings]("census-of", gateway, healer, farHealer) // one of its site's nodes

	// Kept is answered by a leader, with those of the stripes that its site has in most positions, on whichever nodes.
	Kept      = endpoint[KeptRequest, []stripe.ID]("kept", healer, farHealer)
	Reprieves = endpoint[ReprievesRequest, ReprievesPage]("reprieves", healer) // which a standby answers too
	// VouchOf has a leader put a Vouch to one of its site's nodes. No gateway passes it on, since a stolen one could answer for junk.
	VouchOf = endpoint[VouchOfRequest, map[stripe.ID]Fingerprint]("vouch-of", healer, farHealer)
	// Sizes is answered by a leader, with the bytes in one slot of each of its volumes in which the given site has no share, or has an intent.
	Sizes = endpoint[topology.SiteID, map[volume.ID]int64]("sizes", healer, farHealer)
	// Strays is answered by a leader, with its site's nodes that have a slot of another site's share of a volume.
	Strays = endpoint[volume.ID, []Holder]("strays", healer, farHealer)

	// CheckIn is answered with a later edition or a renewal as soon as there is one, or with neither after a while.
	CheckIn = endpoint[CheckInRequest, CheckedIn]("check-in", node, gateway, healer, member, ledger)
	// Trade gives the healer an edition, and is answered at once with a later one, or with none.
	Trade = endpoint[topology.Edition, topology.Edition]("trade", admin, console)
	// OfferRenewals leaves processes' certificates for their check-ins, and names those that have taken theirs.
	OfferRenewals = endpoint[map[string]pki.Renewal, []string]("offer-renewals", admin)
)

// Latest is answered by every process but an etcd member, with a later edition or with none.
var Latest = endpoint[topology.EditionID, topology.Edition]("latest", admin, node, gateway, healer, farHealer, member, ledger)

// KeptRequest names at most MaxInspected stripes of one volume.
type KeptRequest struct {
	Volume  volume.ID
	Stripes []stripe.Entry
}

// CheckInRequest says what a process runs.
type CheckInRequest struct {
	Edition            topology.EditionID
	Runs               report.Runs
	Expires            int64 `cbor:",omitempty"` // in Unix seconds: the certificate that it shows at none of its own ports, if that runs out soon
	RefusedCertificate bool  `cbor:",omitempty"` // one of its files holds a certificate that it cannot use

	Renewal RenewalSeen  `cbor:",omitzero"`
	Drive   report.Drive `cbor:",omitzero"` // a node's
}

// RenewalSeen is about the last renewal that a healer has given a process.
type RenewalSeen struct {
	Mark  uint64 `cbor:"1,keyasint"`
	Taken bool   `cbor:"2,keyasint"`
}

// CheckedIn is what a process lacks.
type CheckedIn struct {
	topology.Edition
	Renewal pki.Renewal `cbor:",omitempty"`
}

// SpendRequest asks for bytes of the budget of the link to a site. It is answered when they may be sent.
type SpendRequest struct {
	To       topology.SiteID `cbor:"1,keyasint,omitzero"`
	Bytes    int             `cbor:"2,keyasint,omitzero"`
	ForRelay bool            `cbor:"3,keyasint,omitzero"` // they also wait for what all of the site's clients send over the link
	Clients  bool            `cbor:"4,keyasint,omitzero"` // they are those, and have gone already
}

// WriteRequest stores a client's fragment, which is the payload.
type WriteRequest struct {
	wire.Payload `cbor:"-"`
	Slot         volume.Slot  `cbor:"1,keyasint,omitzero"`
	Epoch        volume.Epoch `cbor:"2,keyasint,omitzero"`
	Manifest     []byte       `cbor:"3,keyasint,omitzero"`
	Class        pace.Class   `cbor:"4,keyasint,omitzero"`
	Small        bool         `cbor:"5,keyasint,omitzero"` // it is one of many for its slot, and may wait a little to share their sync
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

// Written is what a node has made of a fragment.
type Written struct {
	Outcome Outcome         `cbor:"1,keyasint,omitzero"`
	Token   stripe.LogToken `cbor:"2,keyasint,omitzero"` // for a file of the ledgers
	Held    time.Duration   `cbor:"3,keyasint,omitzero"` // see HeldSince
}

// SpreadRequest stores one site's fragments of a stripe. The payload is the site's share, from
// which its gateway makes the rest.
type SpreadRequest struct {
	wire.Payload `cbor:"-"`
	Volume       volume.ID         `cbor:"1,keyasint,omitzero"`
	Epoch        volume.Epoch      `cbor:"2,keyasint,omitzero"`
	Index        int               `cbor:"3,keyasint,omitzero"` // the code's number for the site
	Nodes        []topology.NodeID `cbor:"4,keyasint,omitzero"`
	Manifest     []byte            `cbor:"5,keyasint,omitzero"`
	ExtraWait    time.Duration     `cbor:"6,keyasint,omitzero"` // for a node that fails its probes
	Class        pace.Class        `cbor:"7,keyasint,omitzero"`
}

// Spreading has an outcome for each node.
type Spreading struct {
	Outcomes []Outcome       `cbor:"1,keyasint,omitzero"`
	Tokens   stripe.LogToken `cbor:"2,keyasint,omitzero"` // their sum, for a file of the ledgers
	Held     time.Duration   `cbor:"3,keyasint,omitzero"` // see HeldSince
}

// BlocksRequest asks a gateway of the same site for blocks First to Last of an extent, through its cache.
type BlocksRequest struct {
	Extent  stripe.Extent `cbor:"1,keyasint,omitzero"`
	First   int           `cbor:"2,keyasint,omitzero"`
	Last    int           `cbor:"3,keyasint,omitzero"`
	Account bill.Account  `cbor:"4,keyasint,omitzero"`
}

// Framed is blocks as they lie in their stripe, each with its checksum.
type Framed struct {
	wire.Payload `cbor:"-"`
}

// Announcement tells an upload's owner that a part is on its way.
type Announcement struct {
	Upload string `cbor:"1,keyasint,omitzero"`
	Part   int    `cbor:"2,keyasint,omitzero"`
	Size   int    `cbor:"3,keyasint,omitzero"` // a size of zero says that it will not come after all
}

// PackRequest has an upload's owner store a part. The payload is its run, with room for the label and the checksums.
// It must not be sent twice, since the answer would then hide a copy that is never released.
type PackRequest struct {
	wire.Payload `cbor:"-"`
	Group        stripe.Group `cbor:"1,keyasint,omitzero"`
	Label        stripe.Label `cbor:"2,keyasint,omitzero"`
	Account      bill.Account `cbor:"3,keyasint,omitzero"`
}

// Packed says where a part was stored.
type Packed struct {
	Extent stripe.Extent `cbor:"1,keyasint"`
	Stray  bool          `cbor:"2,keyasint,omitempty"` // it was not, but the nodes may have a whole copy that nobody releases
}

// InstallRequest hands rebuilt fragments, laid end to end, to the node that is to hold them.
type InstallRequest struct {
	wire.Payload `cbor:"-"`
	Slot         volume.Slot `cbor:"1,keyasint,omitzero"`
	Parts        int         `cbor:"2,keyasint,omitzero"`
	Manifests    [][]byte    `cbor:"3,keyasint,omitzero"`
	Capability   Capability  `cbor:"4,keyasint,omitzero"`
}

// ListRequest seals a slot's volume, unless the epoch is zero, and then lists the slot.
type ListRequest struct {
	Slot        volume.Slot   `cbor:"1,keyasint,omitzero"`
	Epoch       volume.Epoch  `cbor:"2,keyasint,omitzero"`
	After       stripe.ID     `cbor:"3,keyasint,omitzero"`
	Limit       int           `cbor:"4,keyasint,omitzero"` // see PageOf
	OnlySummary bool          `cbor:"5,keyasint,omitzero"`
	Owner       *stripe.Group `cbor:"6,keyasint,omitzero"` // if set, only its stripes are listed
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
	Entries  []stripe.Entry `cbor:"1,keyasint,omitzero"`
	Arrivals []uint64       `cbor:"2,keyasint,omitzero"` // for each entry; they grow in the order in which the fragments lie on the disk
	Summary  *Summary       `cbor:"3,keyasint,omitzero"` // of the whole slot, taken after the entries
	Boot     Boot           `cbor:"4,keyasint,omitzero"` // zero if the node knows that the slot has lost fragments
}

// Summary is equal for slots that hold the same stripes.
type Summary struct {
	Stripes int64  `cbor:"1,keyasint,omitzero"`
	Bytes   int64  `cbor:"2,keyasint,omitzero"`
	Digest  uint64 `cbor:"3,keyasint,omitzero"` // as in SlotUsage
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

// VouchOfRequest is a VouchRequest for a node of another site.
type VouchOfRequest struct {
	Node  topology.NodeID
	Vouch VouchRequest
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
	Volume   volume.ID         `cbor:"1,keyasint,omitzero"`
	Epoch    volume.Epoch      `cbor:"2,keyasint,omitzero"`
	First    code.Position     `cbor:"3,keyasint,omitzero"`
	Nodes    []topology.NodeID `cbor:"4,keyasint,omitzero"` // from position First on
	After    []byte            `cbor:"5,keyasint,omitzero"`
	Through  []byte            `cbor:"6,keyasint,omitzero"` // this and After are stripe ids, or empty for the list's ends
	Known    []Summary         `cbor:"7,keyasint,omitzero"` // of slots that the asker has listed
	Digests  []uint64          `cbor:"8,keyasint,omitzero"` // of its list, by bucket; without them it asks only whether any slot differs
	Thorough bool              `cbor:"9,keyasint,omitzero"` // wait for slow nodes too
}

// CompareAnswer has the entries of the buckets that differ.
type CompareAnswer struct {
	Reached code.Set               `cbor:"1,keyasint,omitzero"`
	Differs bool                   `cbor:"2,keyasint,omitzero"` // some slot is neither known nor empty
	Through []byte                 `cbor:"3,keyasint,omitzero"` // earlier than asked, if the lists were too long
	Lone    code.Set               `cbor:"4,keyasint,omitzero"` // as in listing.Page: whose list ended the page there
	Entries []stripe.Entry         `cbor:"5,keyasint,omitzero"`
	Boots   map[code.Position]Boot `cbor:"6,keyasint,omitzero"` // as in each Listing, if the request was thorough
}

// RebuildRequest has a node make the wanted fragments of some stripes, and get each to its holder.
type RebuildRequest struct {
	Volume       *volume.Volume
	Attested     Attested                     `cbor:",omitempty"`
	Wanted       []Holder                     // in position order
	Capabilities map[code.Position]Capability // for those that are other nodes
	Stripes      []stripe.Entry
	Unusable     code.Set // a wanted position that is not among these is copied
	Absent       code.Set // those of them that may be back soon
	Slow         code.Set // done without, if that sends no more between sites
	Avoid        code.Set // done without at any price, as long as the others answer
	Gateways     []string // of the node's site, that answer
	Margin       int      // disks serve the least first
	Urgent       bool     // a helper that fails or stalls may be replaced even by bytes from other sites

	Via *code.Via `cbor:",omitzero"` // the relay to ask first, if any
	// LinkRate is the bytes a second at which its pieces may come from another site, if it is to take them in steps.
	LinkRate int64 `cbor:",omitzero"`
	// Late is by how much the latest of those sites answers.
	Late time.Duration `cbor:",omitzero"`
	// Stray is a node in another site, from which the one wanted position is to be copied. The usable holders are only witnesses.
	Stray topology.NodeID `cbor:",omitzero"`
	// SpareNodes hold the site's spare parities of the volume.
	SpareNodes volume.SpareNodes `cbor:",omitzero"`
	// FirstSpares are the only ones to be read, as long as no link is needed.
	FirstSpares code.SpareSet `cbor:",omitzero"`
}

// Rebuilt lists the stripes that could not be rebuilt. All others are durable on their holders.
type Rebuilt struct {
	Failed    []stripe.ID
	Lacks     []code.Set  // for each of Failed, the helpers that were found to have no good fragment of it
	Postponed []stripe.ID // a helper is away, and doing without it would send more between sites
	Lacking   bool        `cbor:",omitzero"` // some helper was found to have no good fragment of each of those
	Reason    string

	SilentSpares code.SpareSet `cbor:",omitzero"` // their nodes failed or stalled
	JunkSpares   code.SpareSet `cbor:",omitzero"` // some stripe came out right only without them
}

// Vetted is what a move's target has found among the fragments that it already had.
type Vetted struct {
	Discarded bool      // some were junk
	Through   stripe.ID // nothing in the slot up to here needs vetting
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
// Zero is no node's.
type Permit uint64
