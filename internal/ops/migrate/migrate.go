// Package migrate brings a cluster of an earlier release up to date. One that has ledgers needs only RaiseFormat. For one of 0.1,
// Run moves the catalog from etcd to the ledgers, and raises the format as it adds them.
//
// Run builds a ledger's store on the operator's machine, from the old groups' rows or from a backup, and stores that as the
// archive's first checkpoint. The ledgers load it from there, as after any loss of their disks. No stripe is rewritten.
//
// # Invariants
//
//   - The old groups are fenced before they are read, so they have all that was ever acknowledged, and answer nobody afterwards.
//   - Ledgers do not start in a cluster that has been used until there is a checkpoint. Storing its list is the one step that counts.
//   - So a migration may be broken off anywhere, and run again. Once the archive has a log it reads nothing, unless a backup
//     is to replace one that the ledgers cannot load.
//   - The old rows are left as they are, but for their secrets, which are sealed, and a mark that keeps them from being taken over twice.
package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/server"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

const (
	// A cluster that has just started gets so long to take writes.
	storePatience = time.Minute
	storeAgain    = time.Second
)

var errLogTurnedUp = errors.New("nothing was given up, because a log of the catalog has turned up since this began")

// Options say what to take over.
type Options struct {
	// Change is the cluster file with the ledgers. It is applied, unless the topology has them already.
	Change admin.Change
	// Backup is a file to take in the place of groups that are empty.
	Backup string
	// AcceptLoss takes groups that may be behind the nodes, or a backup.
	AcceptLoss bool
	// Dir is a folder for the store, which is removed.
	Dir      string
	Progress recovery.Progress
}

// Report says what was moved.
type Report struct {
	Done     bool     `json:"done_before"` // so nothing was
	Objects  int64    `json:"objects"`
	Rows     int64    `json:"rows"`
	Bytes    uint64   `json:"bytes"`
	Seconds  float64  `json:"seconds"` // from the first read until the checkpoint was stored
	Warnings []string `json:"warnings,omitempty"`
}

// source is where the rows come from.
type source interface {
	// check changes nothing.
	check(context.Context) error
	// read says how many objects there must be, or gives -1.
	read(_ context.Context, take func(stripe.Group, []*mvccpb.KeyValue) error) (objects int64, _ error)
}

// Run returns once the ledgers can start.
func Run(ctx context.Context, client *admin.Client, o Options) (report *Report, err error) {
	report = new(Report)
	if o.Backup != "" && !o.AcceptLoss {
		return nil, errors.New("a backup lacks all that was written, replaced or deleted after it, and to load it gives that up for good. " +
			"To lose nothing, run `regrow restore` without it. Before a migration, that takes the earlier release and the file. Or add --accept-loss")
	} else if o.Backup != "" { // the map was most likely lost with the catalog
		err = client.WithMetadata(ctx, func(c recovery.Cluster) error { return recovery.RestoreMap(ctx, c, o.Progress) })
	}
	if err != nil {
		return nil, err
	}
	return report, client.WithMetadata(ctx, func(c recovery.Cluster) error {
		old, err := openGroups(client, c, o.AcceptLoss)
		if err != nil {
			return err
		}
		defer old.close()
		var from source = old
		if o.Backup != "" {
			file := &saved{old: old, path: o.Backup, report: report, progress: o.Progress}
			if err := file.checkOwn(ctx); err != nil {
				return err
			}
			from = file
		}
		var survey *archive.Survey // nil if the cluster has had no ledgers
		var broken bool            // something is left of a log that the backup is to replace
		if c.File.OnLedgers() {
			if _, err := client.Resume(ctx); err != nil { // an earlier run may have died before it made the archive's key
				return err
			}
			if survey, err = c.Survey(ctx); err != nil {
				return fmt.Errorf("%w; the nodes and a gateway must be running", err)
			}
			if o.Backup != "" && (survey.Begun() || survey.Doubt != nil) && survey.Loss(ctx) != nil {
				if err := c.MayReplace(ctx, survey); err != nil {
					return fmt.Errorf("the nodes have only a part of the catalog's log, but %w", err)
				}
				broken = true
			} else if report.Done = survey.Begun() || survey.NewCluster; report.Done {
				return old.leave(ctx, client)
			}
		}
		if err := from.check(ctx); err != nil {
			return err
		}
		outdated := survey != nil && (o.Backup != "" || old.moved.Load()) // the source may lack changes that ledgers have made
		if outdated && !broken {
			if err := c.MayBegin(ctx); err != nil && !errors.Is(err, recovery.ErrStarting) { // stillNoLog waits for those
				return fmt.Errorf("the nodes have no log of the catalog, but %w", err)
			}
		}
		if err := addLedgers(ctx, client, o.Change); err != nil {
			return err
		}
		a, err := c.Archive()
		if err != nil {
			return err
		}
		save := func(store *kv.Store, scratch string) error {
			if broken {
				return c.Supersede(ctx, survey, store, scratch)
			}
			safe := func(context.Context, consensus.Position) error { return nil } // there is no log before it, and it passes none
			if outdated {
				if o.Backup != "" { // whose store is held back as it is built
					err = c.Leap(ctx, survey, store)
				} else {
					err, report.Warnings = c.Retake(ctx, survey, store), []string{rowsAreOld, keysHeldBack, bucketsHeldBack}
				}
				if err != nil {
					return err
				}
				safe = func(ctx context.Context, at consensus.Position) error { return stillNoLog(ctx, c, at) }
			}
			return firstCheckpoint(ctx, a, store, scratch, safe)
		}
		if err := move(ctx, client.Cluster(), from, save, o, report); err != nil {
			return err
		}
		c.Consent(ctx) // this run knows where the log ends
		return old.leave(ctx, client)
	})
}

