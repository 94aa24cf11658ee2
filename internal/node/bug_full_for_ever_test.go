package node

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Something else fills the real disk for a moment. Gateways send no write to a node that says it is full, so it must
// stop saying so by itself once there is room again, however much it holds.
func TestANodeIsNotFullForEverAfterItsDiskWasOnce(t *testing.T) {
	bug.Known(t, "full_for_ever")
	for _, percent := range []int{40, 60} {
		t.Run(fmt.Sprint(percent, " percent used"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var noRoom atomic.Bool
				l := onDisk(t, func(op errorfs.Op) error {
					if noRoom.Load() && op.Kind == errorfs.OpCreate && !strings.Contains(op.Path, "index") {
						return syscall.ENOSPC
					}
					return nil
				})
				for i := 0; l.store.Usage().Used < l.store.Usage().Capacity/100*int64(percent); i++ {
					f := store.Fragment{Slot: volume.Slot{Volume: 9}, Stripe: stripe.ID{2, byte(i)}, PartSize: 1 << 20, Data: make([]byte, 1<<20)}
					if err := l.store.Write(1, f); err != nil {
						t.Fatal(err)
					}
				}

				noRoom.Store(true)
				if outcome, err := l.write(t.Context(), l.writeRequest(l.fragments[0])); err != nil || *outcome != protocol.Full {
					t.Fatalf("a write to a full disk gave %v and %v", outcome, err)
				}
				noRoom.Store(false)

				var state *protocol.NodeState
				for range 600 {
					time.Sleep(time.Second)
					state, _ = l.poll(t.Context(), new(protocol.NodePoll))
				}
				if state.Full {
					t.Errorf("after ten minutes the node is still full, with %d bytes used and room for %d", state.Used, state.Room)
				}
			})
		})
	}
}
