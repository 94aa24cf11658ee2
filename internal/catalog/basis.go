package catalog

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Basis is what a change was planned by, in a listing of its key's versions. Unless it is zero, the change gives
// ErrNotEnabled if the bucket no longer keeps every version, and ErrPrecondition if the rest no longer holds.
type Basis struct {
	Newest string // the Stamp of the key's newest version or delete marker
	Kept   string // optional: the Stamp of a version that the key must still have
}

// These headers carry a Basis to a gateway. They begin with x-amz, so that one which does not know them refuses the change.
const (
	NewestHeader = "X-Amz-Regrow-If-Newest"
	KeptHeader   = "X-Amz-Regrow-If-Kept"
)

// Stamp tells a version from all others that its key has had. An id does not, since null is used again.
func (o *Object) Stamp() string { return fmt.Sprint(o.id(), stampSeparator, o.Modified.UnixMilli()) }

const stampSeparator = "@"

// checkBasis gives the conditions under which the change's Basis goes on holding. That no version is added
// is one of every change that has a Condition.
func (s *replacement) checkBasis(ctx context.Context, h head) (when []clientv3.Cmp, _ error) {
	basis := s.cond.Basis
	if basis == (Basis{}) {
		return nil, nil
	}
	newest, err := decodeObject(s.key, cmp.Or(h.newest, h.current))
	if newest == nil || newest.Stamp() != basis.Newest {
		return nil, cmp.Or(err, ErrPrecondition)
	}
	when = append(when, newest.unchanged(s.bucket))
	if basis.Kept == "" {
		return when, nil
	}
	id, _, _ := strings.Cut(basis.Kept, stampSeparator)
	kept, err := s.find(ctx, id, h)
	if kept == nil || kept.Stamp() != basis.Kept {
		return nil, cmp.Or(err, ErrPrecondition)
	}
	return append(when, kept.unchanged(s.bucket)), nil
}
