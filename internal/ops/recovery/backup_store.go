package recovery

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// StoreOf builds in a folder the catalog that a copy of the archive's files holds, just as empty ledgers would. Its records then follow
// their objects into the packs and recoded stripes that were made since, and its keys and buckets are held back. unfollowed counts
// the writes since the backup that cannot be read, and may be such copies.
func (c Cluster) StoreOf(ctx context.Context, b *backup.File, dir string, progress Progress) (_ *kv.Store, unfollowed int, err error) {
	own, err := c.Archive()
	if err != nil {
		return nil, 0, err
	}
	saved, err := b.Archive(own)
	if err != nil {
		return nil, 0, err
	}
	progress("reading the backup's catalog", 0, 0)
	store, err := replayed(ctx, saved, dir)
	if err != nil {
		return nil, 0, fmt.Errorf("the backup cannot be loaded: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, store.Close())
		}
	}()
	copies, err := c.CopiesSince(ctx, b.Header.Began, time.UnixMilli(math.MaxInt64), progress)
	if err != nil {
		return nil, 0, err
	}
	followed, err := c.followed(store, copies, b.Header.Began)
	if err != nil {
		return nil, 0, err
	}
	held, err := c.heldBack(ctx, store)
	if err != nil {
		return nil, 0, err
	}
	live, err := clustermap.Load(ctx, c.Map)
	if err != nil {
		return nil, 0, err
	} else if live.Founded() && !live.Unsettled { // the backup's copy of the settings would be put back into a map of a later era
		held = append(held, deleteCommand(etcdport.LedgerNamespace(0), catalog.MapSettingsRow(nil).Key))
	}
	latest, err := c.latestToken(ctx)
	if err != nil {
		return nil, 0, err
	}
	return store, copies.Unreadable, store.Leap(store.Applied(), int64(latest.Reached()), append(followed, held...)...)
}

// replayed gives a store that has all of an archive's log.
func replayed(ctx context.Context, a *archive.Archive, dir string) (*kv.Store, error) {
	quiet := slog.New(slog.DiscardHandler)
	survey, err := a.Survey(ctx)
	if err != nil {
		return nil, err
	} else if err := survey.Load(ctx, vfs.Default, dir, quiet); err != nil {
		return nil, err
	}
	store, err := kv.Open(vfs.Default, dir, quiet, kv.Options{CacheBytes: 512 << 20})
	if err != nil {
		return nil, err
	}
	gap, err := survey.Salvage(ctx, store.Applied().Position, func(entries []consensus.Entry) error { return applyAll(store, entries) })
	if err := errors.Join(gap, err); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// followed gives the commands of catalog.Followed.
func (c Cluster) followed(store *kv.Store, copies *Copies, at time.Time) (commands []kv.Command, unread error) {
	for g := range stripe.Group(len(c.File.Groups) - 1) {
		namespace := etcdport.LedgerNamespace(g)
		rows := func(prefix string) iter.Seq[*mvccpb.KeyValue] { return rowsUnder(store, namespace, prefix, &unread) }
		puts, deletes, err := catalog.Followed(g, rows, maps.Keys(copies.byName), copies.Follow, at)
		if err != nil {
			return nil, err
		}
		for _, key := range deletes {
			commands = append(commands, deleteCommand(namespace, key))
		}
		for _, row := range puts {
			commands = append(commands, putCommand(namespace, row))
		}
	}
	return commands, unread
}

// putCommand weighs the row, so that it goes on counting towards its bucket's usage.
func putCommand(namespace string, row *mvccpb.KeyValue) kv.Command {
	put := &pb.PutRequest{Key: append([]byte(namespace), row.Key...), Value: row.Value}
	if weight := catalog.Weight(row.Key, row.Value); weight.Account > 0 {
		weight.Account += len(namespace)
		ledgerapi.Weigh(put, weight)
	}
	return kv.Command{Txn: &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}}
}

func deleteCommand(namespace string, key []byte) kv.Command {
	op := &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: append([]byte(namespace), key...)}}
	return kv.Command{Txn: &pb.TxnRequest{Success: []*pb.RequestOp{{Request: op}}}}
}
