package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

const pieceBytes = 16 << 20

type checkpoint struct {
	Files []storeFile        `cbor:"1,keyasint"`
	At    consensus.Position `cbor:"2,keyasint"`
	// Despite is the ID of the Erasure, if any, that was known when it was begun. What that took is in here, or was given up.
	Despite uint64          `cbor:"3,keyasint,omitempty"`
	Root    consensus.Epoch `cbor:"4,keyasint,omitempty"`
	// List has the Files in pieces, if they are too many for one file. It is then stored without them: see getCheckpoint.
	List []piece `cbor:"5,keyasint,omitempty"`
}

type storeFile struct {
	Name   string  `cbor:"1,keyasint"`
	Pieces []piece `cbor:"2,keyasint"`
}

// piece is known again by its content. Pebble's file names would not do, since a store that has gone back gives them out again.
type piece struct {
	Name name           `cbor:"1,keyasint"`
	MAC  consensus.Hash `cbor:"2,keyasint"`
}

func (c checkpoint) pieces() (all []piece) {
	for _, f := range c.Files {
		all = append(all, f.Pieces...)
	}
	return append(all, c.List...)
}

// getCheckpoint reads one with all its Files. listed are the archive's pieces.
func (a *Archive) getCheckpoint(ctx context.Context, f file, listed map[name][]file) (c checkpoint, _ error) {
	if err := a.get(ctx, f, &c); err != nil || len(c.List) == 0 {
		return c, err
	}
	var list []byte
	for _, p := range c.List {
		content, err := loader{Archive: a, pieces: listed}.getPiece(ctx, p.Name)
		if err != nil {
			return c, fmt.Errorf("the list of %v: %w", f, err)
		}
		list = append(list, content...)
	}
	err := format.Decode(list, &c.Files)
	return c, err
}

// shorten stores a long list in pieces. Not in generation zero, where a ledger of 0.2 would find no Files, and prune all their pieces.
func (a *Archive) shorten(ctx context.Context, c *checkpoint, stored map[consensus.Hash]piece) (err error) {
	if list := format.Encode(c.Files); len(list) > a.longestList && !GenerationOf(c.At.Epoch, c.Root).isZero() {
		c.List, err = a.putPieces(ctx, bytes.NewReader(list), c.At.Index, stored)
		c.Files = nil
	}
	return err
}

// Checkpoint stores a copy of a store. It reads all of the store, but sends only the pieces that the checkpoint which it replaces lacks.
// scratch is a folder for it alone, which it removes, on the store's file system.
//
// One may run at a time. Its position must be safe, so it is completed only after safe has waited for that.
// It also ends the Doubt about an Erasure.
func (a *Archive) Checkpoint(
	ctx context.Context, store *kv.Store, fs vfs.FS, scratch string, safe func(context.Context, consensus.Position) error,
) error {
	return a.putCheckpoint(ctx, store, fs, scratch, safe, true)
}

// Bequeath is Checkpoint for a store that may lack the end of the log. So it ends no Doubt.
func (a *Archive) Bequeath(
	ctx context.Context, store *kv.Store, fs vfs.FS, scratch string, safe func(context.Context, consensus.Position) error,
) error {
	return a.putCheckpoint(ctx, store, fs, scratch, safe, false)
}

// Checkpointing says that one is under way.
func (a *Archive) Checkpointing() bool { return a.checkpointing.Load() }

