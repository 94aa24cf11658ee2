package test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two disks stop taking writes before any gateway has written to their open volumes. Their site has six more, which is
// enough for new volumes, so writes must go on once the two have been found out.
func TestDisksThatGoReadOnlyBeforeTheirFirstWriteStopNoWrites(t *testing.T) {
	bug.Known(t, "read_only_unnoticed")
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
}
