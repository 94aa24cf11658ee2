package archive

import (
	"context"
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// lateDeletes keeps them for the test to carry out.
type lateDeletes struct {
	*ledgertest.Storage
	refs []stripe.Ref
}

func (s *lateDeletes) Delete(_ context.Context, refs []stripe.Ref) error {
	s.refs = append(s.refs, refs...)
	return nil
}

// Some ledgers are storing checkpoints that use the pieces of the oldest, when another's lets that be pruned.
func TestPiecesThatArePrunedUnderACheckpointLoseNothing(t *testing.T) {
	for _, slow := range []int{1, 2} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(slow, " slow, late deletes ", late), func(t *testing.T) {
				t.Parallel()
				w, ctx := newWorld(t, 1), t.Context()
				write := func() { // to keys of its own, so that the store's older files stay as they are
					for range 12 {
						w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put(fmt.Sprint("k", len(w.entries)), "v"))})
					}
					w.segment(len(w.entries)-12, len(w.entries)-1)
				}
				for range 2 {
					write()
					must(t, w.checkpoint())
				}
				write()
				itsFiles, deletes := new(ledgertest.Storage), &lateDeletes{Storage: w.Storage}
				another, err := New(itsFiles, secret)
				must(t, err)
				must(t, another.Checkpoint(ctx, w.store, w.fs, "scratch", func(context.Context, consensus.Position) error { return nil }))
				var overtake func(slow int) error
				overtake = func(slow int) error {
					a, err := New(deletes, secret)
					must(t, err)
					if write(); slow > 0 {
						before := len(w.Files())
						return a.Checkpoint(ctx, w.store, w.fs, fmt.Sprint("scratch", slow), func(context.Context, consensus.Position) error {
							if len(w.Files()) == before { // it has not stored its pieces yet
								return nil
							}
							return overtake(slow - 1)
						})
					}
					w.Add(itsFiles.Files())
					if _, err = a.Tidy(ctx, w, w.store.Applied().Index, 0); err != nil || late {
						return err
					}
					return w.Delete(ctx, deletes.refs)
				}
				must(t, overtake(slow))
				_, _ = w.tidy() // which may complain of the pieces
				must(t, w.Delete(ctx, deletes.refs))
				must(t, w.restore())
				if due, _ := w.tidy(); !due {
					t.Error("no checkpoint is due in the place of the spoilt one")
				}
			})
		}
	}
}
