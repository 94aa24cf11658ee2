package ledger

import (
	"context"
	"encoding/binary"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

func shortHash(p consensus.Position) uint64 { return binary.BigEndian.Uint64(p.Hash[:]) }

// Reached names the last entry that this ledger has applied.
func (l *Ledger) Reached() (index, hash uint64) {
	p := l.store.Applied().Position
	return p.Index, shortHash(p)
}

// Continues says whether the log has an entry that Reached has named, at any ledger. It is false too if that has been trimmed.
func (l *Ledger) Continues(ctx context.Context, index, hash uint64) (bool, error) {
	if index > l.store.Applied().Index {
		if _, err := l.Latest(ctx); err != nil {
			return false, err
		}
	}
	if index > l.store.Applied().Index || index < l.log.Trimmed() {
		return false, nil
	}
	own, err := l.log.Position(index)
	return shortHash(own) == hash, err
}
