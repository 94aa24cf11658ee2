// Package ringkeeper keeps a gateway's copy of the key ring, on its own disk, and spreads it to the other gateways.
//
// The ring cannot be in the metadata, since a restore needs it. So a gateway trades rings with every other when it starts and
// whenever its own changes, until each has answered with the same one. An idle cluster sends nothing for this. A gateway on an
// empty disk gets the keys from the first that answers.
//
// A distrust cannot wait for that, so the catalog names the distrusted keys too, and the gateway passes them to Heed.
// The ring in memory never waits for the disk.
package ringkeeper

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	callLimit             = 5 * time.Second
	leastPause, mostPause = time.Second, time.Minute
	fetchPause            = 250 * time.Millisecond // between the rounds that Fetch asks for, however many wait
	fetchPoll             = 10 * time.Millisecond
)

// Config is what a keeper needs from outside.
type Config struct {
	Cluster    func() *topology.Cluster
	Self       *topology.Process
	PKI        pki.Folder // whose ring is read, if it has one
	Dir        string     // the gateway's own
	RootSecret string     // as pki.MACSecret spells it
	// Unencrypted lets a benchmark of 64 GiB fit in 5 GB, on disks that leave out zeros. Only such labs set it, and no cluster
	// file can. See journal/encryption.md.
	Unencrypted bool
	Log         *slog.Logger
}

// Trade gives a ring to another gateway.
type Trade func(context.Context, *topology.Process, *keyring.Ring) (*protocol.MergedRing, error)

// OverWire is the Trade of a running gateway.
func OverWire(client *wire.Client) Trade {
	return func(ctx context.Context, g *topology.Process, r *keyring.Ring) (*protocol.MergedRing, error) {
		return protocol.MergeRing.Call(ctx, client, wire.Control, g, r)
	}
}

// Keeper is one gateway's.
type Keeper struct {
	Config
	root         keyring.Entry
	atStart      []stripe.KeyID
	changed      chan struct{} // for the other gateways
	unstored     chan struct{} // for the disk
	wanted       chan struct{} // a round with every gateway, whatever it has said before
	begun, ended atomic.Int64  // such rounds
	now          atomic.Pointer[state]
	complaints   rate.Sometimes
	turn         chan struct{} // is held while the ring is written

	mu     sync.Mutex // is also held while the state is replaced
	peers  map[string]peer
	heeded []stripe.KeyID // distrusted, as the catalog last said
}

// state never changes.
type state struct {
	ring   keyring.Ring
	stored keyring.Ring // what a restart would find
	keys   *keyring.Keys
}

// peer is what another gateway last said.
type peer struct {
	answer *protocol.MergedRing // nil if it has given none
	failed error                // of the last call
}

// Open reads the copies that this machine has. A wrong one in the pki folder is the operator's to mend.
func Open(c Config) (*Keeper, error) {
	signal := func() chan struct{} { return make(chan struct{}, 1) }
	k := &Keeper{Config: c, changed: signal(), unstored: signal(), wanted: signal(), turn: signal(), peers: map[string]peer{}}
	k.complaints.Interval = mostPause
	name := c.Cluster().Name
	stored, err := pki.ReadKeyRing(pki.KeyRingFile(c.PKI), name)
	if err != nil {
		return nil, err
	}
	stored = k.withOwn(stored)
	root := keyring.OfRootKey(name, c.RootSecret, time.Now())
	ring, err := stored.Merge(root)
	if err != nil {
		return nil, err
	}
	k.root, k.atStart = root.Entries[0], ring.IDs()
	k.publish(ring, stored)
	return k, nil
}

func (k *Keeper) publish(ring, stored keyring.Ring) {
	writing, _ := ring.Newest()
	if k.Unencrypted {
		writing = k.root
	}
	k.now.Store(&state{ring: ring, stored: stored, keys: ring.Keys(writing)})
}

// Keys are those to read and write with now.
func (k *Keeper) Keys() *keyring.Keys { return k.now.Load().keys }

// CacheSecret keys the gateway's disk cache. It outlasts new keys of any kind. It changes when a key is distrusted, since
// blocks that were forged with that key may be cached.
func (k *Keeper) CacheSecret() string {
	entries := k.now.Load().ring.Entries
	secret := string(entries[max(0, slices.IndexFunc(entries, keyring.Entry.Drawn))].Secret)
	for _, e := range entries {
		if e.Distrusted {
			secret += e.ID.String()
		}
	}
	return secret
}

// Serve answers protocol.MergeRing.
func (k *Keeper) Serve(ctx context.Context, theirs *keyring.Ring) (*protocol.MergedRing, error) {
	if err := k.merge(*theirs); err != nil {
		return nil, err
	}
	k.store(ctx)
	s := k.now.Load()
	return &protocol.MergedRing{Ring: s.ring, OnDisk: s.ring.KeptBy(s.stored)}, nil
}

// Heed takes the catalog's list of distrusted keys. It holds for those that this gateway gets later too.
func (k *Keeper) Heed(distrusted []stripe.KeyID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Equal(distrusted, k.heeded) {
		k.heeded = distrusted
		s := k.now.Load()
		k.adopt(s.ring, s.stored)
	}
}

