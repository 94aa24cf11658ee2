package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestDeletesThatAllHoldersMissedInManySitesDoNotLookLost(t *testing.T) {
	bug.Known(t, "all_holders_missed_deletes")
	deleteBesideFormerHolders(t, 3, false)
}
