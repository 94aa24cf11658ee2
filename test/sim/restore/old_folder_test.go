package restore_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The operator's pki folder is from before the cluster grew, as is one that was put away beside a backup. The healers and
// the map both have the later topology. A restore must use that, or refuse: it may not take the new nodes' data for gone.
func TestARestoreFromAnOldPKIFolderLosesNothing(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*labtest.Cluster, *recovery.Options){
		"a sound group": func(_ *labtest.Cluster, o *recovery.Options) { o.Backup, o.Groups = "", []string{"catalog1"} },
		"erased groups": func(c *labtest.Cluster, _ *recovery.Options) { fixture.EraseMembers(c, "") },
		"erased groups, and only the nodes know": func(c *labtest.Cluster, _ *recovery.Options) {
			c.Lab("kill", fixture.GatewaysAndHealers(c)...)
			fixture.EraseMembers(c, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
				o := recovery.Options{Backup: filepath.Join(t.TempDir(), "backup"), Progress: func(string, int, int) {}}
				c.Run("backup", o.Backup)
				c.Fill(10e6, labtest.Mixed)
				openOld := fixture.CopyOperatorsFolder(t, c)
				for _, site := range c.Sites {
					for rack := range 3 {
						c.Lab("add-node", site, "--rack", fmt.Sprint(site, "-new", rack))
					}
				}
				time.Sleep(time.Minute) // in which the data spreads to the new nodes
				c.Healed()
				c.Fill(30e6, labtest.Mixed)
				c.Verify(c.Clients)

				lose(c, &o)
				var r *recovery.Report
				old := openOld()
				err := old.CatchUp(t.Context())
				if err == nil {
					err = old.WithMetadata(t.Context(), func(cluster recovery.Cluster) (err error) {
						r, err = recovery.Restore(t.Context(), cluster, o)
						return err
					})
				}
				if err == nil {
					t.Logf("the restore had doubts %q and silent nodes %v", r.Doubts, r.SilentNodes)
				} else { // a refusal is as good, if the restore then works from the current folder
					c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
						_, err := recovery.Restore(t.Context(), cluster, o)
						return err
					}))
				}
				if strings.Contains(name, "only the nodes") {
					c.Lab("start", fixture.GatewaysAndHealers(c)...)
					c.Healed()
				}
				var lost []load.Object
				var example error
				for _, o := range c.Stored {
					if err := fixture.SettledRead(t, c, c.Clients[0], o); err != nil {
						lost, example = append(lost, o), err
					}
				}
				if len(lost) > 0 {
					t.Errorf("%d of %d acknowledged objects are gone, with every node up: %v", len(lost), len(c.Stored), example)
				}
			})
		})
	}
}

// Any change was applied from another machine, so this operator's pki folder is one version behind. With a site in
// maintenance already, no further node can be spared, whichever folder the command starts from.
func TestMaintenanceFromAnOldPKIFolderStillRefuses(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 1 --fragments-per-site 4 --profile mbr --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		openOld := fixture.CopyOperatorsFolder(t, c)
		c.Lab("add-node", "c")
		c.Await("all run the new topology", fixture.AllRun(2))
		c.Healed()
		c.Run("maintenance", "a", "--for", "1h")

		const rack = "b/b-rack1" // all of its site's nodes
		if _, err := c.Try("maintenance", rack, "--for", "1h"); err == nil {
			t.Fatal("from the current folder, it is allowed")
		}
		if v, err := fixture.CaughtUp(t, openOld()).Maintain(t.Context(), rack, time.Hour); err == nil && v.Safe {
			t.Errorf("from the older folder, two sites' nodes may be stopped at once: margin %d, writes on %d sites, nodes %v", v.Margin, v.WriteSites, v.Nodes)
		}
	})
}
