package topology

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"sync/atomic"
	"time"
)

const pollEvery = time.Second

// File is a cluster file that operators may edit while the cluster runs.
type File struct {
	current atomic.Pointer[Cluster]
	seen    map[string]*Process // removed ones too, since the map may still name them
}

// Fixed returns a File that always holds c.
func Fixed(c *Cluster) *File {
	f := &File{seen: map[string]*Process{}}
	f.current.Store(c)
	return f
}

// Watch loads a cluster file, and loads it again whenever it changes, until ctx ends.
// A change that is wrong, or that stored data could not follow, is logged and ignored.
func Watch(ctx context.Context, path string, network Network, log *slog.Logger) (*File, error) {
	seen, _ := os.Stat(path) // before reading, so that a change in between is noticed
	c, err := Load(path)
	if err != nil {
		return nil, err
	}
	c.Network = network
	f := Fixed(c)
	go func() {
		tick := time.NewTicker(pollEvery)
		defer tick.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-tick.C:
			}
			now, err := os.Stat(path)
			if err != nil || os.SameFile(seen, now) && seen.ModTime().Equal(now.ModTime()) && seen.Size() == now.Size() {
				continue
			}
			seen = now
			if err := f.reload(path); err != nil {
				log.Error("ignoring a change to the cluster file", "err", err)
			} else {
				log.Info("reloaded the cluster file")
			}
		}
	}()
	return f, nil
}

// Cluster returns the last good content of the file. The pointer changes only when the content does.
func (f *File) Cluster() *Cluster { return f.current.Load() }

func (f *File) reload(path string) error {
	next, err := Load(path)
	if err != nil {
		return err
	}
	if err := f.checkChange(next); err != nil {
		return err
	}
	next.Network = f.Cluster().Network
	f.current.Store(next)
	return nil
}

// checkChange refuses changes that would make stored records mean something else.
func (f *File) checkChange(next *Cluster) error {
	if err := f.Cluster().Stamp().Check(next); err != nil {
		return err
	}
	maps.Copy(f.seen, f.Cluster().byName)
	for name, was := range f.seen {
		if is := next.Process(name); is != nil && (is.Role != was.Role || is.Site != was.Site) {
			return fmt.Errorf("%s cannot change its role or site; remove it, and add a process with a new name", name)
		}
	}
	return nil
}
