package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// SyncedRing is the key ring, and where it is.
type SyncedRing struct {
	keyring.Ring
	OnDisk map[string][]stripe.KeyID // by gateway, of those that answered
	Silent []string
}

// SyncKeyRing gives the pki folder and every gateway that answers the keys that any of them has. In between it makes a change,
// unless that is nil, and draws a key if there is none that is trusted. The folder has each key before any gateway does.
func (c *Client) SyncKeyRing(ctx context.Context, change func(keyring.Ring) (keyring.Ring, error)) (*SyncedRing, error) {
	if _, err := c.tradeRings(ctx); err != nil {
		return nil, err
	}
	_, err := pki.AmendKeyRing(c.keys, c.Cluster().Name, func(r keyring.Ring) (_ keyring.Ring, err error) {
		if change != nil {
			if r, err = change(r); err != nil {
				return r, err
			}
		}
		return r.WithOwnKey(time.Now())
	})
	if err != nil {
		return nil, err
	}
	if _, err := c.tradeRings(ctx); err != nil {
		return nil, err
	}
	return c.tradeRings(ctx) // which tells them of the keys that they have just made ready
}

// Distrust is SyncKeyRing for a theft. With no ids it means every key. Once it has succeeded, no gateway begins a write with one of
// those keys, whether it has answered or not, and no S3 secret in the catalog is sealed with one.
func (c *Client) Distrust(ctx context.Context, ids []stripe.KeyID) (*SyncedRing, error) {
	all := len(ids) == 0
	s, err := c.SyncKeyRing(ctx, func(r keyring.Ring) (keyring.Ring, error) {
		if all {
			ids = r.IDs()
		}
		return r.Distrusting(ids...)
	})
	if err != nil {
		return nil, err
	}
	err = c.WithCatalog(ctx, func(cat *catalog.Catalog) error {
		distrusted, err := cat.Distrust(ctx, s.Distrusted()...)
		if err != nil {
			return err
		}
		return cat.SealSecrets(ctx, s.Heeding(distrusted).NewestKeys())
	})
	if err != nil {
		return nil, fmt.Errorf("only the gateways that answered know of the distrust, so run the command again: %w", err)
	} else if len(s.Silent) == 0 {
		return s, nil
	} else if all && s.sitesWithSilence(c.Cluster()) >= keyring.LeastSites {
		return nil, fmt.Errorf("the gateways %s did not answer, and may use a key that no other has; start them, and run the command again",
			report.Some(s.Silent))
	}
	return s, pace.Sleep(ctx, catalog.DistrustDelay)
}

func (s *SyncedRing) sitesWithSilence(c *topology.Cluster) (n int) {
	for _, site := range c.LiveSites() {
		if slices.ContainsFunc(site.Gateways, func(g *topology.Process) bool { return slices.Contains(s.Silent, g.Name) }) {
			n++
		}
	}
	return n
}

// Sealed gives an S3 key as it is to be stored. The catalog says which keys not to seal with, since the pki folder may be an old one.
func (c *Client) Sealed(ctx context.Context, cat *catalog.Catalog, k *catalog.AccessKey) (*catalog.AccessKey, error) {
	distrusted, err := cat.Distrust(ctx)
	if err != nil {
		return nil, err
	}
	ring, err := c.ringThat(ctx, func(r keyring.Ring) bool { return r.Heeding(distrusted).NewestKeys().Refusal() == nil })
	keys := ring.Heeding(distrusted).NewestKeys()
	key, _ := keys.Sealing()
	return k.SealedWith(key), cmp.Or(err, keys.Refusal())
}

// ringSource gives a ring that is enough, if it can.
type ringSource func(_ context.Context, enough func(keyring.Ring) bool) (keyring.Ring, error)

// keyFinder asks its source once for each key.
func (c *Client) keyFinder(ctx context.Context, from ringSource) stripe.KeyFinder {
	turn, asked := make(chan struct{}, 1), map[stripe.KeyID]*keyring.Keys{}
	return func(id stripe.KeyID) (stripe.Key, error) {
		turn <- struct{}{}
		defer func() { <-turn }()
		if asked[id] == nil {
			ring, err := from(ctx, func(r keyring.Ring) bool { return slices.Contains(r.IDs(), id) })
			if errors.Is(err, errNoRing) { // so it is not known to be missing
				return stripe.Key{}, err
			} else if err != nil {
				return stripe.Key{}, fmt.Errorf("%w: %w", stripe.ErrNoKey, err)
			}
			asked[id] = ring.Keys(keyring.Entry{})
		}
		if !asked[id].Has(id) && slices.Contains(c.LostKeys, id) {
			return stripe.Key{}, fmt.Errorf("%w: %v", recovery.ErrKeyGivenUp, id)
		}
		return asked[id].Find(id)
	}
}

