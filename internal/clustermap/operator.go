package clustermap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// SetBudget sets the repair budget of some links, in bytes a second. Zero restores the default.
func SetBudget(ctx context.Context, etcd *clientv3.Client, links []Link, budget int64) error {
	return setAll(ctx, etcd, budgetKey, links, budget)
}

// SetLimit sets the bytes a second that repair may rebuild or move in each of some sites. Zero lifts the limit.
func SetLimit(ctx context.Context, etcd *clientv3.Client, sites []topology.SiteID, limit int64) error {
	return setAll(ctx, etcd, limitKey, sites, limit)
}

// SetPaused pauses or resumes repair in some sites.
func SetPaused(ctx context.Context, etcd *clientv3.Client, sites []topology.SiteID, paused bool) error {
	return setAll(ctx, etcd, pauseKey, sites, paused)
}

// SetDraining starts or ends moving every slot off some nodes, whatever else has happened.
func SetDraining(ctx context.Context, etcd *clientv3.Client, nodes []topology.NodeID, draining bool) error {
	return setAll(ctx, etcd, drainKey, nodes, draining)
}

// controlKey is written by each command of an operator, also by one that finds nothing to change, and each requires that none has been
// since it looked. So a command that was given up, or sent twice, cannot land on top of a later one. It lies among the
// records, which nobody watches and healers may read: they compare it when they record an edition.
const controlKey = recordKeys + "control"

func markControl() clientv3.Op { return put(controlKey, true) }

// liftedPrefix begins the mark that a setting leaves when it is lifted. Without that, one which a restored map has yet to get
// back would look the same before and after.
const liftedPrefix = recordKeys + "lifted/"

func markLifted(key string) clientv3.Op { return put(liftedPrefix+key, true) }

func windowKey(name string) string { return windowsKey + "/" + name }

func older(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}

// control makes a command that is judged by nothing. write must include markControl, and give ErrChanged if its guard fails.
func control(ctx context.Context, etcd clientv3.KV, write func(guard clientv3.Cmp) error) (err error) {
	for range maxConflicts {
		limited, cancel := context.WithTimeout(ctx, callLimit)
		last, readErr := etcd.Get(limited, controlKey)
		cancel()
		if readErr != nil {
			return fmt.Errorf("reading the cluster map: %w", readErr)
		}
		if err = write(older(controlKey, last.Header.Revision)); !errors.Is(err, ErrChanged) {
			break
		}
	}
	return err
}

// Confirm is for a command that finds a snapshot as it should be. It gives ErrChanged if that must be judged again.
func Confirm(ctx context.Context, etcd *clientv3.Client, since *Snapshot) error {
	_, err := commit(ctx, etcd, noneSince(etcd, since.Revision), markControl())
	return err
}

// Controls are Records as an operator's command writes them.
type Controls struct{ Records }

// Set saves a few values at once.
func (c Controls) Set(ctx context.Context, values map[string]any) error {
	var ops []clientv3.Op
	for key, value := range values {
		ops = append(ops, put(c.prefix+key, value))
	}
	return control(ctx, c.kv, func(guard clientv3.Cmp) error {
		if done, err := c.write(ctx, []clientv3.Cmp{guard}, append(ops, markControl())...); done || err != nil {
			return err
		}
		return ErrChanged
	})
}

// A topology, a drain and a window of maintenance are each judged against all three. So each is set only if none has been
// since the snapshot that it was judged by, and two operators cannot each be told that their change is safe, when both
// together are not.
func noneSince(etcd *clientv3.Client, revision int64) []clientv3.Cmp {
	return append(unfenced(etcd),
		older(editionKey, revision), older(windowsKey, revision), older(drainPrefix, revision).WithPrefix(), older(controlKey, revision))
}

// TakesMoreThan says that a drain or a window has been set since an earlier snapshot.
func (s *Snapshot) TakesMoreThan(earlier *Snapshot) bool {
	for id := range s.Draining {
		if !earlier.Draining[id] {
			return true
		}
	}
	for name, until := range s.Maintenance {
		if until > earlier.Maintenance[name] {
			return true
		}
	}
	return false
}

// StartDrains is SetDraining for drains that were judged by a snapshot. It gives ErrChanged if they must be judged again.
func StartDrains(ctx context.Context, etcd *clientv3.Client, since *Snapshot, nodes []topology.NodeID) error {
	revision := since.Revision
	for batch := range slices.Chunk(nodes, 2*maxBatch) {
		ops := []clientv3.Op{markControl()}
		for _, id := range batch {
			ops = append(ops, put(drainKey(id), true))
		}
		done, err := commit(ctx, etcd, noneSince(etcd, revision), ops...)
		if err != nil {
			return err
		}
		revision = done.Header.Revision
	}
	return nil
}

// SetMaintenance replaces the windows of a snapshot. It gives ErrChanged if they must be judged again.
func SetMaintenance(ctx context.Context, etcd *clientv3.Client, since *Snapshot, windows maintenance.Windows) error {
	_, err := commit(ctx, etcd, noneSince(etcd, since.Revision), put(windowsKey, windows), markControl())
	return err
}

// EndMaintenance ends a window, whether or not a snapshot has it. It gives ErrChanged if the snapshot is out of date.
func EndMaintenance(ctx context.Context, etcd *clientv3.Client, since *Snapshot, name string) error {
	windows := maps.Clone(since.Maintenance)
	delete(windows, name)
	_, err := commit(ctx, etcd, noneSince(etcd, since.Revision), put(windowsKey, windows), markLifted(windowKey(name)), markControl())
	return err
}

// setAll gives some records one value. The zero value deletes them, unless a record of LaterSites would then count in their place.
func setAll[K any, V comparable](ctx context.Context, etcd *clientv3.Client, key func(K) string, all []K, value V) error {
	var keys []string
	for _, k := range all {
		keys = append(keys, key(k))
	}
	for batch := range slices.Chunk(keys, maxBatch) {
		err := control(ctx, etcd, func(guard clientv3.Cmp) error {
			inherited, err := inherits(ctx, etcd, keys)
			if err != nil {
				return err
			}
			ops := []clientv3.Op{markControl()}
			for _, key := range batch {
				if value == *new(V) && !inherited {
					ops = append(ops, clientv3.OpDelete(key), markLifted(key))
				} else {
					ops = append(ops, put(key, value))
				}
			}
			_, err = commit(ctx, etcd, append(unfenced(etcd), guard), ops...)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// inherits says whether LaterSites has a record that is of the same kind as some, and not among them.
func inherits(ctx context.Context, etcd *clientv3.Client, keys []string) (bool, error) {
	kind := kindOf(keys[0])
	if kind == drainPrefix {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	records, err := etcd.Get(ctx, kind, clientv3.WithPrefix())
	if err != nil {
		return false, fmt.Errorf("reading the cluster map: %w", err)
	}
	return slices.ContainsFunc(records.Kvs, func(kv *mvccpb.KeyValue) bool {
		return ofLaterSites(string(kv.Key)) && !slices.Contains(keys, string(kv.Key))
	}), nil
}

func kindOf(key string) string { return key[:len(drainPrefix)] }

// ofLaterSites is never true of a drain, whose number is a node's.
func ofLaterSites(key string) bool {
	return kindOf(key) != drainPrefix && strings.Contains(key, fmt.Sprint("/", LaterSites))
}
