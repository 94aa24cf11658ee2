package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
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

// keyFinder has the keys of the pki folder, and of any gateways that answer. It changes nothing.
func (c *Client) keyFinder(ctx context.Context) (stripe.KeyFinder, error) {
	name := c.Cluster().Name
	ring, err := pki.ReadKeyRing(pki.KeyRingFile(c.keys), name)
	if err != nil {
		return nil, err
	}
	own := ring.Keys(keyring.Entry{})
	all := sync.OnceValue(func() *keyring.Keys {
		_, answers, _ := c.offerRing(ctx, keyring.Ring{Cluster: name})
		for _, answer := range answers {
			if answer != nil {
				ring, _ = ring.Merge(answer.Ring) // one that is refused gives no keys
			}
		}
		return ring.Keys(keyring.Entry{})
	})
	return func(id stripe.KeyID) (stripe.Key, error) {
		if own.Has(id) {
			return own.Find(id)
		}
		return all().Find(id)
	}, nil
}

// offerRing gives a ring to every gateway. Each has an answer or a failure.
func (c *Client) offerRing(ctx context.Context, r keyring.Ring) (gateways []*topology.Process, answers []*protocol.MergedRing, failures []error) {
	ctx, cancel := context.WithTimeout(ctx, tradeLimit)
	defer cancel()
	for _, site := range c.Cluster().LiveSites() {
		gateways = append(gateways, site.Gateways...)
	}
	answers, failures = make([]*protocol.MergedRing, len(gateways)), make([]error, len(gateways))
	var calls sync.WaitGroup
	for i, g := range gateways {
		calls.Go(func() { answers[i], failures[i] = protocol.MergeRing.Call(ctx, c.via(g.Site), wire.Control, g, &r) })
	}
	calls.Wait()
	return gateways, answers, failures
}

// tradeRings merges the folder's ring with each gateway's.
func (c *Client) tradeRings(ctx context.Context) (*SyncedRing, error) {
	name := c.Cluster().Name
	own, err := pki.ReadKeyRing(pki.KeyRingFile(c.keys), name)
	if err != nil {
		return nil, err
	}
	gateways, answers, failures := c.offerRing(ctx, own)
	if !slices.Contains(failures, nil) {
		return nil, fmt.Errorf("no gateway takes the key ring (%w); check that the cluster is running, at 0.3.0 or later", errors.Join(failures[:1]...))
	}
	s := &SyncedRing{OnDisk: map[string][]stripe.KeyID{}}
	s.Ring, err = pki.AmendKeyRing(c.keys, name, func(r keyring.Ring) (_ keyring.Ring, err error) {
		for i, g := range gateways {
			if failures[i] != nil {
				s.Silent = append(s.Silent, g.Name)
			} else if r, err = r.Merge(answers[i].Ring); err != nil {
				return r, fmt.Errorf("the key ring of %s: %w", g.Name, err)
			} else {
				s.OnDisk[g.Name] = answers[i].OnDisk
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