// ringThat gives the pki folder's ring, with those of as many gateways as it takes to be enough, or of all that answer.
// It changes none of them.
func (c *Client) ringThat(ctx context.Context, enough func(keyring.Ring) bool) (keyring.Ring, error) {
	ring, err := pki.ReadKeyRing(pki.KeyRingFile(c.keys), c.Cluster().Name)
	if err != nil || enough(ring) {
		return ring, err
	}
	theirs, _ := c.ringOfGateways(ctx, enough)
	return ring.Merge(theirs)
}

// ringOfGateways is ringThat without the folder.
func (c *Client) ringOfGateways(ctx context.Context, enough func(keyring.Ring) bool) (keyring.Ring, error) {
	ring, silence := keyring.Ring{Cluster: c.Cluster().Name}, errNoRing
	for t := range c.offerRing(ctx, ring) {
		if t.err != nil {
			continue
		}
		silence = nil
		if ring, _ = ring.Merge(t.answer.Ring); enough(ring) { // one that is refused gives no keys
			break
		}
	}
	return ring, silence
}

var errNoRing = errors.New("no gateway answers with its key ring")

// traded is a gateway's answer to a ring.
type traded struct {
	gateway *topology.Process
	answer  *protocol.MergedRing
	err     error
}

// offerRing gives a ring to every gateway, and yields their answers as they come.
func (c *Client) offerRing(ctx context.Context, r keyring.Ring) iter.Seq[traded] {
	return func(yield func(traded) bool) {
		ctx, cancel := context.WithTimeout(ctx, tradeLimit)
		defer cancel()
		var gateways []*topology.Process
		for _, site := range c.Cluster().LiveSites() {
			gateways = append(gateways, site.Gateways...)
		}
		answers := make(chan traded, len(gateways))
		for _, g := range gateways {
			go func() {
				answer, err := protocol.MergeRing.Call(ctx, c.via(g.Site), wire.Control, g, &r)
				answers <- traded{g, answer, err}
			}()
		}
		for range gateways {
			if !yield(<-answers) {
				return
			}
		}
	}
}

// tradeRings merges the folder's ring with each gateway's.
func (c *Client) tradeRings(ctx context.Context) (*SyncedRing, error) {
	name := c.Cluster().Name
	own, err := pki.ReadKeyRing(pki.KeyRingFile(c.keys), name)
	if err != nil {
		return nil, err
	}
	trades := slices.SortedFunc(c.offerRing(ctx, own), func(a, b traded) int { return cmp.Compare(a.gateway.Name, b.gateway.Name) })
	if !slices.ContainsFunc(trades, func(t traded) bool { return t.err == nil }) {
		return nil, fmt.Errorf("no gateway takes the key ring (%w); check that the cluster is running, at 0.3.0 or later", trades[0].err)
	}
	s := &SyncedRing{OnDisk: map[string][]stripe.KeyID{}}
	s.Ring, err = pki.AmendKeyRing(c.keys, name, func(r keyring.Ring) (_ keyring.Ring, err error) {
		for _, t := range trades {
			if g := t.gateway; t.err != nil {
				s.Silent = append(s.Silent, g.Name)
			} else if r, err = r.Merge(t.answer.Ring); err != nil {
				return r, fmt.Errorf("the key ring of %s: %w", g.Name, err)
			} else {
				s.OnDisk[g.Name] = t.answer.OnDisk
			}
		}
		return r.Readied(func(id stripe.KeyID) int { return len(s.SitesWith(c.Cluster(), id)) }), nil
	})
	return s, err
}

// SitesWith names the sites in which a gateway has a key on its disk.
func (s *SyncedRing) SitesWith(c *topology.Cluster, id stripe.KeyID) (names []string) {
	for _, site := range c.Sites {
		if slices.ContainsFunc(site.Gateways, func(g *topology.Process) bool { return slices.Contains(s.OnDisk[g.Name], id) }) {
			names = append(names, site.Name)
		}
	}
	return names
}
