package catalog

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestASmallObjectFromABackupNeedsNoReferenceToBeNamed(t *testing.T) {
	bug.Known(t, "loss_after_a_backup_is_unnamed")
	w := start(t, 1)
	r := w.twoSharers(stripe.NewBlob(0, w.now()))
	w.loseMarks(r)
	w.dropRows(objectKey(bucket, key), refKey(r.Extent))
	_, short, _, err := w.Account(ctx, Accounting{})
	w.must(err)
	lost, err := w.LostAmong(ctx, []Run{r})
	if w.must(err); len(short) != 1 || len(lost) != 1 {
		t.Errorf("%d stripes are short of an owner, and %d objects are named", len(short), len(lost))
	}
}
