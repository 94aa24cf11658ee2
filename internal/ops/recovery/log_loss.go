package recovery

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/nodes"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

var errNothingLeft = errors.New("nothing of the catalog is left from before that. If you have a backup, run `regrow restore --backup FILE --accept-loss`")

// awaitBequests is LedgersStuck, but gives a ledger that has kept its disk the time to store a small catalog.
func (c Cluster) awaitBequests(ctx context.Context, progress Progress) error {
	for began := time.Now(); ; {
		err := c.LedgersStuck(ctx)
		if !errors.Is(err, errMayHaveMore) || time.Since(began) > 2*ledgersPatience || pace.Sleep(ctx, 4*askEvery) != nil {
			return err
		}
		progress("waiting for a ledger to store its catalog", 0, 0)
	}
}

// giveUpLostLog builds the catalog as it was before the first entry that is lost, and stores that as a checkpoint which
// supersedes all else. Storing its list is the one step that counts, so it may be broken off and run again.
func (c Cluster) giveUpLostLog(ctx context.Context, o Options, report *Report) (err error) {
	if err := c.awaitBequests(ctx, o.Progress); err != nil {
		return err
	}
	survey, err := c.Survey(ctx) // again, since a ledger that has kept its disk stores what it has meanwhile
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "regrow-restore-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	fs, quiet := vfs.Default, slog.New(slog.DiscardHandler)
	o.Progress("reading what is left of the catalog", 0, 0)
	if err := survey.Load(ctx, fs, fs.PathJoin(dir, "store"), quiet); archive.Lost(err) && !errors.As(err, new(*os.PathError)) {
		return fmt.Errorf("%w; %w", err, errNothingLeft)
	} else if err != nil {
		return err
	}
	store, err := kv.Open(fs, fs.PathJoin(dir, "store"), quiet, kv.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	gap, err := survey.Salvage(ctx, store.Applied().Position, func(entries []consensus.Entry) error { return applyAll(store, entries) })
	loss, last := errors.Join(gap, survey.Doubt), store.Applied().Index
	switch {
	case err != nil:
		return err
	case loss == nil:
		return errors.New("nothing was given up, because all of the log can be read from here. The ledgers' logs say what they wait for")
	case store.Revision() == 1:
		return fmt.Errorf("%w; %w", loss, errNothingLeft)
	}
	o.Progress("storing it as a checkpoint", 0, 0)
	if err := c.Supersede(ctx, survey, store, fs.PathJoin(dir, "checkpoint")); err != nil {
		return err
	}
	report.LogEntries, report.Doubts = last, append(report.Doubts, loss.Error())
	report.Warnings = append(report.Warnings,
		fmt.Sprintf("the catalog is as it was after entry %d of its log. Objects that were replaced or deleted later are back, and may be unreadable. "+
			"For those that were written, packed or recoded later, run `regrow restore --lost-objects`", last),
		"no S3 key works, and buckets refuse overwrites and deletes, since any may have been restricted later. See `regrow key confirm` and `regrow bucket confirm`")
	return nil
}

func applyAll(store *kv.Store, entries []consensus.Entry) error {
	for len(entries) > 0 {
		applied, err := store.Apply(entries)
		if err != nil {
			return err
		}
		entries = entries[len(applied):]
	}
	return nil
}

// Supersede stores an older catalog in the place of a log that no ledger can load, with its keys and buckets held back.
func (c Cluster) Supersede(ctx context.Context, survey *archive.Survey, store *kv.Store, scratch string) error {
	m, err := clustermap.Load(ctx, c.Map)
	if err != nil {
		return err
	}
	commands, err := c.heldBack(ctx, store)
	if err != nil {
		return err
	}
	if err := c.Leap(ctx, survey, store, commands...); err != nil {
		return err
	}
	a, err := c.Archive()
	if err != nil {
		return err
	}
	err = a.Checkpoint(ctx, store, vfs.Default, scratch, func(ctx context.Context, _ consensus.Position) error {
		now, err := c.Survey(ctx)
		if err != nil {
			return err
		} else if now.End() != survey.End() {
			return errors.New("nothing was given up, because more of the log has turned up. Run this again")
		}
		return c.MayReplace(ctx, now)
	})
	if err != nil {
		return err
	}
	return clustermap.ForgetLoss(ctx, c.Map, m) // the checkpoint has it on record
}

// Leap takes an older catalog to a new generation, and past every revision of the lost log.
// It drops what that loss has made harmful, and runs some commands.
func (c Cluster) Leap(ctx context.Context, survey *archive.Survey, store *kv.Store, commands ...kv.Command) error {
	m, err := clustermap.Load(ctx, c.Map)
	if err != nil {
		return err
	}
	deletes, err := c.outdated(ctx, store, m.Volumes)
	if err != nil {
		return err
	}
	latest, err := c.latestToken(ctx)
	if err != nil {
		return err
	}
	at, err := survey.Succeed(ctx, latest)
	if err != nil {
		return err
	}
	if c.LedgersStuck(ctx) != nil { // or else none can serve without a new survey, and one that has stored its bequest need not restart
		if err := c.FenceLedgers(ctx, at.Epoch); err != nil {
			return fmt.Errorf("nothing was given up, because ledgers that may still run cannot be told: %w. Start the members of group %s",
				err, c.File.LogGroup().Name)
		}
	}
	at.Members = consensus.Members{Index: at.Index, Voters: nodes.Voters(c.File)}
	return store.Leap(at, int64(latest.Reached()), append(deletes, commands...)...)
}

func (c Cluster) latestToken(ctx context.Context) (lineage.Token, error) {
	history, err := clustermap.FenceOf(c.Map).Read(ctx, nil)
	if err != nil {
		return lineage.Token{}, fmt.Errorf("reading the map's history: %w", err)
	}
	return history.Head, nil
}

// heldBack gives the commands of catalog.HoldBack.
func (c Cluster) heldBack(ctx context.Context, store *kv.Store) (commands []kv.Command, _ error) {
	agreed, err := c.AgreedClock(ctx)
	if err != nil {
		return nil, err
	}
	now := agreed.Now()
	for g := range stripe.Group(len(c.File.Groups) - 1) {
		namespace := etcdport.LedgerNamespace(g)
		rows, err := catalog.HoldBack(func(prefix string) (rows []*mvccpb.KeyValue, err error) {
			rows = slices.Collect(rowsUnder(store, namespace, prefix, &err))
			return rows, err
		}, now)
		if err != nil {
			return nil, err
		}
		for _, r := range rows {
			commands = append(commands, putCommand(namespace, r))
		}
	}
	return commands, nil
}

// outdated gives the deletes of catalog.Outdated.
func (c Cluster) outdated(ctx context.Context, store *kv.Store, volumes map[volume.ID]*volume.Volume) (deletes []kv.Command, err error) {
	nodes := census.Take(ctx, c.File.Sites, c.Via)
	gone := func(extents []stripe.Extent) map[stripe.Extent]bool {
		var mu sync.Mutex
		found := make(map[stripe.Extent]bool)
		_ = inParallel(ctx, "", func(string, int, int) {}, volumesAtOnce, extents, func(ctx context.Context, x stripe.Extent) error { // which only ctx ends
			isGone := c.gone(ctx, volumes[x.Volume], nodes, x.Stripe)
			mu.Lock()
			defer mu.Unlock()
			found[x] = isGone
			return nil
		})
		return found
	}
	for g := range stripe.Group(len(c.File.Groups) - 1) {
		namespace := etcdport.LedgerNamespace(g)
		rows := func(prefix string) iter.Seq[*mvccpb.KeyValue] { return rowsUnder(store, namespace, prefix, &err) }
		for _, key := range catalog.Outdated(rows, gone) {
			deletes = append(deletes, deleteCommand(namespace, key))
		}
	}
	return deletes, errors.Join(err, ctx.Err())
}

// rowsUnder gives them without the namespace. If it stops short, it sets the failure.
func rowsUnder(store *kv.Store, namespace, prefix string, failure *error) iter.Seq[*mvccpb.KeyValue] {
	return func(yield func(*mvccpb.KeyValue) bool) {
		q := &pb.RangeRequest{Key: []byte(namespace + prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(namespace + prefix)), Limit: 100}
		for more := true; more; {
			answer, err := store.Read(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: q}}}})
			if err != nil {
				*failure = err
				return
			}
			page := answer.Responses[0].GetResponseRange()
			for _, r := range page.Kvs {
				q.Key = append(slices.Clone(r.Key), 0)
				if !yield(&mvccpb.KeyValue{Key: r.Key[len(namespace):], Value: r.Value}) {
					return
				}
			}
			more = page.More
		}
	}
}
