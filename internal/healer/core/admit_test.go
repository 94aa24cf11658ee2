package core

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// queued gives the core of a site of 16 nodes, with its jobs admitted. Volume i is on the nodes from the i-th on, and the nodes
// that are named are dead or leaving. All seals are in the map, unless landed says that some are still on their way.
func queued(profile string, volumes int, dead, leaving []int, landed func(volume.ID) bool) (_ *Core, start []*job) {
	const nodes = 16
	file := &topology.Cluster{Profile: profile, PerSite: 10, Timing: topology.Timing{DeadAfter: time.Hour}}
	for s := range topology.SiteID(4) {
		site := &topology.Site{ID: s}
		for i := range topology.NodeID(nodes) {
			site.Nodes = append(site.Nodes, &topology.Process{Role: topology.Node, Site: s, ID: topology.NodeID(s)*nodes + i + 1, Capacity: 1 << 40})
		}
		file.Sites, file.Links = append(file.Sites, site), append(file.Links, make([]topology.Link, 4))
	}
	c, s := New(0, Defaults()), &schedule.Site{Cluster: file.Index(), Plans: new(schedule.Plans)}
	for _, p := range file.Sites[0].Nodes {
		s.Nodes = append(s.Nodes, schedule.Node{ID: p.ID, Room: 1 << 39, Capacity: p.Capacity})
	}
	for _, i := range dead {
		s.Nodes[i].State = health.Dead
	}
	for _, i := range leaving {
		s.Nodes[i].Leaving = true
	}
	for id := range volumes {
		v := &volume.Volume{ID: volume.ID(id), Epoch: 1, Shape: file.Shape(4), Sites: []topology.SiteID{0, 1, 2, 3}}
		for _, site := range file.Sites {
			for i := range v.Shape.Width() {
				v.Nodes = append(v.Nodes, site.Nodes[(id+i)%nodes].ID)
			}
		}
		s.Volumes = append(s.Volumes, schedule.Volume{Volume: v, Bytes: 1 << 20})
	}
	c.world.Volumes = make(map[volume.ID]*volume.Volume)
	for _, seal := range schedule.Decide(s).Seals {
		if v := &s.Volumes[seal.Volume]; landed == nil || landed(v.ID) {
			v.Volume = v.Seal(0, seal.Moves)
			c.world.Volumes[v.ID] = v.Volume
		} else {
			c.jobOf(v.ID).state = Sealing
		}
	}
	c.takeQueue(schedule.Decide(s).Queue)
	return c, c.admit()
}

func TestADrainWaitsBehindRepair(t *testing.T) {
	c, start := queued("mbr", 64, []int{0}, []int{5}, nil)
	chores := 0
	for _, j := range c.queue {
		if j.order.LowPriority {
			chores++
		}
		if j.order.LowPriority && j.waits != Queued {
			t.Fatalf("%+v", j)
		}
	}
	if chores == 0 || len(start) == 0 {
		t.Fatalf("%d drains, %d started", chores, len(start))
	}
}

func TestJobsThatNeedNoLinkComeUpBehindThoseThatWaitForOne(t *testing.T) {
	for profile, behind := range map[string]int{"local": 16, "mbr": 0} {
		c, _ := queued(profile, 200, []int{0, 2, 4}, nil, nil)
		var running, next, overtaking int
		passed := false
		for _, j := range c.queue {
			switch {
			case !j.admitted():
				passed = true
			case !j.next:
				running++
			case !passed:
				next++
			case j.order.Crosses:
				t.Fatalf("%s: %+v would take the links from a more urgent job", profile, j)
			default:
				overtaking++
			}
		}
		if running != 16 || next != 16 || overtaking != behind {
			t.Errorf("%s: %d jobs run, %d are next and %d overtake, want 16, 16 and %d", profile, running, next, overtaking, behind)
		}
	}
}

func TestNoJobStartsOnlyToStopWhenTheOtherSealsLand(t *testing.T) {
	_, start := queued("local", 400, []int{0, 2, 4}, nil, func(id volume.ID) bool { return id/16%2 == 0 })
	if len(start) > 3*16 {
		t.Errorf("%d jobs start, where 16 may run, 16 be next and 16 come up behind", len(start))
	}
}

func TestAJobWaitsForWhatIsUnderWay(t *testing.T) {
	c, _ := queued("mbr", 1, []int{0}, nil, nil)
	j, epoch := c.queue[0], c.world.Volumes[0].Epoch
	j.trouble, j.retry = "resting", c.now.Add(time.Second)
	for _, now := range []struct {
		state State
		epoch volume.Epoch // of its pass
		waits string
	}{{Sealing, 0, forSeal}, {Waiting, 0, ""}, {Resting, 0, "resting"}, {Listing, epoch, ""}, {Listing, epoch + 1, forSeal}, {Swapping, epoch + 1, ""}} {
		j.state, j.pass = now.state, &pass{epoch: now.epoch}
		if start := c.admit(); j.waits != now.waits || (len(start) > 0) != (now.state == Waiting) {
			t.Errorf("a job that is %v at epoch %d waits for %q, and %d start", now.state, now.epoch, j.waits, len(start))
		}
	}
}

func TestChoresComeAfterRepairAndTheQueuedAfterTheRunning(t *testing.T) {
	repair, drain := &job{order: schedule.Job{Margin: 5}}, &job{order: schedule.Job{Margin: 1, LowPriority: true}}
	queued := &job{order: repair.order, admission: admission{waits: Queued, next: true}}
	for _, queue := range [][]*job{{drain, queued, repair}, {repair, queued, drain}} {
		(&Core{queue: queue}).rank()
		if repair.precedence != 0 || queued.precedence != 1 || drain.precedence != 2 {
			t.Error("the order is wrong")
		}
	}
}
