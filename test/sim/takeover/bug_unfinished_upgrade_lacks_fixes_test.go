package takeover_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAVolumeWithABadStripeMovesDuringAnUpgrade(t *testing.T) {
	bug.Known(t, "unfinished_upgrade_lacks_fixes")
	labtest.Simulate(t, fiveSmallSites+" --unfinished-upgrade", func(t *testing.T, c *labtest.Cluster) {
		_, v := thinStripe(t, c, func(p code.Position) bool { return p >= 3 && p < 12 })
		drain(c, c.Sites[v.Sites[0]])
		c.Run("repair", "resume")
		time.Sleep(30 * time.Second) // it takes about 2 s once the upgrade is finished
		if c.Map().Volumes[v.ID].Touches(v.Sites[0]) {
			t.Error("one bad stripe keeps its volume from moving")
		}
	})
}
