package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestDeletesGoOnWhileTwoSitesDisksHaveNoByteLeft(t *testing.T) {
	bug.Known(t, "crowded_disks_refuse_deletes")
	deleteBesideCrowdedDisks(t, "", []string{"b", "c"}, wantDeleted)
}
