package node

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/node/witness"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A node that left a seal out would count as one that has no objection to a map that has gone back in time.
func TestNoTestimonyLeavesOutASeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		o := store.Options{Cluster: "test", Node: "node", Capacity: 1 << 30, FS: memory, Patience: indexPatience}
		s, err := store.Open("/disk", o)
		if err != nil {
			t.Fatal(err)
		}
		f := store.Fragment{Slot: volume.Slot{Volume: 1}, Stripe: stripe.ID{1}, PartSize: 1, Data: []byte{1}}
		if err := errors.Join(s.Install(t.Context(), f), s.Seal(1, 7), s.Close(), memory.RemoveAll("/disk/index")); err != nil {
			t.Fatal(err)
		}
		o.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") {
				time.Sleep(time.Minute)
			}
			return nil
		}))
		if s, err = store.Open("/disk", o); err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		n := &node{Config: Config{Log: slog.New(slog.DiscardHandler)}, store: s, witness: witness.Open(memory, "/disk")}
		for _, recovering := range []bool{true, false} {
			said, err := n.testify(t.Context(), new(protocol.WitnessRequest))
			if s.Recovering() != recovering || err == nil && said.Seals[1] != 7 || err != nil && !recovering {
				t.Errorf("while recovering is %v, it says %+v: %v", s.Recovering(), said, err)
			}
			time.Sleep(time.Hour)
		}
	})
}
