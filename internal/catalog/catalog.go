// Package catalog maps buckets and keys to stripes, in the ledgers.
//
// Keys are hashed over groups, each a range of the ledgers' keys. An object, its multipart uploads and
// the fate of its stripes all live in one group, so that one transaction decides each of them.
// Group 0 is also the home of buckets and access keys.
//
// # Layout
//
// A name is a bucket's length, the bucket and the key. Values are a format byte and then CBOR.
//
//	o name               the object's record; if the key has versions, a copy of the newest's
//	v name 0 rank        the record of a version or a delete marker, newest first
//	i name 0 id          the index of versions: the rank of the one with this id
//	r blob offset        a reference: who committed this blob, at this offset
//	r blob offset id     a reference of an object that was set aside
//	u name 0 id          a multipart upload in progress
//	p id number          one of its parts; a large object keeps them as its table of extents
//	m blob               a tombstone: the blob's dead stripes
//	m blob h             a renewal: when its writer last said that it was still going
//	m blob r             the receipt of a change that brought no stripes
//	f blob               the floor: no change with a blob at or below it is accepted, but for the slow writes that it lists
//	x stripe offset      a vacancy: this run of a stripe that objects share has been given up
//	q bucket blob        the queue of stripes that packing has yet to look at
//	t bucket blob        the queue of packs that have left that one, and have lost objects since
//	l blob               the log of released stripes, by time
//	K blob offset date   a lock that a version was given after it was written
//	X date blob offset   the same by its date, unless it is a hold
//	D name hash mark     an imported version that was removed, and when. The name has the bucket's life for a key
//	e target 0 blob      an event that waits for its webhook
//	E target             a gap: some of its events were dropped
//	b bucket             this group's copy of the bucket's record
//	B bucket             the bucket's record (group 0)
//	T bucket             its tags (group 0)
//	L bucket             its lifecycle rules (group 0)
//	k id                 an access key (group 0)
//	M                    the operators' settings of the cluster map (group 0)
//	N second time        some key was changed under a date in this second. Each change removes the earlier seconds
//	N turn hash          the round that the writers of a hot key are in, or in which an upload is being ended
//	N blind hash         a hot key that a PUT has overwritten without a condition, and the revision which that had seen
//	N deleted hash       a cell: the date of the last delete of any key with this hash of two bytes
//	N refused hash       a cell for the aborts, and for the writes that were stored and then refused
//	N gone hash          a key's own mark: the date of its last delete, abort or refusal
//	N gone hash i        written together with the key's own mark, if only imports have dated that
//	N crowded hash       a cell for the deletes of absent keys in a full catalog, which make no such mark
//	N exact              the date since which no key's own mark is missing
//	N accounted          nor is that of any key with a reference that has lost its owner
//	N ended id           an access key that was revoked, and whose changes no longer apply
//	N ended/keyring      the ids of the key ring's distrusted keys
//	N separated          every object that was set aside has references of its own
//	N marks              the date since which the cells have every mark, if some were lost
//	N lost date          the stripes from then until the date in the value may lack vacancies
//	h lease              a Hold
//	g                    the stamp: which group of how many this is
//
// The ledgers add up the sizes of o, v and p themselves (see Weight).
//
// # Invariants
//
//   - A stripe is alive while the owner that its reference names still lists it. An owner never
//     takes a stripe back. A restore gives a reference another owner only if it keeps nothing alive.
//   - A stripe is dead once a tombstone lists it. Settle writes one only if no reference has
//     appeared since it looked, and a commit applies only if no tombstone lists its stripes. So only a forged tombstone
//     lists a stripe that is alive, and it counts for nothing.
//   - A change applies at most once, however late a copy of it arrives: it writes a receipt (for a
//     commit, the reference), and requires that there is none yet. A restore writes references too, so a commit
//     takes one for its own only if the record that was written with it is the one that it sent.
//   - A change applies only if nothing that it depends on was changed or confirmed since it last looked. So one that is
//     acknowledged writes something even if it finds nothing to do, or one that was given up could still land on top of it.
//   - A version is not dated in an earlier second than any that its key has had, unless that one's date is in the future.
//   - A key's versions are ranked in the order of their commits. The copy under o changes in the same step as the newest.
//   - A version is removed only if its lock allows that, by a change that has compared its record.
//   - Tombstones and receipts are forgotten only behind the floor.
//   - A group takes writes for a bucket only while its copy says that the bucket is open.
//   - A group without its stamp answers nothing. An erased one would call every stripe dead.
//
// The cluster's time (see WithClock) dates blobs, orders the log and chooses what to prune. If most sites' clocks
// are wrong, reclaim is delayed, writes under way fail or retentions end early, and nothing worse.
package catalog

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

