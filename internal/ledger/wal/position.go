package wal

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// End is the log's last entry, which need not be stable.
func (l *Log) End() consensus.Position { return l.state.Load().End.Position }

// Root is as in consensus.Prefix.
func (l *Log) Root() consensus.Epoch { return l.state.Load().Stable.Root }

// Position takes an index from Trimmed to End.
func (l *Log) Position(index uint64) (consensus.Position, error) {
	if err := l.db.Use(); err != nil {
		return consensus.Position{}, err
	}
	defer l.db.Done()
	r := reader{l.db, *l.state.Load()}
	return r.Position(index)
}

// Generation is the latest epoch in which the log is known to have had an entry that was safe in the archive.
func (l *Log) Generation() consensus.Epoch {
	s := l.state.Load()
	return max(s.Generation, s.Stable.Root)
}

// NoteGeneration takes such an epoch. It writes only if that is a later generation.
func (l *Log) NoteGeneration(e consensus.Epoch) error {
	if !e.IsGeneration() || e <= l.Generation() {
		return nil
	}
	return l.write(true, func(r *reader, _ *pebble.Batch) error {
		r.Generation = e
		return nil
	})
}
