package node

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/node/witness"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The witness lies on the store's disk, and the first write to a newer volume goes to it first. If the disk has become
// read-only, that write and every later one fail there. The healer must still be told, or it keeps the node in new volumes.
func TestADiskThatRefusesTheWitnessIsReportedAsBroken(t *testing.T) {
	bug.Known(t, "read_only_unnoticed")
	synctest.Test(t, func(t *testing.T) {
		var readOnly atomic.Bool
		fault := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if readOnly.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				return syscall.EROFS
			}
			return nil
		})
		l := onDisk(t, fault)
		l.witness = witness.Open(errorfs.Wrap(vfs.NewMem(), fault), "")
		go l.probe(t.Context())
		q := l.writeRequest(l.fragments[0])
		if _, err := l.write(t.Context(), q); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)

		readOnly.Store(true)
		var refusal error
		for range 60 {
			q.Slot.Volume++
			if _, refusal = l.write(t.Context(), q); refusal == nil {
				t.Fatal("a read-only disk took a write")
			}
			time.Sleep(time.Second)
		}
		if state, err := l.poll(t.Context(), new(protocol.NodePoll)); err != nil || state.Broken == "" || l.health() == nil {
			t.Errorf("after a minute in which every write gave %q, Broken is %q and the health is %v: %v", refusal, state.Broken, l.health(), err)
		}
	})
}
