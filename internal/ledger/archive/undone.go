package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Ledgers that were told to do without some holders may have gone on from old disks. If the others return, their segments look like
// those of a write that was broken off, but for one thing: each names an entry that was safe when it was written. If this history
// has another entry there, a change that a client may have been told of is undone. The very last segment leaves no such proof.

// Undone gives a report.ErrUndone once a Tidy has found the proof, which it then deletes like any superseded file.
func (a *Archive) Undone() error {
	if err := a.undone.Load(); err != nil {
		return *err
	}
	return nil
}

// findUndone reads the furthest segment of each earlier generation that begins after a log has left that generation.
func (a *Archive) findUndone(ctx context.Context, log Log, files parts, reached consensus.Position) {
	left := func(g Generation, by uint64) bool {
		own, err := log.Position(min(by, reached.Index))
		return err == nil && own.Epoch > g.Epoch
	}
	strays := listing{segments: those(slices.Concat(files.segments, files.void), func(f file) bool {
		return !f.of.isZero() && f.of.Root == log.Root() && f.of.Epoch < reached.Epoch && f.index() >= log.Trimmed() && left(f.of, f.index())
	})}
	for _, its := range strays.byTag() {
		if s, read, _ := a.newReader(firstRelist).furthest(ctx, its); read && s.Durable >= log.Trimmed() && left(s.Of, s.Durable) {
			a.undone.Store(new(fmt.Errorf("%w: an earlier history had reached entry %d", report.ErrUndone, s.End().Index)))
		}
	}
}
