// Package ringkeeper keeps a gateway's copy of the key ring, on its own disk, and spreads it to the other gateways.
//
// The ring cannot be in the metadata, since a restore needs it. So a gateway trades rings with every other when it starts and
// whenever its own changes, until each has answered with the same one. An idle cluster sends nothing for this. A gateway on an
// empty disk gets the keys from the first that answers.
package ringkeeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	changed      chan struct{}
	wanted       chan struct{} // a round with every gateway, whatever it has said before
	begun, ended atomic.Int64  // such rounds
	now          atomic.Pointer[state]
	turn         chan struct{} // is held while the state is replaced, which may wait for the disk

	mu    sync.Mutex
	peers map[string]peer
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

// Open reads the copies that this machine has. A wrong one in the pki folder is the operator's to mend. The gateway's own
// is moved aside, since the others will give it the keys again.
func Open(c Config) (*Keeper, error) {
	k := &Keeper{Config: c, changed: make(chan struct{}, 1), wanted: make(chan struct{}, 1), turn: make(chan struct{}, 1), peers: map[string]peer{}}
	name := c.Cluster().Name
	stored, err := pki.ReadKeyRing(pki.KeyRingFile(c.PKI), name)
	if err != nil {
		return nil, err
	}
	own, err := pki.ReadKeyRing(k.file(), name)
	if err == nil {
		stored, err = stored.Merge(own)
	}
	if err != nil {
		aside := k.file() + ".unused"
		c.Log.Error("this gateway's copy of the key ring is set aside", "as", aside, "error", errors.Join(err, os.Rename(k.file(), aside)))
	}
	root := keyring.OfRootKey(name, c.RootSecret, time.Now())
	ring, err := stored.Merge(root)
	if err != nil {
		return nil, err
	}
	k.root, k.atStart = root.Entries[0], ring.IDs()
	k.publish(ring, stored)
	return k, nil
}

func (k *Keeper) file() string { return filepath.Join(k.Dir, "keyring") }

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
	if err := k.merge(ctx, *theirs); err != nil {
		return nil, err
	}
	s := k.now.Load()
	return &protocol.MergedRing{Ring: s.ring, OnDisk: s.stored.IDs()}, nil
}

// merge takes in a ring, and what the peers have said of their disks. Keys that cannot be stored are still used to read.
func (k *Keeper) merge(ctx context.Context, theirs keyring.Ring) error {
	select {
	case k.turn <- struct{}{}:
		defer func() { <-k.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	had := k.now.Load()
	ring, err := had.ring.Merge(theirs)
	if err != nil {
		return err
	}
	stored := had.stored
	if ring = ring.Readied(func(id stripe.KeyID) int { return k.sitesWith(id, stored) }); !ring.Equal(stored) {
		k.publish(ring, stored) // so that a disk that hangs keeps no key from the reads
		if err := pki.WriteKeyRing(k.file(), ring); err != nil {
			k.Log.Warn("cannot store the key ring", "error", err)
		} else {
			k.publish(ring, ring)
		}
	}
	if !ring.Equal(had.ring) {
		select {
		case k.changed <- struct{}{}:
		default:
		}
	}
	return nil
}

func (k *Keeper) sitesWith(id stripe.KeyID, own keyring.Ring) int {
	sites := map[topology.SiteID]bool{}
	if slices.Contains(own.IDs(), id) {
		sites[k.Self.Site] = true
	}
	for _, g := range k.others() {
		if said := k.peer(g.Name).answer; said != nil && slices.Contains(said.OnDisk, id) {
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

// Run spreads the ring until ctx ends.
func (k *Keeper) Run(ctx context.Context, trade Trade) {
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
	select {
	case k.wanted <- struct{}{}:
	default:
	}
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
			} else if err := k.merge(ctx, answer.Ring); err != nil && ctx.Err() == nil {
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
	if len(s.ring.DrawnBeyond(s.stored.IDs())) > 0 {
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
