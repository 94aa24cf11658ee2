package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two sites' nodes answer from empty folders, as when their disks are not mounted. A restore that finds most of its
// objects on no node must stop. That holds for an erased group, and must for one that still has the only records of them.
func TestAMergeStopsIfMostObjectsAreOnNoNode(t *testing.T) {
	bug.Known(t, "restore_no_guard_for_merges")
	t.Parallel()
	for name, erase := range map[string]bool{"an erased group": true, "a sound group": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				backup := filepath.Join(t.TempDir(), "backup")
				c.Fill(20e6, load.Sizes{Large: 1e6})
				c.Run("backup", backup)
				nodes := slices.Concat(c.Processes("node", "a"), c.Processes("node", "b"))
				c.Lab("kill", append(gatewaysAndHealers(c), labtest.Names(nodes)...)...)
				time.Sleep(time.Second)
				for _, n := range nodes {
					c.Must(os.Rename(n.Dir, n.Dir+".unmounted"))
				}
				c.Lab("start", labtest.Names(nodes)...)
				if erase {
					eraseMembers(c, "catalog1")
				}
				time.Sleep(5 * time.Second)
				if out, err := c.Try("restore", backup, "--group", "catalog1"); err == nil {
					var r recovery.Report
					c.Must(json.Unmarshal(out, &r))
					t.Errorf("the restore deleted the records of %d of %d objects, with doubts %q", r.Gone, len(c.Stored), r.Doubts)
				}
			})
		})
	}
}
