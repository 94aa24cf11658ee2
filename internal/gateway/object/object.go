// Package object is the write and read path: it turns a stream of bytes into stripes on nodes,
// and back. It knows nothing of buckets, keys or versions.
//
// A write returns only when every fragment of every stripe is durable on its node. If one is not,
// that stripe is written again to another volume under a new id. A read gives out no byte before
// its block has matched the checksum that was coded with it, and its tag or MAC, other sites or the catalog's MD5 have borne it out.
// Only a reader that has a hash of its own (stripe.Hashed) gets blocks without MACs on their checksum alone.
package object

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/gateway/diskcache"
	"github.com/regrow-archive/regrow/internal/gateway/memory"
	"github.com/regrow-archive/regrow/internal/gateway/underway"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// Sites reaches the nodes and the other gateways. It is a relay.
type Sites interface {
	Health() *placement.Health
	Peers() *health.Table
	Gatherer() *gather.Gatherer
	Spread(ctx context.Context, v *volume.Volume, site topology.SiteID, manifest, fragments []byte,
		class pace.Class, extraWait time.Duration) (*protocol.Spreading, error)
	Unanswering(context.Context, topology.SiteID, []topology.NodeID) bool
	Owner(of []byte) *topology.Process
	AnnouncePart(context.Context, *topology.Process, *protocol.Announcement) error
	PassPart(context.Context, *topology.Process, *protocol.PackRequest) (stripe.Extent, error)
	FetchBlocks(context.Context, *topology.Process, *protocol.BlocksRequest) (*protocol.Framed, error)
	AvoidOwner(*topology.Process)
}

// Registry names writes, and hears of those that take long and of stripes that failed. It is the catalog.
type Registry interface {
	NewBlob(context.Context, stripe.Group) (stripe.Blob, error)
	Renew(context.Context, stripe.Blob) error
	Release(context.Context, []stripe.Ref) error
	Vacate(context.Context, []stripe.Extent, time.Duration) error
	Refuse(context.Context, stripe.Label) error
}

// Config is what an archive needs from outside.
type Config struct {
	Cluster  func() *topology.Cluster
	Map      *clustermap.Map
	Sites    Sites
	Registry Registry
	Keys     func() *keyring.Keys
	Class    pace.Class                      // of all its reads and writes
	Dispute  func(*volume.Volume, stripe.ID) // is told of a stripe that was right only without fragments that look good
	Discard  func(*volume.Volume, stripe.ID) // if it is not nil, has the room of an attempt freed that a full node refused
	Disk     *diskcache.Cache                // for clients' reads, if it is not nil
	Writes   *underway.Writes                // optional
	Seed     random.Seed
	Log      *slog.Logger

	// FetchKeys, if it is not nil, asks the other gateways for their keys, and waits a little until Keys gives enough.
	FetchKeys func(_ context.Context, enough func(*keyring.Keys) bool)
	// AwaitDistrust, if it is not nil, returns once Keys is known to have missed no distrust.
	AwaitDistrust func(context.Context) error
	// OpenDetours has volumes opened that each leave out one of some sites, or usual ones if it is given none. It does not wait.
	// If it is nil, no detour is taken.
	OpenDetours func(placement.Kind, []topology.SiteID)
	// Overloaded, if it is not nil, says that the gateway has more requests than it can serve in time.
	Overloaded func() bool
	// OpenInTwoSites has volumes opened for placement.Health.InTwoSites. It does not wait.
	OpenInTwoSites func()
	// Lacking, if it is not nil, asks the holders of some stripes, and gives those that say that they do not have theirs.
	Lacking func(context.Context, []stripe.Extent) map[stripe.ID]code.Set
}

// Archive writes and reads through one gateway.
type Archive struct {
	Config
	gatherer             *gather.Gatherer
	own                  stripe.Key // for the MACs that it makes for itself, of data that has none which it can trust
	jitter               *rand.Rand
	tables               *tables
	wholes               *wholes
	packer               *packer
	company              *company
	cache                *cache           // nil if there is none
	uploads, smallWrites *admission.Share // which clients fill at their own pace
	largeUploads         *buffer.Budget
	coded, smallCoded    *buffer.Budget
	reads, largeReads    *buffer.Budget
	smallReads           *buffer.Budget
	// Reads for other gateways do not share the clients' budgets, or two busy gateways would wait for each other.
	smallPeerReads, largePeerReads *buffer.Budget
	segmentsTimed                  atomic.Int64 // see hedgeAfterTiming

	mu         sync.Mutex
	choices    [2]choices // by kind
	rotation   [2]placement.Rotation
	bypasses   [2]bypass // by kind
	lastDetour placement.Detour
	full       bool      // the archive was, when a write last looked
	roomBy     time.Time // when the room that failed attempts hold should be seen to be back
}

