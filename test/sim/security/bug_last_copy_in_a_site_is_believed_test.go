package security_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestASitesLastHolderPutsNoJunkOnItsNeighbours(t *testing.T) {
	bug.Known(t, "last_copy_in_a_site_is_believed")
	repairBesideJunk(t, 1, 2)
}
