package census

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const nodesPerSite = 300

var mapLost = time.UnixMilli(1e12)

// scene counts, by site, the nodes that do not answer with data from the disk on which they were verified.
type scene struct {
	silent   [4]int
	blank    [4]int // on its own disk
	emptied  [4]int // on a new disk, since the map was lost
	refilled [4]int // on a new disk that has taken other data
	excused  [4]int // silent, and not on the roll

	noRoll, isNew, noCopies bool
	known                   []code.Shape
	conclusive              bool
}

func (s scene) take(t *testing.T) (*topology.Cluster, Census) {
	cluster := &topology.Cluster{Profile: "local", PerSite: 10, CopiesUpTo: 1}
	if s.noCopies {
		cluster.CopiesUpTo = 0
	}
	const own, other = 7, 8
	data := make([]protocol.SlotUsage, 1)
	roll, answers := &lineage.Roll{Disks: make(map[topology.NodeID]uint32)}, make(map[topology.NodeID]*protocol.Holdings)
	for id := range topology.SiteID(len(s.silent)) {
		site := &topology.Site{ID: id}
		add := func(count int, listed bool, answer *protocol.Holdings) {
			for range count {
				n := &topology.Process{ID: topology.NodeID(len(answers) + 1), Site: id}
				site.Nodes, answers[n.ID] = append(site.Nodes, n), answer
				if listed {
					roll.Disks[n.ID] = own
				}
			}
		}
		add(s.silent[id], true, nil)
		add(s.excused[id], false, nil)
		add(s.blank[id], true, &protocol.Holdings{Disk: own})
		add(s.emptied[id], true, &protocol.Holdings{Disk: other, Since: mapLost.UnixMilli() + 1})
		add(s.refilled[id], true, &protocol.Holdings{Disk: other, Slots: data})
		add(nodesPerSite-len(site.Nodes), true, &protocol.Holdings{Disk: own, Slots: data})
		cluster.Sites = append(cluster.Sites, site)
	}
	stamp := cluster.Stamp().Digest()
	c := Of(t.Context(), cluster.Sites, func(_ context.Context, n *topology.Process) (*protocol.Holdings, error) {
		if answers[n.ID] == nil {
			return nil, errors.New("no answer")
		}
		answer := *answers[n.ID]
		answer.Stamp, answer.Used = stamp, !s.isNew
		if !s.noRoll {
			answer.Roll = roll
		}
		return &answer, nil
	})
	c.LastToken = mapLost
	return cluster, c
}

func play(t *testing.T, scenes map[string]scene) {
	for name, s := range scenes {
		cluster, c := s.take(t)
		if err := c.Conclusive(cluster, s.known...); (err == nil) != s.conclusive {
			t.Errorf("if %s, with a roll %t: %v", name, !s.noRoll, err)
		}
	}
}

func TestWhatMayHideAVolumeWithOrWithoutARoll(t *testing.T) {
	scenes := map[string]scene{
		"all answer":                        {conclusive: true},
		"one site is silent":                {silent: [4]int{300, 5, 5}, noCopies: true, conclusive: true},
		"two sites could hide the log":      {silent: [4]int{300, 6}, noCopies: true},
		"two sites could hide a coded one":  {silent: [4]int{10, 0, 10}, noCopies: true},
		"one site has too few to hide one":  {silent: [4]int{300, 5, 3, 2}, conclusive: true},
		"three are silent in every site":    {silent: [4]int{3, 3, 3, 3}},
		"four are silent in three sites":    {silent: [4]int{4, 0, 4, 4}},
		"one is emptied, and eleven silent": {silent: [4]int{3, 3, 3, 2}, emptied: [4]int{3: 1}},
		"eleven are emptied, one is silent": {silent: [4]int{1}, emptied: [4]int{2, 3, 3, 3}},
		"twelve are emptied":                {emptied: [4]int{3, 3, 3, 3}},
		"many have always been empty":       {blank: [4]int{9, 9, 9, 9}, conclusive: true},
		"nine are silent":                   {silent: [4]int{3, 3, 3}, conclusive: true},
		"volumes were narrower once":        {silent: [4]int{4, 4}, known: []code.Shape{{Profile: "local", Sites: 3, PerSite: 4}}},
		"they were not":                     {silent: [4]int{4, 4}, conclusive: true},
	}
	play(t, scenes)
	for name, s := range scenes {
		s.noRoll = true
		scenes[name] = s
	}
	play(t, scenes)
}

func TestWithNoRollAnEmptyDiskMayHaveLostAVolume(t *testing.T) {
	play(t, map[string]scene{
		"one is empty, and eleven are silent": {noRoll: true, silent: [4]int{3, 3, 3, 2}, blank: [4]int{3: 1}},
		"eleven are empty, and one is silent": {noRoll: true, silent: [4]int{1}, blank: [4]int{2, 3, 3, 3}},
		"the cluster is new":                  {noRoll: true, silent: [4]int{1}, blank: [4]int{9, 9, 9, 9}, isNew: true, conclusive: true},
	})
}

func TestTheRollTellsWhichNodesCanHideAVolume(t *testing.T) {
	play(t, map[string]scene{
		"the new disks have taken other data": {silent: [4]int{1}, refilled: [4]int{2, 3, 3, 3}},
		"the empty disks were verified":       {silent: [4]int{300, 2}, blank: [4]int{0, 50, 50, 50}, conclusive: true},
		"the silent nodes had no slots":       {silent: [4]int{2, 250}, excused: [4]int{50, 50, 50, 50}, conclusive: true},
	})
}

func TestANodeThatStopsAnsweringIsNoWitness(t *testing.T) {
	cluster, before := scene{silent: [4]int{3, 3, 3, 2}}.take(t)
	after := before.Without(cluster.Sites[3].Nodes[nodesPerSite-1])
	if before.Conclusive(cluster) != nil || after.Conclusive(cluster) == nil || after.SilentIn(3) != 3 {
		t.Errorf("before: %v; after: %v", before.Conclusive(cluster), after.Conclusive(cluster))
	}
}
