package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/change"
	"github.com/regrow-archive/regrow/internal/rpc/edition"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const tradeLimit = 3 * time.Second

// ErrRefused is the outcome of a change whose review has refusals.
var ErrRefused = errors.New("the change is refused, and nothing was changed")

var errOvertaken = errors.New("someone else has applied a topology meanwhile")

// Trade gives this client's edition to every healer, and takes any later one. It says how many answered.
func (c *Client) Trade(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, tradeLimit)
	defer cancel()
	var answered atomic.Int32
	var wg sync.WaitGroup
	cluster := c.Cluster()
	for _, site := range cluster.Sites {
		for _, healer := range site.Healers {
			wg.Go(func() {
				later, err := protocol.Trade.Call(ctx, c.clients[site.ID], wire.Control, healer, &cluster.Edition)
				if err == nil && c.held.Take(*later) == nil {
					answered.Add(1)
				}
			})
		}
	}
	wg.Wait()
	return int(answered.Load())
}

// Fetch brings this client and pki/trust up to date with the healers, and says how many answered.
func (c *Client) Fetch(ctx context.Context) (healers int, _ error) {
	had, healers := c.Cluster(), c.Trade(ctx)
	if c.Cluster() == had {
		return healers, nil
	}
	return healers, edition.Save(c.keys, c.Cluster().Edition)
}

// Change is a cluster file on its way to being the topology.
type Change struct {
	File    string // for errors
	Text    []byte
	Abandon []string // see change.Proposal
	Offline bool     // do without the cluster map
}

// Reviewed is a change that has been compared with the cluster.
type Reviewed struct {
	change.Review
	From topology.Version `json:"from_version"`

	Change `json:"-"`
	was    topology.Edition
	next   *topology.Cluster
}

// Review says what a change would do to the latest topology.
func (c *Client) Review(ctx context.Context, ch Change) (*Reviewed, error) {
	next, err := topology.Parse(ch.File, ch.Text)
	if err != nil {
		return nil, err
	}
	if _, err := c.Fetch(ctx); err != nil {
		return nil, err
	}
	r, p := &Reviewed{Change: ch, next: next}, change.Proposal{Is: next, Abandon: ch.Abandon}
	if status, err := c.Status(ctx, true); err == nil {
		p.Status = *status
	}
	if !ch.Offline {
		var seen *clustermap.Snapshot
		err := c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) (err error) {
			seen, err = clustermap.Load(ctx, etcd)
			return err
		})
		if err == nil {
			err = seen.Refusal()
		}
		if err == nil && !seen.Founded() {
			err = errors.New("the cluster map is empty")
		}
		if err == nil && !c.held.Supersedes(seen.Edition) {
			err = c.held.Take(seen.Edition)
		}
		if err != nil {
			return nil, fmt.Errorf("%w. If the map cannot come back without this change, use --offline", err)
		}
		p.Volumes = seen.Volumes
	}
	p.Was = c.Cluster()
	r.Review, r.was, r.From = p.Review(), p.Was.Edition, p.Was.Edition.Version
	return r, nil
}

// Applied is what a change has made.
type Applied struct {
	Version topology.Version `json:"version"`
	Issued  []pki.Issued     `json:"issued"`
	Healers int              `json:"healers_told"`
}

// Apply makes a reviewed change the next edition, unless the map has had another since.
func (c *Client) Apply(ctx context.Context, r *Reviewed) (*Applied, error) {
	a := new(Applied)
	if len(r.Refusals) > 0 {
		return nil, ErrRefused
	}
	e, err := edition.Sign(c.keys, r.From, r.Text)
	if err != nil {
		return nil, err
	}
	if a.Issued, err = pki.Renew(c.keys, r.next, 0); err != nil {
		return nil, err
	}
	if !r.Offline {
		err = c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
			now, err := clustermap.Load(ctx, etcd)
			if err != nil || now.Edition.Same(e) { // an attempt whose answer was lost
				return err
			} else if !now.Edition.Same(r.was) && !c.held.Supersedes(now.Edition) {
				return errOvertaken
			}
			return clustermap.SetEdition(ctx, etcd, now, e)
		})
		if err != nil {
			return nil, fmt.Errorf("%w. Run this again: it shows what is still to be done", err)
		}
	}
	if err := errors.Join(c.held.Take(e), edition.Save(c.keys, e)); err != nil {
		return nil, err
	}
	a.Version, a.Healers = e.Version, c.Trade(ctx)
	return a, nil
}
