package relay

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// tellFor is how long after its last sum for a relay a gateway still reports its clients' bytes.
const tellFor = 5 * time.Second

// sharedLink has sums for relays wait for the clients of all of a site's gateways. They fill the links between the
// survivors for days, and would go on from one gateway while another serves a read. It costs a call inside the site for
// each of the clients' transfers, so shorter repairs do without it: see journal/bug-relays-slow-reads.md.
type sharedLink struct {
	gate   *pace.Gate                // at the whole link's rate, used while this gateway owns the budget
	used   atomic.Pointer[time.Time] // when this gateway last sent such a sum
	untold atomic.Int64              // its clients' bytes of which the owner has yet to hear
}

// noteClients holds repair back for some bytes of clients, which wait for no gate themselves.
func (r *Relay) noteClients(ctx context.Context, to topology.SiteID, n int) {
	l := r.links[to]
	l.spare.Note(n)
	if used := l.shared.used.Load(); n == 0 || used == nil || time.Since(*used) > tellFor {
		return
	}
	if l.shared.untold.Add(int64(n)) == int64(n) { // or else a call is under way, and the next has them
		go r.tellOwner(context.WithoutCancel(ctx), to)
	}
}

func (r *Relay) tellOwner(ctx context.Context, to topology.SiteID) {
	untold := &r.links[to].shared.untold
	for n := untold.Load(); n > 0; n = untold.Add(-n) {
		limited, cancel := context.WithTimeout(ctx, lateAfter)
		_ = r.spend(limited, &protocol.SpendRequest{To: to, Bytes: int(n), Clients: true}) // later they have left the link
		cancel()
	}
}
