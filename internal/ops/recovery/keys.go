package recovery

import (
	"errors"
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// ErrKeyGivenUp is what Cluster.Keys gives for a key that the operator calls lost for good. Its stripes then count as unreadable.
var ErrKeyGivenUp = fmt.Errorf("%w, and was named as lost", stripe.ErrNoKey)

// stopForKey is nil unless a read has failed for a key that may yet turn up. That is no loss, so it cannot be accepted as one.
func stopForKey(err error) error {
	if !errors.Is(err, stripe.ErrNoKey) || errors.Is(err, ErrKeyGivenUp) {
		return nil
	}
	return fmt.Errorf("%w. If it is lost for good, name it with --lost-key", err)
}
