package meta

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// It takes seconds to be sure that a member is hung or not heard, and its site's calls and leases cannot wait so long. So a member
// says much sooner that it gets nothing done, whatever the cause. That may be wrong, since it only makes clients prefer another.

const lagAfter = etcdport.LagAfter

// watchLag keeps lags true while none of the barrier's rounds has succeeded for lagAfter. It begins some if clients do not, so that
// they are warned before their first write, which could not be sent again. It counts its looks, so a pause of the process is no lag.
func watchLag(ctx context.Context, b *barrier, lags *atomic.Bool) {
	var own *round
	var passed uint64
	var quiet time.Duration
	for pace.Sleep(ctx, etcdport.ProbeEvery) == nil {
		quiet += etcdport.ProbeEvery
		if now := b.passed.Load(); now != passed {
			passed, quiet = now, 0
		} else if own == nil || own.over() { // a second at once would be written to the log
			own = b.join()
		}
		lags.Store(quiet >= lagAfter)
	}
}
