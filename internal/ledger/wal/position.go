package wal

import "github.com/regrow-archive/regrow/internal/ledger/consensus"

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