func (a *Archive) putCheckpoint(
	ctx context.Context, store *kv.Store, fs vfs.FS, scratch string, safe func(context.Context, consensus.Position) error, complete bool,
) (err error) {
	if a.checkpointing.Swap(true) {
		return errors.New("another checkpoint is under way")
	}
	defer a.checkpointing.Store(false)
	applied := store.Applied()
	listed, err := a.listFor(ctx, GenerationOf(applied.Epoch, applied.Root), applied.Index)
	if err := errors.Join(err, fs.RemoveAll(scratch)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fs.RemoveAll(scratch)) }()
	at, err := store.Checkpoint(ctx, scratch)
	if err != nil {
		return err
	}
	if err := safe(ctx, at); err != nil { // now too, since the pieces may leave no room for the segment that it takes
		return err
	}
	names, err := fs.List(scratch)
	if err != nil {
		return err
	}
	files := a.audit.discount(listed.listing)
	c, stored := checkpoint{Files: make([]storeFile, len(names)), At: at, Root: applied.Root}, a.reusable(ctx, files, at.Index)
	maps.Copy(stored, a.leftover.begin(files))
	defer func() { err = errors.Join(err, a.delete(ctx, a.leftover.end(files, err == nil))) }()
	if files.erased != nil && complete {
		c.Despite = files.erased.ID
	}
	err = each(ctx, names, func(ctx context.Context, i int, name string) error {
		in, err := fs.Open(fs.PathJoin(scratch, name), vfs.SequentialReadsOption)
		if err != nil {
			return err
		}
		defer in.Close()
		c.Files[i].Name = name
		c.Files[i].Pieces, err = a.putPieces(ctx, in, at.Index, stored)
		return err
	})
	if err == nil {
		err = a.shorten(ctx, &c, stored)
	}
	if errors.Is(err, stripe.ErrNoSpace) {
		return errors.Join(err, a.giveRoomBack(ctx))
	} else if err == nil {
		err = safe(ctx, at)
	}
	if err != nil {
		return err
	}
	return a.put(ctx, a.nameIn(GenerationOf(at.Epoch, c.Root), checkpointKind, at, 0), c)
}

// giveRoomBack deletes the pieces of a checkpoint that does not fit, since the log needs their room more.
func (a *Archive) giveRoomBack(ctx context.Context) error {
	files, err := a.list(ctx, stripe.ForTidying)
	if err != nil {
		return err
	}
	return a.delete(ctx, a.leftover.abandon(files))
}

// reusable gives the pieces that are as good as new ones, of the checkpoint whose place one at an index will take. Any older may
// be about to be pruned. The one that stays beside it shares nothing with it, or one lost piece would spoil both.
func (a *Archive) reusable(ctx context.Context, files listing, index uint64) map[consensus.Hash]piece {
	kept, good, pieces := files.keptCheckpoints(), files.goodPieces(), make(map[consensus.Hash]piece)
	staying := those(kept, func(f file) bool { return f.index() != index })
	listed := byName(files.pieces)
	var replaced []piece
	for _, f := range kept {
		c, err := a.getCheckpoint(ctx, f, listed)
		if err != nil {
			return pieces // one that cannot be read is all the more reason for another
		} else if len(staying) == 0 || f != staying[len(staying)-1] {
			replaced = c.pieces()
			continue
		}
		for _, p := range c.pieces() {
			delete(good, p.Name)
		}
	}
	for _, p := range replaced {
		if good[p.Name] != nil {
			pieces[p.MAC] = p
		}
	}
	return pieces
}

func (l listing) goodPieces() map[name][]file {
	return byName(those(l.pieces, func(f file) bool { return f.Whole && !f.Misplaced }))
}

func (a *Archive) putPieces(ctx context.Context, in io.Reader, index uint64, stored map[consensus.Hash]piece) (pieces []piece, _ error) {
	for {
		content, err := io.ReadAll(io.LimitReader(in, pieceBytes))
		if len(content) == 0 || err != nil {
			return pieces, err
		}
		sum := consensus.Hash(a.mac("part", content))
		p, found := stored[sum]
		if !found {
			p = piece{a.newName(pieceKind, mark{index: index}, 0), sum}
		}
		a.leftover.use(p, !found)
		if !found {
			if err := a.put(ctx, p.Name, content); err != nil {
				return nil, err
			}
		}
		pieces = append(pieces, p)
	}
}
