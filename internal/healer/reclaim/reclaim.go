// Package reclaim is the only part of a healer that erases anything: dead stripes, and slots that have
// moved elsewhere. There are two ways to be erased.
//
//   - By a record. The catalog logs the stripes that a delete, an overwrite, recoding or a failed write lets go,
//     and they are freed once their readers have had time, or at once if a full node refused them. A volume names the nodes that a swap left with a copy,
//     and those drop it once the volume is whole without them.
//   - By silence. The audit and repair find stripes that nothing refers to, and polls find slots that no swap
//     explains. That is also what lost metadata looks like, so they go into quarantine for the grace period. There
//     they are not buried, and are repaired like any other. If there is an unusual amount, nothing leaves the
//     quarantine until an operator says so.
//
// Any site's healer can write a tombstone. So one alone neither erases a stripe that most of the site's positions still have, on
// whichever nodes, nor hides it. It takes the log of releases, which no healer can write, to call such a stripe deleted.
//
// Either way the metadata is asked once more just before, and must not be behind the nodes. A node refuses to free a stripe
// if a restore has looked at it since then. See protocol.Permit.
//
// # Write-once
//
// All records can be forged by whoever has a certificate for etcd. So the last step before erasing a stripe
// of a write-once bucket believes none. The stripe's manifest names its buckets, the site's nodes remember which buckets
// were ever write-once, and the healer itself counts a grace period, during which the status shows it. See Reprieves.
// If it came by silence, it is kept beyond that until an operator lets it go, unless its key has the same bytes elsewhere.
// A gateway can also write junk under any id to a node that lacks it. So no node's word on a fragment counts for another's,
// and a moved slot is dropped only if its new holder has the same bytes. See compare.
//
// # The leaders' records
//
// A leader leaves these in the cluster map. Losing them only starts the audit and the grace periods again, and may raise a false warning.
//
//	progress           how long the site has had a leader, and how far the audit and the log have been read
//	quarantine/VOLUME  what is in quarantine, and since when
//	missed/VOLUME      the slots whose nodes were away when stripes were freed
//	resume             an operator's word that all that was quarantined before some time may go
//
// Times in them count the time for which the site has had a leader, by the leaders' monotonic clocks. So no wall
// clock can shorten a grace period, and neither can an outage during which nobody could have seen the alert.
package reclaim

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const tick = 500 * time.Millisecond

// Site is what the rest of the healer knows about its nodes. Any goroutine may call it.
type Site interface {
	// Answers says whether a node answered its last poll.
	Answers(topology.NodeID) bool
	// Boot is the one that a node gave at that poll.
	Boot(topology.NodeID) protocol.Boot
	// Slots is what a node held at that poll.
	Slots(topology.NodeID) []protocol.SlotUsage
	// Verdicts is the part of that which is verdicts.
	Verdicts(topology.NodeID) []protocol.SlotUsage
	// Permits are those that the nodes gave at their last polls.
	Permits() map[topology.NodeID]protocol.Permit
	// Whole says that each of the site's slots of a volume is on a node that answers, and none is unverified.
	Whole(*volume.Volume) bool
	// Freeing has repair skip some dead stripes.
	Freeing(volume.ID, []stripe.ID)
	// Unverify has a slot compared with its peers and filled in, unless that is due already.
	Unverify(*volume.Volume, code.Position)
	// Salvage does the same, and also has what the slot lacks copied from a node that has lost it to another.
	Salvage(slot volume.Slot, from topology.NodeID)
	// Copy returns once a position's holder has a few stripes from such a node.
	Copy(_ context.Context, _ *volume.Volume, _ code.Position, from topology.NodeID, _ []stripe.Entry) error
	// Inspect asks a volume's holders, in every site that answers, whether they have some stripes.
	Inspect(context.Context, *volume.Volume, []stripe.ID) map[stripe.ID]Presence
	// InspectIn asks only those in one site.
	InspectIn(context.Context, topology.SiteID, *volume.Volume, []stripe.ID) map[stripe.ID]Presence
}

// Config is what a Reclaimer needs from outside.
type Config struct {
	Cluster func() *topology.Cluster
	Self    *topology.Process
	Site    Site
	Map     *clustermap.Map
	Term    *clustermap.Term
	Catalog *catalog.Catalog
	Client  *wire.Client
	Clock   *clock.Clock
	Log     *slog.Logger

	Reprieves *Reprieves // the same for every term

	// Freed, if set, is told of dead stripes that most of a volume's holders have just freed.
	Freed func(context.Context, *volume.Volume, []stripe.ID)

	// Begin is called before metadata is read. Nothing is erased on its word unless confirm then succeeds.
	Begin func() (confirm func(context.Context) error)
}

