//go:build !linux

package store

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }

func allocatedSize(info fs.FileInfo) int64 { return info.Size() }

func reservesAhead(fs.FileInfo) bool { return false }

func truncate(vfs.File, int64) error { return errors.ErrUnsupported }

func uncache(vfs.File) {}
