package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestAForgedMoveErasesNoLostObjectThatLacksAFragment(t *testing.T) {
	bug.Known(t, "forged_move_erases_thinned_object")
	forgeAMoveAfterALoss(t, "", 2)
}
