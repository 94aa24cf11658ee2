package ledger

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

const (
	// While condemnedFile is there, the log and the store beside it are not to be used.
	condemnedFile = "condemned"
	// While differsFile is there, they are sound, and so are to be moved to asideFolder. That keeps the last such pair.
	differsFile   = "differs"
	asideFolder   = "set-aside"
	loadingFolder = "loading"
)

func (c Config) path(name string) string { return c.FS.PathJoin(c.Dir, name) }

func isThere(c Config, name string) (bool, error) {
	_, err := c.FS.Stat(c.path(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func touch(c Config, name string) error {
	if err := c.FS.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	f, err := c.FS.Create(c.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), lsm.SyncDir(c.FS, c.Dir))
}

// condemn has the next start replace the log and the store.
func condemn(c Config, differs bool) error {
	if differs {
		if err := touch(c, differsFile); err != nil {
			return err
		}
	}
	return touch(c, condemnedFile)
}

// replace builds a store and a log from the archive, beside the ledger's own. Those may be the last copy of something, so
// they stay until that has succeeded. If they only differ from the archive, they are kept even then.
func replace(ctx context.Context, c Config, survey *archive.Survey, differs bool) error {
	if survey.Doubt != nil {
		return survey.Doubt
	} else if !survey.Begun() && !survey.NewCluster {
		return ErrNoLog
	}
	beside := c
	beside.Dir = c.path(loadingFolder)
	err := inTurn(
		func() error { return removeScratch(c, "") },
		func() error { return survey.Load(ctx, c.FS, beside.path(StoreFolder), c.Log) },
		func() error { return catchUpLoaded(ctx, beside, survey) },
	)
	if errors.Is(err, syscall.ENOSPC) && (othersServe(ctx, c) || survey.Rehearse(ctx) == nil) {
		return makeRoom(c, differs, err)
	} else if err != nil {
		return errors.Join(err, c.FS.RemoveAll(beside.Dir))
	}
	return install(c, beside, differs)
}

// removeScratch removes the folders that only work under way needs, but for one.
func removeScratch(c Config, except string) (err error) {
	for _, name := range []string{checkpointFolder, snapshotsFolder, loadingFolder, cloneFolder} {
		if name != except {
			err = errors.Join(err, c.FS.RemoveAll(c.path(name)))
		}
	}
	return err
}

// makeRoom discards a log and a store that are no last copy, since the next try needs their room. It gives this try's error.
func makeRoom(c Config, differs bool, full error) error {
	err := errors.Join(full, removeScratch(c, ""), discard(c, differs))
	if kept, _ := isThere(c, asideFolder); kept {
		err = fmt.Errorf("%w; move %s to another disk, or delete it", err, c.path(asideFolder))
	}
	return err
}

// install puts the log and the store of another folder in the place of the ledger's own.
func install(c, beside Config, differs bool) error {
	return inTurn(
		func() error { return discard(c, differs) },
		func() error { return c.FS.Rename(beside.path(logFolder), c.path(logFolder)) },
		func() error { return c.FS.Rename(beside.path(StoreFolder), c.path(StoreFolder)) },
		func() error { return lsm.SyncDir(c.FS, beside.Dir) }, // or a power cut could leave them in both places
		func() error { return c.FS.RemoveAll(beside.Dir) },
		func() error { return lsm.SyncDir(c.FS, c.Dir) },
		func() error { return c.FS.Remove(c.path(condemnedFile)) },
		func() error { return lsm.SyncDir(c.FS, c.Dir) },
	)
}

// discard takes the log and the store out of the way.
func discard(c Config, differs bool) error {
	return inTurn(
		func() error { return condemn(c, differs) },
		func() error { return setAside(c) },
		func() error { return c.FS.RemoveAll(c.path(logFolder)) },
		func() error { return c.FS.RemoveAll(c.path(StoreFolder)) },
	)
}

// setAside does what differsFile asks for, if that is there. It may be broken off and run again.
func setAside(c Config) error {
	if differs, err := isThere(c, differsFile); !differs {
		return err
	}
	aside := c
	aside.Dir = c.path(asideFolder)
	c.Log.Warn("keeping this ledger's catalog, which differs from the archive's; delete it once you miss nothing", "folder", aside.Dir)
	move := func(name string) error {
		if there, err := isThere(c, name); !there {
			return err
		}
		return inTurn(
			func() error { return c.FS.RemoveAll(aside.path(name)) },
			func() error { return c.FS.Rename(c.path(name), aside.path(name)) },
			func() error { return errors.Join(lsm.SyncDir(c.FS, aside.Dir), lsm.SyncDir(c.FS, c.Dir)) },
		)
	}
	return inTurn(
		func() error { return errors.Join(c.FS.MkdirAll(aside.Dir, 0o700), lsm.SyncDir(c.FS, c.Dir)) },
		func() error { return move(logFolder) },
		func() error { return move(StoreFolder) },
		func() error { return c.FS.Remove(c.path(differsFile)) },
		func() error { return lsm.SyncDir(c.FS, c.Dir) },
	)
}

func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
