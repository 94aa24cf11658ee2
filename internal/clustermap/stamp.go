package clustermap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const stampKey = "m/stamp"

type stampRecord struct {
	topology.Stamp
	ID topology.ClusterID `cbor:",omitzero"`
}

// Cluster is the id of the map's cluster.
func (s *Snapshot) Cluster() topology.ClusterID { return lineage.ClusterOf(s.id, s.Era) }

// RequireStamp has the map publish nothing that the process's cluster file does not fit, and call refuse instead. It also
// gives the stamp for a map that this process founds. It must come before Follow.
func (m *Map) RequireStamp(c func() *topology.Cluster, refuse func(error)) {
	m.file, m.refuse = c, refuse
}

// admits checks the nodes' sites only at the start. Later the file may have changed, and it guards those itself.
//
// A map that has fitted once and does so no longer is spoilt, and is held back as one that cannot be read is. If that
// ended the process, a thief could end every healer, and leave none to hand out the topology that revokes its certificate.
func (m *Map) admits(s *Snapshot) bool {
	if m.file == nil {
		return true
	}
	last := m.Snapshot()
	err := s.Stamp.Agrees(m.file())
	if err == nil && last.Revision == 0 {
		err = s.checkSites(m.file())
	}
	if err != nil && last.revisions[stampKey] == 0 {
		m.refuse(fmt.Errorf("the cluster map: %w", err))
		return false
	}
	return !m.spoilt(err)
}

func (m *Map) checkVolumes(s *Snapshot) error {
	last := m.Snapshot()
	for id, v := range s.Volumes {
		switch {
		case m.file == nil || v == last.Volumes[id]:
		case int(slices.Max(v.Sites)) >= len(m.file().Sites):
			return fmt.Errorf("volume %d has a site that the cluster has not", id)
		case v.Doubled(): // repair would gather its fragments on one disk, and then drop them from the others
			return fmt.Errorf("volume %d gives one node two positions", id)
		}
	}
	return nil
}

func (m *Map) spoilt(flaw error) bool {
	if flaw != nil {
		m.log.Error("the cluster map is spoilt, and is not followed", "error", flaw)
	}
	return flaw != nil
}

// checkSites refuses a file that has a node in another site than its slots.
func (s *Snapshot) checkSites(c *topology.Cluster) error {
	for _, v := range s.Volumes {
		for p, id := range v.Nodes {
			if n, site := c.Node(id), v.Sites[p/v.Width()]; n != nil && n.Site != site {
				return fmt.Errorf("%w: %s holds data for another site than %s; put it back, or give it a new name",
					topology.ErrStamp, n.Name, c.Sites[n.Site].Name)
			}
		}
	}
	return nil
}

// stamping is what a transaction that makes volumes must add. Only such a one stamps the map: a healer makes the first
// volumes after it has heard that the nodes have its own stamp.
func (m *Map) stamping(from *Snapshot) ([]clientv3.Cmp, []clientv3.Op) {
	if m.file == nil || from.revisions[stampKey] != 0 {
		return nil, nil
	}
	stamp := stampRecord{m.file().Stamp(), cmp.Or(from.Cluster(), topology.NewClusterID())}
	return []clientv3.Cmp{unchanged(stampKey, 0)}, []clientv3.Op{put(stampKey, stamp)}
}

// CheckStamp refuses a cluster file that does not fit the map, for a command that does not follow it.
func CheckStamp(ctx context.Context, etcd *clientv3.Client, c *topology.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := etcd.Get(ctx, stampKey, clientv3.WithSerializable())
	if err != nil || len(got.Kvs) == 0 {
		return err
	}
	var stamp topology.Stamp
	err = format.Decode(got.Kvs[0].Value, &stamp)
	return errors.Join(err, stamp.Agrees(c))
}

// Cluster is the id in the latest snapshot.
func (m *Map) Cluster() topology.ClusterID { return m.Snapshot().Cluster() }
