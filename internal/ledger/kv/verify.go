package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Checkpoint makes a copy of the store in a new folder on the same file system, verifies it, and says how far it has come.
// The two share their tables, by hard links.
func (s *Store) Checkpoint(ctx context.Context, dir string) (consensus.Position, error) {
	if err := s.db.Checkpoint(ctx, dir); err != nil {
		return consensus.Position{}, err
	}
	copied, err := Open(s.fs, dir, s.log, Options{CacheBytes: 16 << 20, readOnly: true})
	if err != nil {
		return consensus.Position{}, err
	}
	spare := max(1, runtime.GOMAXPROCS(0)/4) // the other processors are for the ledger's clients
	return copied.Applied().Position, errors.Join(copied.verify(ctx, spare), copied.close())
}

// Verify reads every row, and checks that they add up to the digest and to the totals. It takes all the processors, so it is
// for a store that serves nobody yet.
func (s *Store) Verify(ctx context.Context) error { return s.verify(ctx, runtime.GOMAXPROCS(0)) }

func (s *Store) verify(ctx context.Context, processors int) error {
	v, err := s.acquire()
	if err != nil {
		return err
	}
	defer s.release(v)
	// This is linear, so an account's rows give the same sum as its total, and no account has to be remembered.
	fingerprint := func(account []byte, keys, amount uint64) uint64 {
		h := xxh3.Hash128(account)
		return (h.Hi|1)*keys + (h.Lo|1)*amount
	}
	var rows, unaccounted uint64
	var mu sync.Mutex
	rowsErr := s.inPieces(ctx, processors, func(ctx context.Context, piece span) error {
		var hashes, weights uint64
		err := v.skim(piece, func(r *row) bool {
			hashes += r.hash()
			if r.weight.Account != 0 {
				weights += fingerprint(r.Key[:r.weight.Account], 1, r.weight.Amount)
			}
			return ctx.Err() == nil
		})
		mu.Lock()
		defer mu.Unlock()
		rows, unaccounted = rows+hashes, unaccounted+weights
		return err
	})
	totalsErr := v.walk(totalSpace, everything, func(account, stored []byte) (bool, error) {
		t, err := decodeTotal(string(account), stored)
		unaccounted -= fingerprint(account, t.Keys, t.Amount)
		return ctx.Err() == nil, err
	})
	if err := cmp.Or(rowsErr, totalsErr, ctx.Err()); err != nil {
		return err
	}
	if rows != v.Rows || unaccounted != 0 {
		return fmt.Errorf("%w: its rows do not add up to its digest and totals", ErrDamaged)
	}
	return nil
}
