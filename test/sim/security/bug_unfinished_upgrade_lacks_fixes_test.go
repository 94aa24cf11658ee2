package security_test

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
)

const unfinished = " --unfinished-upgrade"

func TestAHealerStopsNoWritesDuringAnUpgrade(t *testing.T) {
	bug.Known(t, "unfinished_upgrade_lacks_fixes")
	writeBesideSpoiledVolumes(t, fixture.TinySites+unfinished)
}

func TestAHealerHoldsUpNoOtherSitesRepairDuringAnUpgrade(t *testing.T) {
	bug.Known(t, "unfinished_upgrade_lacks_fixes")
	repairBesideMovingSlots(t, fixture.TinySites+unfinished, lateEnough)
}

func TestRepairBelievesNoJunkDuringAnUpgrade(t *testing.T) {
	bug.Known(t, "unfinished_upgrade_lacks_fixes")
	repairBesideJunkAndGaps(t, fixture.SmallSites+unfinished, nil, 1, 2)
}

func TestAMoveBelievesNoJunkBesideAGapDuringAnUpgrade(t *testing.T) {
	bug.Known(t, "unfinished_upgrade_lacks_fixes")
	repairBesideJunkAndGaps(t, fixture.SmallSites+unfinished, []code.Position{1, 2})
}

func TestAMoveKeepsNoPlantedJunkDuringAnUpgrade(t *testing.T) {
	bug.Known(t, "unfinished_upgrade_lacks_fixes")
	drainOntoJunk(t, fixture.Eager+unfinished, plantWithTrueDigest)
}
