// Package atomicfile replaces files so that a reader sees the old content or the new, never a mix.
package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Write replaces the file at path. The new content is never readable beyond mode, even for a moment,
// and reaches the disk before it takes the old content's place. Once Write has returned, no power cut undoes it.
func Write(path string, data []byte, mode fs.FileMode) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return finish(f, err, path, mode)
}

// partial comes before the number in the name of a file that Stream is writing.
const partial = ".regrow-partial-"

// Stream is Write for content that is too large to hold. If write fails, the old content stays.
// It first removes what killed Streams have left in the folder, under any name.
func Stream(path string, mode fs.FileMode, write func(io.Writer) error) error {
	removeAbandoned(filepath.Dir(path))
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+partial+"*")
	if err != nil {
		return err
	}
	_ = lock(f) // where a file system has no locks, nothing counts as abandoned
	return finish(f, write(f), path, mode)
}

// lock lasts until the file is closed, or its process ends.
func lock(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

// removeAbandoned leaves what it cannot remove, which may be another user's.
func removeAbandoned(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if !e.Type().IsRegular() || !strings.HasPrefix(e.Name(), ".") || !strings.Contains(e.Name(), partial) {
			continue
		}
		if f, err := os.OpenFile(filepath.Join(dir, e.Name()), os.O_WRONLY, 0); err == nil {
			if lock(f) == nil {
				os.Remove(f.Name())
			}
			f.Close()
		}
	}
}

// finish puts f at path, unless writing it has failed.
func finish(f *os.File, failure error, path string, mode fs.FileMode) error {
	defer f.Close() // last, since it ends the lock. Sync has reported any failure to write
	err := errors.Join(failure, f.Chmod(mode), f.Sync())
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// MkdirAll is os.MkdirAll for folders that no power cut may undo.
func MkdirAll(path string, mode fs.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return os.MkdirAll(path, mode)
	} else if err := errors.Join(MkdirAll(filepath.Dir(path), mode), os.MkdirAll(path, mode)); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir makes the names in a folder durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
