package node

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/node/witness"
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
			_, refusal := l.storeFragment(t.Context(), l.writeRequest(l.fragments[0]))
			if state, err := l.poll(t.Context(), new(protocol.NodePoll)); err != nil || state.Disk.ReadOnly != broken {
				t.Errorf("after a write that gave %v: %+v, %v", refusal, state, err)
			}
		}
	})
}

// The witness lies on the store's disk, and the first write to a newer volume goes to it first. If the disk has become
// read-only, that write and every later one fail there. The healer must still be told, or it keeps the node in new volumes.
func TestADiskThatRefusesTheWitnessIsReportedAsBroken(t *testing.T) {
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
		if _, err := l.storeFragment(t.Context(), q); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)

		readOnly.Store(true)
		var refusal error
		for range 60 {
			q.Slot.Volume++
			if _, refusal = l.storeFragment(t.Context(), q); refusal == nil {
				t.Fatal("a read-only disk took a write")
			}
			time.Sleep(time.Second)
		}
		if state, err := l.poll(t.Context(), new(protocol.NodePoll)); err != nil || !state.Disk.ReadOnly || l.health() == nil {
			t.Errorf("after a minute in which every write gave %q, the cause is %q and the health is %v: %v", refusal, state.Cause, l.health(), err)
		}
	})
}

// Something else fills the real disk for a moment. Gateways send no write to a node that says it is full, so it must
// stop saying so by itself once there is room again, however much it holds.
func TestANodeIsNotFullForEverAfterItsDiskWasOnce(t *testing.T) {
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
				if outcome, err := l.storeFragment(t.Context(), l.writeRequest(l.fragments[0])); err != nil || outcome.Outcome != protocol.Full {
					t.Fatalf("a write to a full disk gave %v and %v", outcome, err)
				}
				noRoom.Store(false)

				var state *protocol.NodeState
				for range 600 {
					time.Sleep(time.Second)
					state, _ = l.poll(t.Context(), new(protocol.NodePoll))
				}
				if state.Disk.Full {
					t.Errorf("after ten minutes the node is still full, with %d bytes used and room for %d", state.Used, state.Room)
				}
			})
		})
	}
}

// The store's own files may take writes meanwhile, so its probe must not end the report. Only the witness's does.
func TestARefusedWitnessIsReportedUntilItCanBeWritten(t *testing.T) {
	for errno, full := range map[error]bool{syscall.EACCES: false, syscall.ENOSPC: true} {
		synctest.Test(t, func(t *testing.T) {
			var refusing atomic.Bool
			l := onDisk(t, func(op errorfs.Op) error {
				if refusing.Load() && strings.Contains(op.Path, "witness") {
					return errno
				}
				return nil
			})
			l.witness = witness.Open(l.store.Files(), "/disk")
			go l.probe(t.Context())
			refusing.Store(true)
			_, _ = l.storeFragment(t.Context(), l.writeRequest(l.fragments[0]))
			for _, amiss := range []bool{true, false} {
				refusing.Store(amiss)
				time.Sleep(10 * time.Second)
				if state, _ := l.poll(t.Context(), new(protocol.NodePoll)); state.Disk.ReadOnly != (amiss && !full) || state.Disk.Full != (amiss && full) {
					t.Errorf("%v is still given: %t, and the node says %+v", errno, amiss, state)
				}
			}
		})
	}
}

// inodeless is a file system that can come to have room for bytes, and none for files.
type inodeless struct {
	vfs.FS
	out atomic.Bool
}

type inodelessDir struct {
	vfs.File
	disk *inodeless
}

func (d *inodeless) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if d.out.Load() {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, c)
}

func (d *inodeless) OpenDir(path string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(path)
	return inodelessDir{dir, d}, err
}

func (d inodelessDir) OutOfInodes() bool { return d.disk.out.Load() }

func TestANodeWithNoInodesLeftSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, l := &inodeless{FS: vfs.NewMem()}, newLacking(t)
		s, err := store.Open("/disk", store.Options{Cluster: "test", Node: "node", Capacity: 64 << 20, FS: disk})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		l.store = s
		for _, out := range []bool{true, false} {
			disk.out.Store(out)
			time.Sleep(time.Minute)
			err := s.Install(t.Context(), store.Fragment{Slot: volume.Slot{Volume: 1}, Stripe: stripe.ID{1}, PartSize: 1, Manifest: []byte{1}, Data: []byte{1}})
			s.Probe(false)
			state, _ := l.poll(t.Context(), new(protocol.NodePoll))
			if (err != nil) != out || state.Disk.Full != out || strings.Contains(state.Cause, "no inodes") != out {
				t.Errorf("out of inodes: %t. The write gives %v, and the node %+v, %q", out, err, state.Disk, state.Cause)
			}
		}
	})
}

func TestSlowReadsFromThePageCacheHideNoHungDisk(t *testing.T) {
	for _, hungCalls := range []int{1, 0} {
		synctest.Test(t, func(t *testing.T) {
			var hangs atomic.Bool
			l := onDisk(t, func(op errorfs.Op) error {
				if hangs.Load() && op.Kind == errorfs.OpFileReadAt {
					<-t.Context().Done()
				}
				return nil
			})
			go l.probe(t.Context())
			time.Sleep(time.Minute + probeEvery/4)
			hangs.Store(true)
			for range hungCalls {
				go l.disk.Do(t.Context(), queue.Client, 1, func() error { <-t.Context().Done(); return nil })
			}
			for range 60 {
				time.Sleep(time.Second / 2)
				_ = l.disk.Do(t.Context(), queue.Client, 1<<20, func() error { time.Sleep(2 * time.Millisecond); return nil })
			}
			if stalled := l.disk.State().Stalled; stalled < 24*time.Second {
				t.Errorf("after 30 s, with %d calls of clients hung, the disk has stalled for %v", hungCalls, stalled)
			}
		})
	}
}
