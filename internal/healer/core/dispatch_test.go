package core_test

import (
	"maps"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

const mib = 1 << 20

// In these, one node of one volume has died, and no batch is ever answered. A batch takes in 3 MiB for each
// stripe, of which 1 crosses a link, and makes 1.
func TestWhatBoundsTheBatchesUnderWay(t *testing.T) {
	type workers = map[string]int
	for name, c := range map[string]struct {
		tune    func(*model)
		stripes int // in each batch
		want    workers
	}{
		"the job's share":   {func(m *model) { m.tuning.RunBytes = 2 * mib }, 2, workers{"a4": 8}},
		"the protocol":      {func(m *model) { m.tuning.BatchStripes = 1 }, 1, workers{"a4": 8}},
		"a batch's memory":  {func(m *model) { m.tuning.ShortMemory, m.tuning.WorkerBatches = 72*mib, 8 }, 2, workers{"a4": 8}},
		"a disk's queue":    {func(m *model) { m.tuning.RunBytes, m.tuning.DiskQueue = mib, 3*mib }, 1, workers{"a4": 3}},
		"the links' queue":  {func(m *model) { m.LinkBudget = 3 * mib / 2 }, 1, workers{"a4": 6}},
		"a smaller budget":  {func(m *model) { m.LinkBudget = mib / 2 }, 1, workers{"a4": 2}},
		"one under a batch": {func(m *model) { m.LinkBudget = mib / 8 }, 1, workers{"a4": 1}},
		"a larger budget":   {func(m *model) { m.LinkBudget = 12 * mib }, 3, workers{"a4": 8}},
		"workers' memory":   {func(m *model) { m.tuning.RunBytes, m.tuning.ShortMemory = mib, 9*mib }, 1, workers{"a4": 2, "a2": 2, "a3": 2}},
		"less than a batch": {func(m *model) { m.tuning.RunBytes, m.tuning.ShortMemory = mib, mib }, 1, workers{"a4": 1, "a2": 1, "a3": 1}},
		"a slow helper does no work": {func(m *model) {
			m.tuning.RunBytes, m.tuning.ShortMemory = mib, 9*mib
			m.nodes[topology.NodeIDOf("a2")].Took = time.Second
		}, 1, workers{"a4": 2, "a3": 2}},
	} {
		m := newModel(code.Shape{Profile: "mbr", Sites: 4, PerSite: 3}, 5, 1, 100)
		c.tune(m)
		m.elect()
		m.run(0)
		m.nodes[topology.NodeIDOf("a1")].Answered, m.delayed["rebuild"] = false, true
		m.run(11 * time.Second)
		got := workers{}
		for _, command := range m.pending {
			q := command.(core.Rebuild)
			got[m.name(q.Worker)]++
			if len(q.Stripes) != c.stripes {
				t.Errorf("%s: a batch has %d stripes, want %d", name, len(q.Stripes), c.stripes)
			}
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: the workers have %v batches, want %v", name, got, c.want)
		}
	}
}
