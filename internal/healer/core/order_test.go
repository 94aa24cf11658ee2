package core

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// ordered describes a job that needs one disk.
type ordered struct {
	disk, margin, lostData int
	spares                 int
	underWay               bool
}

func TestWhichJobBeginsNext(t *testing.T) {
	for name, test := range map[string]struct {
		queue []ordered
		want  []volume.ID
	}{
		"the disk with least under way": {[]ordered{{disk: 0, underWay: true}, {disk: 0}, {disk: 1}}, []volume.ID{0, 2, 1}},
		"the disk with most to come":    {[]ordered{{disk: 0}, {disk: 1}, {disk: 1}, {disk: 1}, {disk: 1}}, []volume.ID{1, 2, 0, 3, 4}},
		"data before parity":            {[]ordered{{disk: 0, underWay: true}, {disk: 1}, {disk: 0, lostData: 1}}, []volume.ID{0, 2, 1}},
		"fewest spares before those": {
			[]ordered{{disk: 0, underWay: true, spares: 2}, {disk: 1, lostData: 1, spares: 2}, {disk: 0, spares: 1}, {disk: 0}}, []volume.ID{0, 3, 2, 1},
		},
		"the margin before spares": {[]ordered{{disk: 0, spares: 2}, {disk: 1, margin: 1}}, []volume.ID{0, 1}},
		"the margin before all that": {
			[]ordered{{disk: 0, underWay: true}, {disk: 0}, {disk: 1, margin: 1, lostData: 2}}, []volume.ID{0, 1, 2},
		},
	} {
		c := New(0, Defaults())
		c.byID, c.world.Volumes = make(map[topology.NodeID]*node), make(map[volume.ID]*volume.Volume)
		for id := range topology.NodeID(2) {
			n := &node{Process: &topology.Process{ID: id + 1}, Peer: health.New(health.Standing{})}
			n.Observe(c.now, health.Observation{Answered: true}, 1)
			c.nodes, c.byID[n.ID] = append(c.nodes, n), n
		}
		for i, o := range test.queue {
			v := &volume.Volume{ID: volume.ID(i), Sites: []topology.SiteID{0, 1, 2}, Shape: (&topology.Cluster{Profile: "rs", PerSite: 4}).Shape(3)}
			v.Nodes = make([]topology.NodeID, 12)
			v.Nodes[0] = c.nodes[o.disk].ID
			j := &job{id: v.ID, order: schedule.Job{Bytes: 1 << 20, Margin: o.margin, LostData: o.lostData, Spares: o.spares}}
			if o.underWay {
				j.state = Rebuilding
			}
			c.world.Volumes[v.ID], c.queue = v, append(c.queue, j)
		}
		c.chooseNext()
		var got []volume.ID
		for _, j := range c.queue {
			got = append(got, j.id)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: the order is %v, want %v", name, got, test.want)
		}
	}
}