// Reclaimer frees one site's space for one leader's term. Its methods call Site, so the caller
// must hold no lock that Site takes.
type Reclaimer struct {
	Config
	list  listing.List
	whose func(context.Context, topology.NodeID, *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error)
	vouch func(context.Context, topology.NodeID, *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error)
	order func(context.Context, topology.NodeID, *protocol.FreeRequest) (*protocol.Freed, error)

	needless    chan []sighting               // from the keeper, to the task that drops them
	failed      chan stripe.Ref               // from gateways, to the task that frees them
	silentSince map[topology.NodeID]time.Time // the learner's own

	released  *lru.Cache[stripe.ID, struct{}]  // some that are known to be garbage: see noteFreed and searchLog
	unlogged  *lru.Cache[stripe.ID, time.Time] // some that it had not, up to that time
	searching chan struct{}                    // taken for a search of the log

	leftovers *lru.Cache[stripe.Ref, struct{}] // what was freed without asking the catalog, while a holder missed that

	mu          sync.Mutex
	progress    progress
	loaded      time.Time          // when progress.Served was as the last leader left it
	followed    time.Time          // all that was released before then has been freed
	unfreed     map[volume.ID]bool // but in these, where most nodes missed some
	missedSlots missedSlots
	suspects    []suspect // the oldest first
	stripes     int64     // about how many the site has
	verdicts    int64     // of those
	quarantined tally
	lost        []protocol.QuarantinedStripe // some of the whole ones
	drops       map[topology.NodeID][]protocol.Stray

	writeOnce stripe.Buckets           // that ever were
	recalled  bool                     // most nodes have been asked for those, or all that are left
	unheard   map[topology.NodeID]bool // true for those that have not told this leader
	spared    map[place]comparison
	burials   map[topology.NodeID]burials // on the word of each one's strays
	reprieved int
	waiting   int                          // of those, for an operator
	sample    []protocol.QuarantinedStripe // of the reprieved
	sampled   time.Time
	shown     []protocol.QuarantinedStripe // of those that were not found harmless
	shownAt   time.Time
}

// New returns a Reclaimer that does nothing until it is run.
func New(c Config) *Reclaimer {
	c.Catalog, c.Reprieves = c.Catalog.WithClock(c.Clock), cmp.Or(c.Reprieves, new(Reprieves))
	whose := func(ctx context.Context, node topology.NodeID, q *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error) {
		return protocol.Owners.CallNode(ctx, c.Client, wire.Bulk, node, q)
	}
	vouch := func(ctx context.Context, node topology.NodeID, q *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
		return protocol.Vouch.CallNode(ctx, c.Client, wire.Bulk, node, q)
	}
	order := func(ctx context.Context, node topology.NodeID, q *protocol.FreeRequest) (*protocol.Freed, error) {
		return protocol.Free.CallNode(ctx, c.Client, wire.Control, node, q)
	}
	released, _ := lru.New[stripe.ID, struct{}](mostRemembered) // fails only for a size below 1
	unlogged, _ := lru.New[stripe.ID, time.Time](mostRemembered)
	leftovers, _ := lru.New[stripe.Ref, struct{}](protocol.MostFiles)
	return &Reclaimer{
		Config: c, list: listing.OverWire(c.Client, wire.Control), whose: whose, vouch: vouch, order: order,
		needless: make(chan []sighting), failed: make(chan stripe.Ref, mostFailed), burials: make(map[topology.NodeID]burials),
		unfreed: make(map[volume.ID]bool), released: released, unlogged: unlogged, searching: make(chan struct{}, 1),
		missedSlots: missedSlots{make(map[volume.ID][]missedSlot), make(map[volume.ID]bool)}, leftovers: leftovers,
	}
}

// Run works until ctx ends.
func (r *Reclaimer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	repeat := func(pause time.Duration, what string, f func(context.Context) error) {
		tasks.Go(func() { pace.Every(ctx, pause, r.logged(ctx, what, f)) })
	}
	var k *keeper
	load := r.logged(ctx, "read the last leader's records", func(ctx context.Context) (err error) {
		k, err = r.load(ctx)
		return err
	})
	for load(); k == nil; load() {
		if pace.Sleep(ctx, tick) != nil {
			return
		}
	}
	repeat(2*tick, "learn which buckets are write-once", (&learner{r, make(map[topology.NodeID]knowledge)}).learn)
	repeat(tick, "look after the quarantine", k.round)
	repeat(tick/2, "drop the slots that have moved", r.dropNext)
	if r.Clock.Await(ctx) == nil {
		repeat(tick, "look after write-once stripes", r.endReprieves)
		repeat(2*tick, "have write-once stripes examined", r.newExaminer().round)
		repeat(tick, "erase the write-once stripes that were found harmless", r.eraseHarmless)
		repeat(2*tick, "free released stripes", (&follower{Reclaimer: r}).follow)
		repeat(tick/2, "free the attempts that full nodes refused", r.freeFailed)
		repeat(tick, "audit", (&auditor{Reclaimer: r}).audit)
	}
}

// logged warns of f's failures, once a minute at most.
func (r *Reclaimer) logged(ctx context.Context, what string, f func(context.Context) error) func() {
	seldom := rate.Sometimes{Interval: time.Minute}
	return func() {
		if err := f(ctx); err != nil && ctx.Err() == nil {
			seldom.Do(func() { r.Log.Warn("cannot "+what, "error", err) })
		}
	}
}

// answering picks this site's nodes that answer out of a volume's.
func (r *Reclaimer) answering(v *volume.Volume, nodes []topology.NodeID) (holders []protocol.Holder) {
	for p := range v.Positions(r.Self.Site).All() {
		if r.Site.Answers(nodes[p]) {
			holders = append(holders, protocol.Holder{Position: p, Node: nodes[p]})
		}
	}
	return holders
}

// holders are the site's nodes that have a slot.
func (r *Reclaimer) holders() map[topology.NodeID]bool { return r.Map.Holders(r.Self.Site) }

// abandoned is the time before which a write must have been last heard of to count as given up.
func (r *Reclaimer) abandoned() time.Time { return r.Clock.Now().Add(-r.Cluster().Timing.AbandonAfter) }