// Unrecorded names the keys that the ring distrusts and the catalog does not, as after a backup was loaded.
func (k *Keeper) Unrecorded() []stripe.KeyID {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(k.now.Load().ring.Distrusted(), func(id stripe.KeyID) bool { return slices.Contains(k.heeded, id) })
}

func (k *Keeper) merge(theirs keyring.Ring) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.now.Load()
	ring, err := s.ring.Merge(theirs)
	if err == nil {
		k.adopt(ring, s.stored)
	}
	return err
}

// adopt publishes a ring, with what the catalog has said of its keys and the peers of their disks. It needs mu.
func (k *Keeper) adopt(ring, stored keyring.Ring) {
	ring = ring.Heeding(k.heeded).Readied(func(id stripe.KeyID) int { return k.sitesWith(id, stored) })
	differs := !ring.Equal(k.now.Load().ring)
	if k.publish(ring, stored); differs {
		wake(k.changed)
	}
	if !ring.Equal(stored) {
		wake(k.unstored)
	}
}

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// sitesWith needs mu.
func (k *Keeper) sitesWith(id stripe.KeyID, own keyring.Ring) int {
	sites := map[topology.SiteID]bool{}
	if slices.Contains(own.IDs(), id) {
		sites[k.Self.Site] = true
	}
	for _, g := range k.others() {
		if said := k.peers[g.Name].answer; said != nil && slices.Contains(said.OnDisk, id) {
			sites[g.Site] = true
		}
	}
	return len(sites)
}

func (k *Keeper) others() (all []*topology.Process) {
	for _, site := range k.Cluster().LiveSites() {
		all = append(all, site.Gateways...)
	}
	return slices.DeleteFunc(all, func(g *topology.Process) bool { return g.Name == k.Self.Name })
}

func (k *Keeper) peer(name string) peer {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.peers[name]
}

// Run stores and spreads the ring until ctx ends.
func (k *Keeper) Run(ctx context.Context, trade Trade) {
	var storing sync.WaitGroup
	defer storing.Wait()
	storing.Go(func() { k.keepStored(ctx) })
	for pause := leastPause; ; {
		var again <-chan time.Time
		if !k.spread(ctx, trade, false) {
			again = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-k.changed:
			pause = leastPause
		case <-k.wanted:
			k.begun.Add(1)
			k.spread(ctx, trade, true)
			k.ended.Add(1)
			_ = pace.Sleep(ctx, fetchPause)
		case <-again:
			pause = min(2*pause, mostPause)
		}
	}
}

// Fetch trades with all the other gateways. It returns once the keys are enough, all have had their turn, or callLimit has passed.
func (k *Keeper) Fetch(ctx context.Context, enough func(*keyring.Keys) bool) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	earlier := k.begun.Load()
	wake(k.wanted)
	for !enough(k.Keys()) && k.ended.Load() <= earlier && pace.Sleep(ctx, fetchPoll) == nil {
	}
}

// spread trades with all the gateways, or with those that are not known to have this ring, and says whether all had it.
func (k *Keeper) spread(ctx context.Context, trade Trade, all bool) (settled bool) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	ring := k.now.Load().ring
	var calls sync.WaitGroup
	defer calls.Wait()
	settled = true
	for _, g := range k.others() {
		p := k.peer(g.Name)
		if !all && p.answer != nil && p.answer.Ring.Equal(ring) && len(ring.DrawnBeyond(p.answer.OnDisk)) == 0 {
			continue
		}
		settled = false
		calls.Go(func() {
			answer, err := trade(ctx, g, &ring)
			if p.failed = err; err == nil {
				p.answer = answer
			}
			k.mu.Lock()
			k.peers[g.Name] = p
			k.mu.Unlock()
			if err != nil {
				return
			} else if err := k.merge(answer.Ring); err != nil {
				k.Log.Error("another gateway's key ring is refused", "gateway", g.Name, "error", err)
			}
		})
	}
	return settled
}

// Problems are for the status. A gateway that has been silent since this one started is taken to have the keys of that time.
func (k *Keeper) Problems() (problems []report.Problem) {
	s := k.now.Load()
	var lacking []string
	if len(s.ring.DrawnBeyond(s.ring.KeptBy(s.stored))) > 0 {
		lacking = append(lacking, k.Self.Name)
	}
	for _, g := range k.others() {
		p, has := k.peer(g.Name), k.atStart
		if p.answer != nil {
			has = p.answer.OnDisk
		}
		refuses := p.answer != nil && len(p.answer.Ring.DrawnBeyond(has)) > 0
		if refuses || p.failed != nil && len(s.ring.DrawnBeyond(has)) > 0 {
			lacking = append(lacking, g.Name)
		}
	}
	if len(lacking) > 0 {
		problems = append(problems, report.Problem{
			Kind: "key-missing", Severity: report.Warning,
			Text:   fmt.Sprintf("Not all of the key ring is on the disks of the gateways %s.", report.Some(lacking)),
			Action: "Start them, and see that they can write to their folders. They then fetch it. `regrow keyring sync` shows who has each key.",
		})
	}
	if !s.ring.HasOwnKey() {
		problems = append(problems, report.Problem{
			Kind: "no-key-ring", Severity: report.Error,
			Text:   "The gateways have no key to encrypt new data with, so they refuse writes.",
			Action: "Run `regrow keyring sync` where the pki folder is kept.",
		})
	}
	return problems
}
