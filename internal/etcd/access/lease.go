package access

import (
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// etcd keeps no owner with a lease. So the upper half of its id is a hash of the caller's name, which any member can check.

func (g Gate) leaseMark() int64 { return int64(xxh3.HashString(g.Caller)>>33) | 1 }

func (g Gate) newLease() int64 { return g.leaseMark()<<32 | int64(rand.Uint32()) }

func (g Gate) ownLease(id int64) error {
	if id>>32 != g.leaseMark() {
		return ErrDenied
	}
	return nil
}
