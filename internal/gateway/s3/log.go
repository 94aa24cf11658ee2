package s3

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// evenWhenFull are the changes, beside DELETEs, that may use an archive's last room. A lock must not lapse for lack of it.
var evenWhenFull = []string{"delete", "retention", "legal-hold"}

// prepareLog refuses changes while the catalog's log cannot be stored. One would be applied and never acknowledged, and
// its key could not be read meanwhile.
func (s *server) prepareLog(r *request, op *operation) error {
	if s.LogRoom == nil || !op.changes() {
		return nil
	}
	storesBytes := op.needs == add && op.method == http.MethodPut && (op.copies || r.body.size != 0)
	if storesBytes { // which fails first
		return nil
	}
	adds := op.method != http.MethodDelete && !slices.Contains(evenWhenFull, op.selector)
	err := s.checkLogRoom(r, adds)
	if makesBucket := op.target == onBucket && op.method == http.MethodPut && op.selector == ""; makesBucket && errors.Is(err, stripe.ErrNoSpace) {
		// Tools such as rclone make their bucket first, and go on only if they hear that it exists.
		if _, absent := s.Catalog.Bucket(r.ctx, r.bucket); absent == nil {
			return nil
		}
	}
	return err
}

func (s *server) checkLogRoom(r *request, adds bool) error {
	if s.LogRoom == nil {
		return nil
	}
	switch err := s.LogRoom(r.ctx, adds); {
	case err == nil || adds && errors.Is(err, stripe.ErrNoSpace):
		return err
	case errors.Is(err, stripe.ErrNoSpace): // whose own advice is to delete objects
		return fmt.Errorf("%w: the nodes have no room even to record the change, so it was not made; "+
			"clear other files from their disks, or add or replace nodes", catalog.ErrUnavailable)
	default:
		return fmt.Errorf("%w: the change could not be recorded on the nodes, so it was not made: %v", catalog.ErrUnavailable, err)
	}
}
