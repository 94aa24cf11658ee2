package restore_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestRestoreLoadsABackupOnlyIfTheLogIsLostAndThatIsAccepted(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.TinySites)...)
	objects, backup := fixture.PutEach(t, c, "scene/", 3), filepath.Join(t.TempDir(), "backup")
	ledgers := labtest.Names(c.Processes("ledger", ""))
	c.Run("backup", backup)
	if out := c.Run("restore", "--backup", backup, "--accept-loss"); !strings.Contains(string(out), "Nothing was loaded") {
		t.Errorf("beside a whole log it says %s", out)
	}
	c.Lab("destroy", ledgers...)
	c.Eventually("the log is gone", func() (err error) { // a segment may have been under way
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool {
			if id.Ledger() {
				err = fmt.Errorf("%v was left", id)
			}
			return id.Ledger()
		})
		return err
	})
	for _, more := range [][]string{nil, {"--accept-loss", "--dry-run"}} {
		if out, err := c.Try(append([]string{"restore", "--backup", backup}, more...)...); err == nil {
			t.Fatalf("with %v it says %s", more, out)
		}
	}
	if out := c.Run("restore", "--backup", backup, "--accept-loss"); !strings.Contains(string(out), "Loaded 3 objects") {
		t.Errorf("it says %s", out)
	}
	c.Lab("start", ledgers...)
	fixture.RestoreMetadata(c)
	for _, o := range objects {
		c.Must(fixture.SettledRead(t, c, c.Clients[0], o))
	}
}
