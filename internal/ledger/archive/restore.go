package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

const mostLists = 5

// Restore builds a store from the newest checkpoint that can be read and the log after it, and says how far that has come.
// It works in the folder above dir, and gives the store its name only when it is whole and durable.
func (a *Archive) Restore(ctx context.Context, fs vfs.FS, dir string, log *slog.Logger, options kv.Options) (end consensus.Position, _ error) {
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return end, errors.Join(fmt.Errorf("a restore does not replace %s: move it away first", dir), err)
	}
	if _, err := fs.Stat(fs.PathDir(dir)); err != nil {
		return end, err
	}
	files, err := a.list(ctx)
	if err != nil {
		return end, err
	} else if len(files[segmentKind])+len(files[checkpointKind]) == 0 {
		return end, errors.New("the archive is empty")
	}
	r := restore{a, files, fs, dir + ".restoring", log, options}
	store, err := r.begin(ctx)
	if err != nil {
		return end, err
	}
	if err := errors.Join(r.replayAll(ctx, store), store.Close()); err != nil {
		return end, err
	}
	if err := fs.Rename(r.dir, dir); err != nil {
		return end, err
	}
	return store.Applied().Position, lsm.SyncDir(fs, fs.PathDir(dir))
}

type restore struct {
	*Archive
	files   map[string][]name
	fs      vfs.FS
	dir     string
	log     *slog.Logger
	options kv.Options
}

// begin gives an empty store if no checkpoint can be read. The log may still reach back that far.
func (r restore) begin(ctx context.Context) (*kv.Store, error) {
	for _, n := range slices.Backward(r.files[checkpointKind]) {
		var c checkpoint
		var store *kv.Store
		err := r.get(ctx, n, &c)
		if err == nil {
			store, err = r.load(ctx, c)
		}
		if err == nil || ctx.Err() != nil {
			return store, err
		}
		r.log.Warn("a checkpoint of the catalog cannot be used", "checkpoint", n, "error", err)
	}
	return r.load(ctx, checkpoint{})
}

func (r restore) load(ctx context.Context, c checkpoint) (*kv.Store, error) {
	if err := errors.Join(r.fs.RemoveAll(r.dir), r.fs.MkdirAll(r.dir, 0o700)); err != nil {
		return nil, err
	}
	if err := errors.Join(each(ctx, c.Files, r.fetch), lsm.SyncDir(r.fs, r.dir)); err != nil {
		return nil, err
	}
	store, err := kv.Open(r.fs, r.dir, r.log, r.options)
	if err != nil {
		return nil, err
	}
	if err := store.Verify(ctx); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (r restore) fetch(ctx context.Context, _ int, f file) (err error) {
	out, err := r.fs.Create(r.fs.PathJoin(r.dir, f.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	for _, p := range f.Pieces {
		var content []byte
		if err := r.get(ctx, p.name(), &content); err != nil {
			return err
		}
		if _, err := out.Write(content); err != nil {
			return err
		}
	}
	return out.Sync()
}

// replayAll lists again at the end, since a list that runs beside a Merge may miss both the long segment and the short ones.
func (r restore) replayAll(ctx context.Context, store *kv.Store) (err error) {
	for range mostLists {
		if err := r.replay(ctx, store); err != nil {
			return err
		}
		r.files, err = r.list(ctx)
		if err != nil || r.lastIndex() <= store.Applied().Index {
			return err
		}
	}
	return errors.New("the archive keeps growing: stop the ledgers before a restore")
}

func (r restore) lastIndex() (last uint64) {
	for _, n := range slices.Concat(r.files[segmentKind], r.files[checkpointKind]) {
		last = max(last, n.last)
	}
	return last
}

func (r restore) replay(ctx context.Context, store *kv.Store) error {
	w, err := r.walk(r.files, store.Applied().Position)
	for last := r.lastIndex(); err == nil && w.at.Index < last; {
		var s segment
		if s, err = w.next(ctx); err == nil {
			err = s.applyTo(store)
		}
	}
	return err
}

func (s segment) applyTo(store *kv.Store) error {
	for entries := s.Entries; len(entries) > 0; {
		outcomes, err := store.Apply(entries)
		if err != nil {
			return err
		}
		entries = entries[len(outcomes):]
	}
	if store.Digest() != s.Digest {
		return fmt.Errorf("after %v the store differs from that of the ledger which archived it", s.end())
	}
	return nil
}
