package archive

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

const (
	pieceBytes      = 16 << 20
	keptCheckpoints = 2
)

type checkpoint struct {
	Files []file `cbor:"1,keyasint"`
}

type file struct {
	Name   string  `cbor:"1,keyasint"`
	Pieces []piece `cbor:"2,keyasint"`
}

// piece goes by its content. Pebble's file names would not do, since a store that has gone back gives them out again.
type piece struct {
	Since uint64         `cbor:"1,keyasint"` // the index of the checkpoint that stored it
	MAC   consensus.Hash `cbor:"2,keyasint"`
}

func (p piece) name() name { return name{pieceKind, p.Since, p.Since, p.MAC} }

func (c checkpoint) pieces() (all []piece) {
	for _, f := range c.Files {
		all = append(all, f.Pieces...)
	}
	return all
}

// Checkpoint stores a copy of a store, and says how far that has come. It reads all of the store, but sends only the pieces that
// the last checkpoint lacks. scratch is a folder for it alone, which it removes, on the store's file system.
func (a *Archive) Checkpoint(ctx context.Context, store *kv.Store, fs vfs.FS, scratch string) (at consensus.Position, err error) {
	stored, err := a.reusable(ctx)
	if err := errors.Join(err, fs.RemoveAll(scratch)); err != nil {
		return at, err
	}
	defer func() { err = errors.Join(err, fs.RemoveAll(scratch)) }()
	if at, err = store.Checkpoint(ctx, scratch); err != nil {
		return at, err
	}
	names, err := fs.List(scratch)
	if err != nil {
		return at, err
	}
	c := checkpoint{make([]file, len(names))}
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
	if err != nil {
		return at, err
	}
	return at, a.put(ctx, name{checkpointKind, at.Index, at.Index, at.Hash}, c)
}

// reusable gives the pieces of the last checkpoint that the storage still has. Any other may be about to be pruned.
func (a *Archive) reusable(ctx context.Context) (map[consensus.Hash]piece, error) {
	files, err := a.list(ctx)
	all := files[checkpointKind]
	var last checkpoint
	if len(all) == 0 || a.get(ctx, all[len(all)-1], &last) != nil {
		return nil, err // one that cannot be read is all the more reason for another
	}
	listed, pieces := make(map[name]bool), make(map[consensus.Hash]piece)
	for _, n := range files[pieceKind] {
		listed[n] = true
	}
	for _, p := range last.pieces() {
		if listed[p.name()] {
			pieces[p.MAC] = p
		}
	}
	return pieces, nil
}

func (a *Archive) putPieces(ctx context.Context, in io.Reader, index uint64, stored map[consensus.Hash]piece) (pieces []piece, _ error) {
	for {
		content, err := io.ReadAll(io.LimitReader(in, pieceBytes))
		if len(content) == 0 || err != nil {
			return pieces, err
		}
		mac := hmac.New(sha256.New, a.macKey)
		mac.Write(content)
		p := piece{index, consensus.Hash(mac.Sum(nil))}
		if earlier, found := stored[p.MAC]; found {
			p = earlier
		} else if err := a.put(ctx, p.name(), content); err != nil {
			return nil, err
		}
		pieces = append(pieces, p)
	}
}

// Prune deletes all but the last two checkpoints, their pieces, and the segments since the older.
func (a *Archive) Prune(ctx context.Context) error {
	files, err := a.list(ctx)
	surplus := len(files[checkpointKind]) - keptCheckpoints
	if err != nil || surplus < 0 {
		return err
	}
	older, kept := files[checkpointKind][:surplus], files[checkpointKind][surplus:]
	unused := make(map[name]bool)
	for _, n := range files[pieceKind] {
		unused[n] = n.last < kept[0].last // a later one may belong to a checkpoint that is under way
	}
	for _, n := range kept {
		var c checkpoint
		if err := a.get(ctx, n, &c); err != nil {
			return err
		}
		for _, p := range c.pieces() {
			if _, listed := unused[p.name()]; !listed {
				return fmt.Errorf("%v lacks %v, so nothing is pruned until two later checkpoints are whole", n, p.name())
			}
			unused[p.name()] = false
		}
	}
	if err := a.delete(ctx, older); err != nil {
		return err
	}
	segments := slices.DeleteFunc(files[segmentKind], func(n name) bool { return n.last > kept[0].last })
	pieces := slices.DeleteFunc(files[pieceKind], func(n name) bool { return !unused[n] })
	return a.delete(ctx, slices.Concat(segments, pieces))
}
