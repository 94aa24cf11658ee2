package migrate

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestARunRemovesWhatDeadRunsLeftButNotAnothersStore(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "migrating")
	dead := filepath.Join(parent, "store")
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	made := os.MkdirAll(dead, 0o700)
	first, endFirst, errFirst := scratchIn(parent)
	_, endSecond, errSecond := scratchIn(parent)
	if err := errors.Join(made, errFirst, errSecond); err != nil {
		t.Fatal(err)
	}
	if err := endSecond(); err != nil || !exists(first) || exists(dead) {
		t.Errorf("the first run has its folder is %t, and the dead one %t: %v", exists(first), exists(dead), err)
	}
	if err := endFirst(); err != nil || exists(parent) {
		t.Errorf("something is left: %v", err)
	}
}
