package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

const longestPause = 30 * time.Second

// Begun says that the archive has a log to go on from: a segment, or a first checkpoint that was stored in full.
func (s *Survey) Begun() bool {
	return s.End().Index > 0 && (len(s.all.segments) > 0 || slices.ContainsFunc(s.files.checkpoints, isWhole))
}

// Checkpointed is the index of the newest checkpoint, or zero.
func (s *Survey) Checkpointed() (index uint64) {
	for _, f := range those(s.files.checkpoints, s.mayLeadOn) {
		index = f.index()
	}
	return index
}

// Backlog gives about how many bytes of the log come after an index, and says whether the list shows no gap in them.
func (s *Survey) Backlog(after uint64) (bytes uint64, whole bool) {
	reached, bytes := s.files.since(after)
	return bytes, reached >= s.Anchor.Index
}

// Load replaces a folder with a durable store: the newest checkpoint that can be read, or an empty one if the log reaches
// back that far. After an error the folder holds no store that may be used.
func (s *Survey) Load(ctx context.Context, fs vfs.FS, dir string, log *slog.Logger) error {
	l := loader{s.archive, fs, dir, log, byName(s.files.pieces)}
	failures, unsure := fmt.Errorf("%w: it does not reach back to the start, and there is no checkpoint that can be read", ErrGap), 0
	for _, f := range slices.Backward(s.files.checkpoints) {
		if !s.mayLeadOn(f) || !f.Sure && unsure == mostUnsure || s.abandoned(ctx, f) {
			continue
		} else if !f.Sure {
			unsure++
		}
		c, err := l.getCheckpoint(ctx, f, l.pieces)
		if err == nil {
			err = l.load(ctx, c)
		}
		if err == nil || ctx.Err() != nil {
			return err
		} else if f.Sure {
			log.Warn("a checkpoint of the catalog cannot be used", "checkpoint", f, "error", err)
			failures = errors.Join(failures, err)
		}
	}
	if s.Anchor.Index > 0 && !slices.ContainsFunc(s.files.segments, func(f file) bool { return f.index() == 0 }) || s.Of.Root != 0 {
		return failures
	}
	return l.load(ctx, checkpoint{})
}

// Rehearse reads all that Load and Replay would, and keeps none of it. It is for a ledger that has no room for them yet.
func (s *Survey) Rehearse(ctx context.Context) (err error) {
	l := loader{Archive: s.archive, pieces: byName(s.files.pieces)}
	var c checkpoint
	for _, f := range slices.Backward(s.files.checkpoints) {
		if !f.Sure || !s.mayLeadOn(f) || s.abandoned(ctx, f) {
			continue
		} else if c, err = l.getCheckpoint(ctx, f, l.pieces); err != nil {
			return err
		}
		break
	}
	// The segments come first, since they are soon merged, while the pieces stay until two more checkpoints are stored.
	if err := s.Replay(ctx, c.At, func([]consensus.Entry) error { return nil }); err != nil {
		return err
	}
	return each(ctx, c.pieces(), func(ctx context.Context, _ int, p piece) error {
		_, err := l.getPiece(ctx, p.Name)
		return err
	})
}

// byName gives the copies of each file, the surest first.
func byName(files []file) map[name][]file {
	copies := make(map[name][]file, len(files))
	for _, f := range files {
		if f.Sure {
			copies[f.name] = slices.Insert(copies[f.name], 0, f)
		} else if len(copies[f.name]) < mostUnsure {
			copies[f.name] = append(copies[f.name], f)
		}
	}
	return copies
}

type loader struct {
	*Archive
	fs     vfs.FS
	dir    string
	log    *slog.Logger
	pieces map[name][]file
}

func (l loader) load(ctx context.Context, c checkpoint) error {
	if err := errors.Join(l.fs.RemoveAll(l.dir), l.fs.MkdirAll(l.dir, 0o700)); err != nil {
		return err
	}
	if err := errors.Join(each(ctx, c.Files, l.fetch), lsm.SyncDir(l.fs, l.dir)); err != nil {
		return err
	}
	store, err := kv.Open(l.fs, l.dir, l.log, kv.Options{CacheBytes: 16 << 20})
	if err != nil {
		return err
	}
	if err = store.Verify(ctx); err == nil && store.Applied().Position != c.At {
		err = fmt.Errorf("%w: it ends with %v, and not with %v", kv.ErrDamaged, store.Applied().Position, c.At)
	}
	return errors.Join(err, store.Close())
}

func (l loader) fetch(ctx context.Context, _ int, f storeFile) (err error) {
	out, err := l.fs.Create(l.fs.PathJoin(l.dir, f.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	for _, p := range f.Pieces {
		content, err := l.getPiece(ctx, p.Name)
		if err != nil {
			return err
		}
		if _, err := out.Write(content); err != nil {
			return err
		}
	}
	return out.Sync()
}

// getPiece is patient, since to fail is to load all the others again.
func (l loader) getPiece(ctx context.Context, n name) (content []byte, _ error) {
	copies := l.pieces[n]
	err := fmt.Errorf("no node lists %v", n)
	for pause := time.Second; ; pause *= 2 {
		for _, f := range copies {
			if err = l.get(ctx, f, &content); err == nil {
				return content, nil
			}
		}
		if len(copies) == 0 || !copies[0].Sure || errors.Is(err, ErrUnreadable) || pause > longestPause || pace.Sleep(ctx, pause) != nil {
			return nil, err
		}
	}
}

// Bytes is about the size of all the archive's files.
func (s *Survey) Bytes() (bytes uint64) {
	for _, f := range slices.Concat(s.files.segments, s.files.pieces) {
		if f.Sure {
			bytes += uint64(f.Bytes)
		}
	}
	return bytes
}
