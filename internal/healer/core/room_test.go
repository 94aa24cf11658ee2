package core

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// upNode is a node that has just answered.
func upNode() *node {
	n := &node{Peer: health.New(health.Standing{})}
	n.Observe(time.Time{}, health.Observation{Answered: true}, time.Minute)
	return n
}

func TestQueuesStayShortForTheMostUrgent(t *testing.T) {
	const urgent, safe = 3, 5
	for name, c := range map[string]struct {
		first, then int   // margins: of a job with one batch on the links, and of one with no end of them
		size        int64 // of each of those on a disk, which has room for 100
		crossing    int64 // and on the links, likewise
		want        int
	}{
		"small batches fill the links' room":          {urgent, urgent, 1, 10, 9},
		"the last may go over it":                     {urgent, urgent, 1, 100, 1},
		"a safer job has the same room":               {urgent, safe, 1, 30, 3},
		"a safer job gets what is left of a disk":     {urgent, safe, 10, 0, 5},
		"a more urgent one is not delayed by a safer": {safe, urgent, 10, 0, 10},
	} {
		core := New(0, Defaults())
		core.tuning.JobBatches, core.tuning.DiskQueue, core.tuning.LinkQueue = 20, 100, time.Second
		core.world.Cluster = new(topology.Cluster)
		core.world.LinkBudget = 100
		holder := upNode()
		send := func(j *job, b *batch) {
			b.margin, b.holders, b.worker = j.order.Margin, []*node{holder}, holder
			j.calls = append(j.calls, &call{batch: b})
			core.book(b, 1)
		}
		first := &job{state: Rebuilding, order: schedule.Job{Margin: c.first}, admission: admission{precedence: c.first}, pass: &pass{begun: true}}
		send(first, &batch{size: 50, route: route{crossing: 10}})
		next := &batch{margin: c.then, holders: []*node{holder}, size: c.size, route: route{crossing: c.crossing}}
		then := &job{state: Rebuilding, order: schedule.Job{Margin: c.then}, admission: admission{precedence: c.then}, pass: &pass{begun: true, next: next}}
		core.active = []*job{first, then}
		if c.then < c.first {
			core.active = []*job{then, first}
		}
		for j, _ := core.pick(); j != nil; j, _ = core.pick() {
			send(j, next)
		}
		if len(then.calls) != c.want {
			t.Errorf("%s: %d batches went, want %d", name, len(then.calls), c.want)
		}
	}
}

func TestASlowHolderWorksOnlyIfItMust(t *testing.T) {
	slow, prompt := upNode(), upNode()
	for range 2 {
		slow.Observe(time.Time{}, health.Observation{Answered: true, Took: time.Second}, time.Minute)
	}
	health.Judge(time.Time{}, []*health.Peer{slow.Peer, prompt.Peer, prompt.Peer}, time.Minute)
	prompt.booked.memory = 1 // the slow one has more to spare
	core := New(0, Defaults())
	core.world.Cluster = new(topology.Cluster)
	if core.workerFor(&batch{holders: []*node{slow, prompt}}) != prompt {
		t.Error("a slow holder works although a prompt one has room")
	}
	if core.workerFor(&batch{holders: []*node{slow}}) != slow {
		t.Error("nobody works for a slow holder")
	}
}
