// Package backup saves the metadata to a file, and reads such files. Package migrate loads them.
//
// A backup file is a line of text with the format's version, the catalog, a section for the header, and the offset of that
// (8 bytes, big-endian). A section is gzip of CBOR values.
//
// The catalog is a copy of the files that the ledgers keep on the nodes: their last checkpoint, and the segments after it. So it has
// every row, whatever a later release adds. A backup from before cluster format 3 has instead a section for each catalog group, with the
// stripes that had been released, the entries, and an end mark. The rest of the rows are made up when that is loaded.
package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
)

// Source is the cluster that a backup is taken of.
type Source struct {
	File    *topology.Cluster
	Map     *clientv3.Client
	Catalog *catalog.Catalog
	Clock   *clock.Clock
	Archive func() (*archive.Archive, error)
}

// Saved says what a backup holds.
type Saved struct {
	Began      time.Time `json:"began"`
	Volumes    int       `json:"volumes"`
	Buckets    int       `json:"buckets"`
	AccessKeys int       `json:"access_keys"`
	Objects    int       `json:"objects"`
	Uploads    int       `json:"uploads"`
}

// Take writes the metadata to a file, while the cluster serves. The file holds every change that
// was acknowledged before the call. A failed backup leaves an older file as it was.
func Take(ctx context.Context, c Source, path string, progress func(step string, done int)) (*Saved, error) {
	began, h := c.Clock.Now(), &Header{Cluster: c.File.Name, Groups: len(c.File.Groups) - 1, Began: c.Clock.AtLeast()}
	m, err := clustermap.Load(ctx, c.Map)
	if err != nil {
		return nil, err
	}
	lost, err := c.Catalog.Lost(ctx)
	if err != nil {
		return nil, err
	}
	if !m.Founded() || slices.Contains(lost, true) {
		return nil, errors.New("the cluster is not set up yet, or has lost metadata and needs `regrow restore`")
	}
	h.Map, h.Disks = m.Saved(), DisksOf(m)
	saved := &Saved{Began: began, Volumes: len(m.Volumes)}
	from, err := c.Archive()
	if err != nil {
		return nil, err
	}
	progress("counting the catalog's objects", 0)
	if err := c.count(ctx, saved); err != nil {
		return nil, err
	}
	return saved, atomicfile.Stream(path, 0o600, func(w io.Writer) error {
		return writeArchived(ctx, w, h, from, func(files int) { progress("copying the catalog's files", files) })
	})
}

// count asks the ledgers, since the files are copied without being opened. Changes that are under way may or may not be counted.
func (c Source) count(ctx context.Context, saved *Saved) error {
	buckets, err := c.Catalog.Buckets(ctx)
	if err != nil {
		return err
	}
	keys, err := c.Catalog.AccessKeys(ctx)
	if err != nil {
		return err
	}
	usage, err := c.Catalog.Usage(ctx)
	if err != nil {
		return err
	}
	for _, u := range usage {
		saved.Objects += int(u.Objects)
	}
	saved.Buckets, saved.AccessKeys = len(buckets), len(keys)
	saved.Uploads, err = c.Catalog.OpenUploads(ctx)
	return err
}

// DisksOf gives the disk on which each node was last found to have all that it should.
func DisksOf(m *clustermap.Snapshot) map[topology.NodeID]uint32 {
	disks := make(map[topology.NodeID]uint32)
	for id, standing := range m.Nodes {
		if standing.Boot != 0 {
			disks[id] = standing.Boot.Disk()
		}
	}
	return disks
}