func addLedgers(ctx context.Context, client *admin.Client, change admin.Change) error {
	if client.Cluster().OnLedgers() {
		return nil
	}
	change.Migrating = true
	reviewed, err := client.Review(ctx, change)
	switch {
	case err != nil:
		return err
	case !reviewed.Next().OnLedgers():
		return fmt.Errorf("%s has no `ledgers`; add them as CHANGELOG.md shows", change.File)
	case len(reviewed.Refusals) > 0:
		return fmt.Errorf("%w: %s", admin.ErrRefused, reviewed.Refusals[0])
	}
	if err := awaitWrites(ctx, client); err != nil {
		return err
	} else if err := readyKey(ctx, client); err != nil {
		return err
	}
	_, err = client.Apply(ctx, reviewed)
	return err
}

// awaitWrites comes before the first change, since the checkpoint is stored last.
func awaitWrites(ctx context.Context, client *admin.Client) error {
	for first := time.Now(); ; {
		s, err := client.Status(ctx, false)
		if err == nil && strings.Contains(s.WritesRefused, stripe.ErrNoPlacement.Error()) { // a full archive keeps room for the catalog
			err = fmt.Errorf("the catalog could not be stored on the nodes: %s", s.WritesRefused)
		}
		if err == nil || time.Since(first) > storePatience || pace.Sleep(ctx, storeAgain) != nil {
			return err
		}
	}
}

func move(ctx context.Context, c *topology.Cluster, from source, save func(_ *kv.Store, scratch string) error, o Options, report *Report) (err error) {
	began, fs := time.Now(), vfs.Default
	dir, remove, err := scratchIn(o.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	store, err := storeOf(ctx, c, from, fs.PathJoin(dir, "store"), o.Progress, report)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	o.Progress("storing the first checkpoint", 0, 0)
	err = save(store, fs.PathJoin(dir, "checkpoint"))
	report.Seconds = time.Since(began).Seconds()
	size, sizeErr := store.DiskBytes()
	report.Bytes = size
	return cmp.Or(err, sizeErr)
}

// stillNoLog comes after the leap, since that would pass a log which another run has begun meanwhile. A run that starts
// after this claims a higher generation. The archive may have this checkpoint itself, from a try that seemed to fail.
func stillNoLog(ctx context.Context, c recovery.Cluster, own consensus.Position) error {
	now, err := c.Survey(ctx)
	switch {
	case err != nil:
		return err
	case !now.Begun() && now.Doubt == nil:
		return c.MayBegin(ctx)
	case now.Reach != own.Index || now.End() != own && now.Doubt == nil:
		return errLogTurnedUp
	}
	return nil
}

func firstCheckpoint(ctx context.Context, to *archive.Archive, store *kv.Store, scratch string, safe func(context.Context, consensus.Position) error) error {
	for first := time.Now(); ; {
		err := to.Checkpoint(ctx, store, vfs.Default, scratch, safe)
		if err == nil || errors.Is(err, errLogTurnedUp) || time.Since(first) > storePatience || pace.Sleep(ctx, storeAgain) != nil {
			return err
		}
	}
}

func storeOf(
	ctx context.Context, c *topology.Cluster, from source, dir string, progress recovery.Progress, report *Report,
) (*kv.Store, error) {
	if file, is := from.(*saved); is && file.archived {
		return file.load(ctx, dir)
	}
	store, err := kv.Open(vfs.Default, dir, slog.Default(), kv.Options{CacheBytes: 512 << 20})
	if err != nil {
		return nil, err
	} else if err := build(ctx, c, from, store, progress, report); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// build fills an empty store.
func build(ctx context.Context, c *topology.Cluster, from source, store *kv.Store, progress recovery.Progress, report *Report) error {
	var mu sync.Mutex
	read := 0
	want, err := from.read(ctx, func(g stripe.Group, page []*mvccpb.KeyValue) error {
		rows, namespace := make([]kv.Row, len(page)), etcdport.LedgerNamespace(g)
		for i, r := range page {
			weight := catalog.Weight(r.Key, r.Value)
			if weight.Account > 0 {
				weight.Account += len(namespace)
			}
			r.Key = append([]byte(namespace), r.Key...)
			rows[i] = kv.Row{KeyValue: r, Weight: weight}
		}
		err := store.Load(ctx, rows)
		mu.Lock()
		defer mu.Unlock()
		read += len(page)
		progress("reading the catalog's rows", read, 0)
		return err
	})
	if err != nil {
		return err
	}
	first := consensus.Prefix{Position: consensus.Position{Epoch: 1, Index: 1}, Members: consensus.Members{Index: 1, Voters: server.Voters(c)}}
	prefix := len(etcdport.LedgerNamespace(0))
	report.Rows, report.Objects, err = store.Begin(ctx, first, func(key []byte) bool { return catalog.IsObject(key[prefix:]) })
	if err == nil && want >= 0 && want != report.Objects {
		err = fmt.Errorf("the groups count %d objects, and %d were read", want, report.Objects)
	}
	return err
}
