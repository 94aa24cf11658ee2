package repair_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A worker and each other holder compare a stripe's manifest with a second helper's. That must cost no access of its own. The
// fragments are of 2 MB, so that a disk would seek from one manifest to the next, and only a question about one reads little.
func TestRepairSeeksForNoManifest(t *testing.T) {
	const flags = "--disk hdd --squeeze --sites 3 --nodes-per-site 8 --racks-per-site 4 --fragments-per-site 4 --gateways-per-site 1 " +
		"--scrub-rate 0 --audit-every 1000h --link 0"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		stripes := len(c.Fill(32*16e6, load.Sizes{Large: 16e6, Thin: true}))
		c.Healed()
		var short, runs atomic.Int64
		c.Sim.Audit(func(node string, call disk.Call) disk.Counters {
			switch {
			case call.Write || !strings.HasPrefix(node, "a-node") || !strings.HasSuffix(call.File, ".seg"):
			case call.Cost.Read < 100e3:
				short.Add(call.Cost.Accesses)
			default:
				runs.Add(call.Cost.Accesses)
			}
			return call.Cost
		})
		c.Lab("destroy", c.Rack("a", 0)...)
		c.Await("repair", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltBytes-s.Repair.RebuiltLogBytes > 0 })
		c.Note("%d stripes: %d accesses for runs, and %d for short reads", stripes, runs.Load(), short.Load())
		fixture.AtMost(t, "accesses for short reads, for each stripe", float64(short.Load())/float64(stripes), 0.5)
	})
}
