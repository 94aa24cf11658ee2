package reclaim

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// mostFailed is how many failed attempts may wait. Any more are freed by their release, after reclaim_after.
const mostFailed = 4096

// Failed takes a gateway's word that a stripe was refused by a full node, and will never be committed. Nobody can be
// reading it, so it is freed at once. Like the log this is only a hint: the catalog decides whether it is dead.
func (r *Reclaimer) Failed(ref stripe.Ref) {
	select {
	case r.failed <- ref:
	default:
	}
}

func (r *Reclaimer) freeFailed(ctx context.Context) error {
	refs := make([]stripe.Ref, len(r.failed))
	for i := range refs {
		refs[i] = <-r.failed
	}
	_, err := r.erase(ctx, refs, time.Time{}, byRecord)
	return err
}