// Catalog is safe for concurrent use. No call waits more than about five seconds for a group that
// does not answer. One that the ledgers have applied may wait a minute more for the archive.
type Catalog struct {
	groups       []*group
	accessKeys   *lru.Cache[string, cached[*AccessKey]]
	settings     *lru.Cache[string, cached[bucketRecord]]
	gauges       *lru.Cache[string, *gauge]
	writeOnce    *lru.Cache[string, struct{}] // buckets; only a hint
	rules        *lru.Cache[rulesKey, Rules]
	bulk         chan struct{} // see InBulk
	now          func() time.Time
	draw         func() uint64               // see WithSeed
	reclaimAfter time.Duration               // see WithReclaimAfter
	awaitClock   func(context.Context) error // nil if now is the machine's
	median       func() time.Time            // likewise; see agreedTime
	full         func(stripe.Group) bool     // optional
	scarcity     func() int64                // optional

	stranded func([]stripe.Extent) map[stripe.ID]bool // optional: see WithStranded
}

// New returns the catalog kept in these groups. Each KV must be a ledgerapi.KV, and their number and order must never change.
func New(groups []*clientv3.Client) *Catalog {
	c := &Catalog{now: time.Now, draw: rand.Uint64, bulk: make(chan struct{}, bulkAtOnce)}
	for i, store := range groups {
		stamp := encode(stampRecord{Group: i, Of: len(groups)})
		ledger := store.KV.(ledgerapi.KV)
		g := &group{
			id: stripe.Group(i), kv: ledger.Weighing(Weight), ledger: ledger, leases: store.Lease, stamp: stamp, patience: patience,
			memory: new(memory), floor: new(atomic.Int64),
			usable: []clientv3.Cmp{clientv3.Compare(clientv3.Value(stampKey), "=", stamp)},
		}
		c.groups = append(c.groups, g)
	}
	c.accessKeys, _ = lru.New[string, cached[*AccessKey]](mostCached) // fails only for a size below 1
	c.settings, _ = lru.New[string, cached[bucketRecord]](mostCached)
	c.rules, _ = lru.New[rulesKey, Rules](mostCachedRules)
	c.gauges, _ = lru.New[string, *gauge](mostCached)
	c.writeOnce, _ = lru.New[string, struct{}](writeOnceBuckets)
	return c
}

// Now is the time by which the catalog dates things.
func (c *Catalog) Now() time.Time { return c.now() }

// Group is the group that must own the stripes of this key, and of its multipart uploads.
func (c *Catalog) Group(bucket, key string) stripe.Group {
	return stripe.Group(xxh3.HashString(name(bucket, key)) % uint64(len(c.groups)))
}

func (c *Catalog) groupOf(bucket, key string) *group { return c.groups[c.Group(bucket, key)] }

func (c *Catalog) home() *group { return c.groups[0] }

// eachGroup runs f on all groups at once. One that fails does not stop the others.
func (c *Catalog) eachGroup(f func(*group) error) error {
	var all errgroup.Group
	for _, g := range c.groups {
		all.Go(func() error { return f(g) })
	}
	return all.Wait()
}

// bound limits an operation of several calls to the patience of one, and keeps them to one history.
func (c *Catalog) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return c.home().within(withReadCursor(ctx), c.home().patience)
}
