package node

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// onDisk is an empty node that shows each call to its disk to fault first.
func onDisk(t *testing.T, fault errorfs.InjectorFunc) *lacking {
	s, err := store.Open("/disk", store.Options{
		Cluster: "test", Node: "node", Capacity: 64 << 20, FS: errorfs.Wrap(vfs.NewMem(), fault), Patience: indexPatience,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	l := newLacking(t)
	l.store = s
	return l
}

// A restore of the map would take the node for empty.
func TestThereIsNoCensusWithoutAnIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := time.Now().Add(time.Minute)
		l := onDisk(t, func(op errorfs.Op) error {
			if strings.Contains(op.Path, "index") {
				time.Sleep(time.Until(slow))
			}
			return nil
		})
		if holdings, err := l.census(t.Context(), nil); err == nil {
			t.Errorf("it holds %+v", holdings)
		}
		time.Sleep(2 * time.Minute)
		if _, err := l.census(t.Context(), nil); err != nil {
			t.Error(err)
		}
	})
}

func TestADiskThatTakesNoWritesIsReportedAsBroken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readOnly atomic.Bool
		l := onDisk(t, func(op errorfs.Op) error {
			if readOnly.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.EROFS
			}
			return nil
		})
		for _, broken := range []bool{false, true} {
			readOnly.Store(broken)
			l.lose(0)
			_, refusal := l.write(t.Context(), l.writeRequest(l.fragments[0]))
			if state, err := l.poll(t.Context(), new(protocol.NodePoll)); err != nil || (state.Broken != "") != broken {
				t.Errorf("after a write that gave %v: %+v, %v", refusal, state, err)
			}
		}
	})
}
