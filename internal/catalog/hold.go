package catalog

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// holdSeconds is how long a Hold outlasts a process that was killed.
const holdSeconds = 30

var (
	errHeld      = fmt.Errorf("%w: nothing is erased while a restore looks for lost objects", ErrUnavailable)
	errHoldEnded = fmt.Errorf("%w: another search has taken over, or the ledgers did not hear from this one for %d s, so the erasing has begun again", ErrUnavailable, holdSeconds)
)

var anyHold = span{from: holdSpace, to: beyond(holdSpace), limit: 1}

// Hold keeps a group's stripes from being erased, and its references and parts from being pruned, so that dead ones can be
// given an owner again. Clients do not notice it.
// What a healer has decided before it began is stopped by the nodes: see protocol.Permit.
type Hold struct {
	c     *Catalog
	key   string
	began int64 // the revision that made the key
	// End lets the erasing go on.
	End func()
}

// Hold begins one, which lasts until it is ended or this process stops. It takes the place of any other in the group: a large
// object is recorded in several calls, so two searches could each take some of its references.
func (c *Catalog) Hold(ctx context.Context, id stripe.Group) (*Hold, error) {
	g := c.groups[id]
	limited, cancel := c.bound(ctx)
	defer cancel()
	lease, err := g.leases.Grant(limited, holdSeconds)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
	alive, stop := context.WithCancel(context.WithoutCancel(ctx))
	h := &Hold{c: c, key: fmt.Sprint(holdSpace, lease.ID), End: func() {
		defer stop()
		limited, cancel := c.bound(alive)
		defer cancel()
		_, _ = g.leases.Revoke(limited, lease.ID) // or else it runs out
	}}
	renewals, err := g.leases.KeepAlive(alive, lease.ID)
	if err == nil {
		go func() {
			for range renewals {
			}
		}()
		err = h.begin(ctx, g, lease.ID)
	}
	if err != nil {
		h.End()
		return nil, err
	}
	return h, nil
}

func (h *Hold) begin(ctx context.Context, g *group, lease clientv3.LeaseID) error {
	r, err := g.write(ctx, txn{then: []clientv3.Op{
		clientv3.OpPut(h.key, "", clientv3.WithLease(lease)),
		clientv3.OpGet(h.key),
		clientv3.OpDelete(holdSpace, clientv3.WithRange(h.key)),
		clientv3.OpDelete(after(h.key), clientv3.WithRange(beyond(holdSpace))),
	}})
	if err == nil {
		h.began = snapshotOf(r, linearizable).first(1).CreateRevision
	}
	return err
}

func (h *Hold) stands() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(h.key), "=", h.began)
}

// SettleToErase is Settle for a caller that goes on to erase. It fails during a Hold, and sees all that an earlier one has revived.
// It also gives the stripes that are not alive, and may not be buried yet.
func (c *Catalog) SettleToErase(ctx context.Context, ids []stripe.ID, spareRenewedAfter time.Time) (dead, spared []stripe.ID, _ error) {
	since, err := c.unheld(ctx, ids)
	if err != nil {
		return nil, nil, err
	}
	return c.settleSince(ctx, since, ids, spareRenewedAfter)
}

// SettleAgainToErase is SettleToErase for stripes that were buried long ago. If a floor has taken a tombstone's place, it writes no other.
func (c *Catalog) SettleAgainToErase(ctx context.Context, ids []stripe.ID, spareRenewedAfter time.Time) (dead, spared []stripe.ID, _ error) {
	since, err := c.unheld(ctx, ids)
	if err != nil {
		return nil, nil, err
	}
	dead, open, err := c.appraiseSince(ctx, since, ids)
	if err != nil {
		return nil, nil, err
	}
	buried, spared, err := c.settleSince(ctx, since, open, spareRenewedAfter)
	return append(dead, buried...), spared, err
}

// unheld gives a revision of each of the stripes' groups at which it had no Hold.
func (c *Catalog) unheld(ctx context.Context, ids []stripe.ID) ([]int64, error) {
	asked, since := make(map[stripe.Group]bool), make([]int64, len(c.groups))
	for _, id := range ids {
		asked[id.Blob().Group()] = true
	}
	err := c.eachGroup(func(g *group) error {
		if !asked[g.id] {
			return nil
		}
		seen, err := g.read(ctx, linearizable, anyHold)
		if err == nil && seen.first(0) != nil {
			return errHeld
		}
		since[g.id] = seen.revision
		return err
	})
	return since, err
}

// EverReleased gives those of a group's stripes that its log names, in any entry that was made before the call.
func (c *Catalog) EverReleased(ctx context.Context, id stripe.Group, ids []stripe.ID) (map[stripe.ID]bool, error) {
	if _, err := c.Revision(ctx, id); err != nil {
		return nil, err
	}
	return c.ReleasedAmong(ctx, ids, time.UnixMilli(0), time.UnixMilli(1<<48-1))
}
