package store

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// refusing is the real disk, on which every change fails while on is set. As on a read-only mount, a sync works, and so
// does making a folder that exists.
func refusing(cause syscall.Errno, on *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileClose, errorfs.OpFileSync, errorfs.OpFileSyncData:
			return nil
		case errorfs.OpMkdirAll:
			if _, err := os.Stat(op.Path); err == nil {
				return nil
			}
		}
		if on.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return &fs.PathError{Op: "change", Path: op.Path, Err: cause}
		}
		return nil
	}))
}

func TestAStoreOpensOnAReadOnlyDisk(t *testing.T) {
	for _, state := range []string{"closed", "crashed", "without its index"} {
		t.Run(state, func(t *testing.T) {
			var readOnly atomic.Bool
			dir, o := t.TempDir(), options(refusing(syscall.EROFS, &readOnly), 1<<30)
			s, stored := open(t, dir, o), []Fragment{fragment(1, 0, 0, 100_000), fragment(1, 1, 0, 10), fragment(2, 0, 0, 5000)}
			for _, f := range stored {
				must(t, s.Write(anyEpoch, f))
			}
			readOnly.Store(state == "crashed") // so that the index is not saved
			must(t, s.Close())
			if state == "without its index" {
				must(t, os.RemoveAll(dir+"/"+indexFolder))
			}

			readOnly.Store(true)
			if state == "without its index" {
				if _, err := Open(dir, o); !strings.Contains(fmt.Sprint(err), "copy the folder") {
					t.Errorf("it gets %v", err)
				}
				return
			}
			s = open(t, dir, o)
			wantStored(t, s, stored...)
			s.Probe(true)
			if s.Write(anyEpoch, fragment(1, 2, 0, 10)) == nil || s.Usage().Failed == nil || s.Unreadable() != nil {
				t.Errorf("it must be readable and take no writes, but has %+v and %v", s.Usage(), s.Unreadable())
			}
			for _, second := range []Options{o, options(vfs.Default, 1<<30)} {
				if _, err := Open(dir, second); !strings.Contains(fmt.Sprint(err), "another node") {
					t.Errorf("a second node gets %v", err)
				}
			}
		})
	}
}

func TestAFolderThatCannotBeOpenedBlamesNoOtherNode(t *testing.T) {
	var on atomic.Bool
	on.Store(true)
	for cause, want := range map[syscall.Errno]string{syscall.EROFS: "read-only", syscall.EACCES: "permission", syscall.EIO: "input/output"} {
		_, err := Open(t.TempDir(), options(refusing(cause, &on), 1<<30))
		if text := fmt.Sprint(err); !strings.Contains(text, want) || strings.Contains(text, "another node") {
			t.Errorf("%v gives %v", cause, err)
		}
	}
}
