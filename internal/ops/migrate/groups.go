package migrate

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

const (
	fenceReason = "its catalog is being moved to the ledgers, by `regrow migrate`"
	movedKey    = "moved"
	rowsAreOld  = "the catalog is as it was before it first moved to the ledgers. Objects that were written later are unreferenced, " +
		"and those that were replaced or deleted later may be unreadable"

	groupsAtOnce = 4
	callLimit    = 10 * time.Second
)

// groups are the catalog's, in etcd.
type groups struct {
	recovery.Cluster
	acceptLoss bool
	clients    []*clientv3.Client // nil for one that the topology gives no members
	moved      atomic.Bool        // check has found one that was taken over before
}

func openGroups(client *admin.Client, c recovery.Cluster, acceptLoss bool) (*groups, error) {
	all := &groups{Cluster: c, acceptLoss: acceptLoss, clients: make([]*clientv3.Client, len(c.File.Groups)-1)}
	for i, g := range c.File.Groups[1:] {
		if len(g.Members)+len(g.Endpoints) == 0 {
			continue
		}
		var err error
		if all.clients[i], err = client.DialEtcd(g, c.Site); err != nil {
			all.close()
			return nil, err
		}
	}
	return all, nil
}

func (all *groups) close() {
	for _, client := range all.clients {
		if client != nil {
			client.Close()
		}
	}
}

func (all *groups) name(i int) string { return all.File.Groups[1+i].Name }

func (all *groups) each(ctx context.Context, do func(_ context.Context, _ catalog.OldGroup) error) error {
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(groupsAtOnce)
	for i, client := range all.clients {
		jobs.Go(func() (err error) {
			g := catalog.OldGroup{Group: i, Of: len(all.clients)}
			if client != nil {
				g.KV = client
			}
			if err := do(ctx, g); err != nil {
				return fmt.Errorf("group %s: %w", all.name(i), err)
			}
			return nil
		})
	}
	return jobs.Wait()
}

func (all *groups) check(ctx context.Context) error {
	said := census.Testimonies(ctx, all.File.Sites, all.Via) // first, or a new token would seem lost
	return all.each(ctx, func(ctx context.Context, g catalog.OldGroup) error {
		if g.KV == nil {
			return errors.New("it has no members in the topology; put them back until the catalog has moved")
		}
		h, err := catalog.FenceOf(g.KV).Read(ctx, nil)
		if err != nil {
			return fmt.Errorf("%w; check that most of its members are running", err)
		}
		if stamped, err := g.Stamped(ctx); err != nil {
			return err
		} else if !stamped {
			return errors.New("it is empty. Restore it first, with the release that stored it")
		}
		if marked, err := g.KV.Get(ctx, movedKey); err != nil {
			return err
		} else if len(marked.Kvs) > 0 && !all.acceptLoss {
			return errors.New("it was taken over before, and lacks all changes since, but the nodes show no log. Start the nodes on their own disks. " +
				"If the log is lost, load your latest backup with `regrow restore --backup FILE --accept-loss`. Only if you have none, add --accept-loss here")
		} else if len(marked.Kvs) > 0 {
			all.moved.Store(true)
		}
		ahead := said.Count(func(t *lineage.Testimony) bool { return h.Lacks(t.Tokens[lineage.Group(all.name(g.Group))]) })
		if ahead >= lineage.Quorum && !all.acceptLoss {
			return errBehind("the nodes know of changes that it lacks")
		}
		return all.sound(h)
	})
}

func (all *groups) sound(h *lineage.History) error {
	own := *h
	if own.Fence == fenceReason {
		own.Fence = ""
	}
	if doubt := own.Doubt(); doubt != "" && !all.acceptLoss {
		return errBehind(doubt)
	}
	return nil
}

func errBehind(why string) error {
	return fmt.Errorf("it may have gone back in time (%s). Restore it with the release that stored it, or add --accept-loss to take it as it is", why)
}

func (all *groups) read(ctx context.Context, take func(stripe.Group, []*mvccpb.KeyValue) error) (int64, error) {
	// Each decides on its own whether it is open. So all are closed before any is read.
	if err := all.each(ctx, all.fence); err != nil {
		return 0, err
	}
	var objects atomic.Int64
	err := all.each(ctx, func(ctx context.Context, g catalog.OldGroup) error {
		n, err := g.Objects(ctx)
		if objects.Add(n); err != nil {
			return err
		}
		if err := g.Rows(ctx, func(rows []*mvccpb.KeyValue) error { return take(stripe.Group(g.Group), rows) }); err != nil {
			return err
		}
		if h, err := catalog.FenceOf(g.KV).Read(ctx, nil); err != nil {
			return err
		} else if h.Fence == "" {
			return errors.New("it was opened, erased or taken back while it was read")
		}
		return nil
	})
	return objects.Load(), err
}

func (all *groups) fence(ctx context.Context, g catalog.OldGroup) error {
	group := catalog.FenceOf(g.KV)
	h, err := group.Read(ctx, nil)
	if err == nil {
		err = group.Fence(ctx, h.Head.Era, fenceReason)
	}
	if err == nil {
		h, err = group.Read(ctx, nil)
	}
	if err != nil {
		return err
	} else if h.Fence == "" || h.Paused {
		return errors.New("a restore has opened it meanwhile")
	}
	return all.sound(h)
}

// leave marks each group that was taken over, and seals its secrets, since the first keeps its rows for good.
// It leaves alone a group that was never closed for a migration.
func (all *groups) leave(ctx context.Context, client *admin.Client) error {
	return all.each(ctx, func(ctx context.Context, g catalog.OldGroup) error {
		if g.KV == nil {
			return nil
		}
		marking, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		unused, err := g.KV.Txn(marking).If(catalog.FenceOf(nil).Open()).Else(clientv3.OpPut(movedKey, "")).Commit()
		if err != nil || unused.Succeeded || g.Group > 0 {
			return err
		}
		ring, err := client.SyncKeyRing(ctx, nil)
		if err != nil {
			return err
		}
		return g.SealSecrets(ctx, ring.NewestKeys())
	})
}