// choices are the writable volumes, with what they were worked out from.
type choices struct {
	snapshot *clustermap.Snapshot
	health   *placement.Health
	volumes  []*volume.Volume
	refusal  error
}

// New returns an archive.
func New(c Config) *Archive {
	m := memory.Of(c.Cluster())
	a := &Archive{
		Config: c, gatherer: c.Sites.Gatherer(),
		own: stripe.KeyOf(sha256.Sum256([]byte(cryptorand.Text()))), tables: &tables{room: m.MACs / 2, kept: make(map[stripe.Extent]*table)}, wholes: newWholes(m.MACs / 2),
		uploads: admission.NewShare(m.Uploads), largeUploads: buffer.NewBudget(m.LargeUploads),
		coded: buffer.NewBudget(m.Coded), smallCoded: buffer.NewBudget(m.SmallCoded),
		reads: buffer.NewBudget(m.Downloads), largeReads: buffer.NewBudget(m.LargeDownloads),
		smallWrites: admission.NewShare(m.SmallUploads), smallReads: buffer.NewBudget(m.SmallDownloads),
		smallPeerReads: buffer.NewBudget(m.PeerSmall), largePeerReads: buffer.NewBudget(m.PeerLarge),
		jitter: c.Seed.For("jitter").Rand(),
	}
	for kind := range a.rotation {
		a.rotation[kind] = placement.Rotation{Kind: placement.Kind(kind), Next: c.Seed.Rand().IntN(1 << 20)}
	}
	a.packer = &packer{
		longest: func() int { return longestRun(c.Cluster()) }, free: m.Packs, packs: make(map[string]*pack),
		least: catalog.MinPartBytes, store: a.storeRuns,
	}
	a.company = &company{
		writers: admission.Writers,
		longest: a.PackSize, lines: make(map[lineKey]*line),
		store: func(ctx context.Context, group stripe.Group, kind placement.Kind, runs []*Run) ([]stripe.Extent, error) {
			return a.storeObjects(ctx, new(blob), group, kind, runs)
		},
	}
	if size := c.Cluster().CacheBytes; (size > 0 || c.Disk != nil) && c.Class == pace.Foreground {
		a.cache = newCache(size)
		a.cache.disk = c.Disk
	}
	return a
}

func (a *Archive) budget() *health.Budget { return &a.Sites.Peers().Budget }

// found gives the positions of a volume whose nodes this gateway's own calls have just found in that state, or a worse one.
func (a *Archive) found(v *volume.Volume, state health.State) code.Set {
	now := time.Now()
	return v.Where(func(id topology.NodeID) bool { return a.Sites.Peers().State(now, a.Cluster().NodeName(id)) >= state })
}

// blame tells the table of peers about the nodes at some positions.
func (a *Archive) blame(v *volume.Volume, positions code.Set, note func(time.Time, string)) {
	for p := range positions.All() {
		note(time.Now(), a.Cluster().NodeName(v.Nodes[p]))
	}
}

// stripeLimit is the time for one attempt to store or fetch a stripe. All but clients wait for the links' budget.
func (a *Archive) stripeLimit() time.Duration {
	if a.Class == pace.Foreground {
		return 2 * time.Minute
	}
	return 10 * time.Minute
}

// Writable gives the volumes that writes of one kind go to now, or says why there are none.
func (a *Archive) Writable(kind placement.Kind) ([]*volume.Volume, error) {
	snapshot, health := a.Map.Snapshot(), a.Sites.Health()
	if err := snapshot.Refusal(); err != nil {
		return nil, fmt.Errorf("%w: %w", stripe.ErrNoPlacement, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.choices[kind]
	if c.snapshot != snapshot || c.health != health {
		c.snapshot, c.health = snapshot, health
		c.volumes, c.refusal = health.For(kind).Writable(snapshot.Volumes)
	}
	return c.volumes, c.refusal
}
