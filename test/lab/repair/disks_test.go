package repair_test

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestRotInAHelperIsNeverPassedOn(t *testing.T) {
	c := labtest.Start(t, "--profile", "mbr", "--scrub-rate", "1B")
	c.Fill(200e6, labtest.Mixed)
	site := c.Sites[1]
	lost := c.Nodes(site)[0]
	held := fixture.UsedBy(c.Healed(), lost)
	// Repair meets only the rot in the lost node's volumes. Each of these two has over half of those, however they were placed.
	fixture.Rot(c, c.Closest(lost, site), 200)
	fixture.Rot(c, c.Closest(lost, c.Sites[2]), 200)
	traffic := c.Load(c.Clients)
	c.Lab("destroy", lost)
	s := c.Await("the helpers' fragments rebuilt too", func(s *report.Status) bool {
		return s.Healthy && s.Repair.RebuiltBytes > held+held/2
	})
	c.Note("%d bytes were rebuilt, and the lost node held %d", s.Repair.RebuiltBytes, held)
	traffic.StopClean()
	c.Verify(c.Clients)
}

// Two disks stop taking writes before any gateway has written to their open volumes. Their site has six more, which is
// enough for new volumes, so writes must go on once the two have been found out.
func TestDisksThatGoReadOnlyBeforeTheirFirstWriteStopNoWrites(t *testing.T) {
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "8", "--fragments-per-site", "4", "--gateways-per-site", "1", "--node-memory", "512MB")
	c.Healed()
	readOnly := c.Processes("node", "a")[:2]
	for _, node := range readOnly {
		c.Must(unix.Prlimit(node.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)) // as `bench faults` fails a disk's writes
	}
	c.Eventually("writes go on", func() error {
		return c.Clients.PutAll(t.Context(), c.Fresh(8e6, load.Sizes{Large: 1e6}), labtest.Batch).Err()
	})
	c.AwaitState("draining", labtest.Names(readOnly)...)
	c.Await("both disks named", func(s *report.Status) bool {
		return len(slices.DeleteFunc(s.Problems, func(p report.Problem) bool { return p.Kind != "broken-disk" })) == len(readOnly)
	})
}

// The site has no other nodes for their slots, so these stay where no write can reach them.
func TestReadOnlyDisksThatCannotBeLeftAreNotHealthy(t *testing.T) {
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "6", "--fragments-per-site", "4", "--gateways-per-site", "1", "--node-memory", "512MB")
	c.Fill(4e6, load.Sizes{Large: 1e6})
	c.Healed()
	for _, node := range c.Processes("node", "a")[:2] {
		c.Must(unix.Prlimit(node.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	}
	c.Clients.PutAll(t.Context(), c.Fresh(2e6, load.Sizes{Large: 1e6}), labtest.Batch) // which may fail
	c.Await("an error that names a disk", func(s *report.Status) bool {
		return !s.Healthy && slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == "broken-disk" && p.Severity == report.Error })
	})
}
