package forecast

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Needs is what a rack's heal asks of the machines, if only the disks and the links are to limit it. Rates are in bytes a second, each way.
type Needs struct {
	CoresPerDisk   float64 `json:"cores_per_disk"` // of the node's process
	NetworkPerDisk float64 `json:"network_per_disk"`
	RackUplink     float64 `json:"rack_uplink"`
}

// needs are those of a heal with no clients, which is the fastest, in the smallest site.
func (m *model) needs(c *code.Code, r repairs) *Needs {
	s := m.smallest()
	rack, _ := m.rackFailures(c.Shape(), m.placement)
	seconds, _, _ := m.heal(c, r, rack, disktime.Load{})
	dead, survivors := min(rack.dead, s.nodes), s.nodes-rack.dead
	if survivors <= 0 { // blank nodes take the place of the whole site
		survivors = s.nodes
	}
	rebuilt := m.rawBytes(c) * m.shareOf(s) * float64(dead) / float64(s.nodes) / seconds / float64(survivors)
	read := m.perRebuilt(rack, c.Width(), func(site, lost int) float64 { return r[site][lost].inBurst[site] + r[site][lost].CrossSite })
	moved := rebuilt * (read + 1) // a worker may pass on what it has made
	return &Needs{moved * coreSecondsPerByte, moved, moved * float64(dead) * (1 - 1/float64(s.racks))}
}

// chosen gives the risk and the needs of the cluster file's own code, if that fits.
func (m *model) chosen(cluster *topology.Cluster) (*Risk, *Needs) {
	c, err := code.New(cluster.Shape(cluster.Width()))
	if err != nil {
		return nil, nil
	}
	r, err := m.planRepairs(c)
	if err != nil {
		return nil, nil // the profile's own forecast says why
	}
	return m.risk(cluster, c, r), m.needs(c, r)
}
