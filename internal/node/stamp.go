package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// The file "stamp" in a node's folder has a diskStamp.
const (
	stampFile = "stamp"
	maxStamp  = 1 << 20
)

var stampFormat = versioned.Format{Version: 1}

// diskStamp is what the cluster file said when the disk was first used.
type diskStamp struct {
	topology.Stamp
	Site  string
	Disk  uint32 // drawn at random; see health.Boot
	Since int64  `cbor:",omitzero"` // Unix milliseconds; zero if it was stamped before 0.2.0
}

// checkStamp refuses a cluster file that does not fit the disk, and stamps a disk that is new. A stamp that has
// rotted or cannot be written is no reason to withhold a disk's fragments: the other copies still guard the file.
func checkStamp(c Config) (diskStamp, error) {
	files, cluster := c.FS, c.Cluster()
	site := cluster.Sites[c.Self.Site].Name
	var was diskStamp
	data, err := readStamp(files, c.Dir)
	if err == nil {
		err = stampFormat.DecodeFile(data, &was)
		if err != nil && !errors.Is(err, versioned.ErrChecksum) {
			return was, fmt.Errorf("the stamp of the disk at %s: %w", c.Dir, err)
		}
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			c.Log.Warn("stamping the disk again", "error", err)
		}
		fresh := diskStamp{cluster.Stamp(), site, rand.Uint32(), time.Now().UnixMilli()}
		if err := writeStamp(files, c.Dir, fresh); err != nil {
			c.Log.Error("cannot stamp the disk", "error", err)
		}
		return fresh, nil
	}
	if err = was.Agrees(cluster); err == nil && was.Site != site {
		err = fmt.Errorf("%w: %s was in site %s, and the file has it in %s; put it back, or add it under a new name on an empty disk",
			topology.ErrStamp, c.Self.Name, was.Site, site)
	}
	if err != nil {
		return was, fmt.Errorf("the disk at %s: %w", c.Dir, err)
	}
	return was, nil
}

func readStamp(files vfs.FS, dir string) ([]byte, error) {
	f, err := files.Open(files.PathJoin(dir, stampFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxStamp))
}

// writeStamp need not be atomic: a torn stamp fails its checksum, and no data has been taken under it.
func writeStamp(files vfs.FS, dir string, s diskStamp) error {
	f, err := files.Create(files.PathJoin(dir, stampFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(stampFormat.EncodeFile(s))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	folder, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// authorityPrefix begins the name of an empty file in a node's folder. The rest names the cluster's authority.
const authorityPrefix = "authority-"

// checkAuthority refuses a disk of another cluster, which may have the same names, and marks a disk that has no mark yet.
// This cluster would take the other's fragments for garbage, and erase them.
func checkAuthority(c Config, authority string) error {
	names, err := c.FS.List(c.Dir)
	if err != nil || slices.Contains(names, authorityPrefix+authority) {
		return err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, authorityPrefix) }); i >= 0 {
		return fmt.Errorf("the disk at %s was used under another authority, so it may belong to another cluster of the same name; "+
			"give this node its own disk, or an empty one. If this cluster's authorities were replaced, remove %s",
			c.Dir, c.FS.PathJoin(c.Dir, names[i]))
	}
	mark, err := c.FS.Create(c.FS.PathJoin(c.Dir, authorityPrefix+authority), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = mark.Close() // the next sync of the folder makes it durable, and comes before any new segment is used
	}
	if err != nil {
		c.Log.Error("cannot mark the disk with its authority", "error", err)
	}
	return nil
}
