package migrate

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scratchIn makes a folder for one run, since two may overlap. It first removes what dead runs have left, which may be terabytes.
func scratchIn(parent string) (dir string, remove func() error, err error) {
	const lockFile = "running"
	others, _ := os.ReadDir(parent) // which need not exist
	for _, other := range others {
		left := filepath.Join(parent, other.Name())
		if lock, err := vfs.Default.Lock(filepath.Join(left, lockFile)); err == nil {
			if err := errors.Join(os.RemoveAll(left), lock.Close()); err != nil {
				return "", nil, err
			}
		}
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", nil, err
	} else if dir, err = os.MkdirTemp(parent, "run"); err != nil {
		return "", nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, lockFile))
	return dir, func() error {
		defer os.Remove(parent) // which fails while another run has a folder there
		return errors.Join(os.RemoveAll(dir), lock.Close())
	}, err
}
