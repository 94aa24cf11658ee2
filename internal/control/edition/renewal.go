package edition

import (
	"context"
	"fmt"
	"hash/fnv"

	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Renewed certificates wait at the desks of a site's healers, in memory, and go out with the answers to check-ins. A process that
// misses them all is still warned of 30 days before its own run out.

// markOf tells a renewal from others, and is zero for none.
func markOf(r pki.Renewal) uint64 {
	if len(r) == 0 {
		return 0
	}
	h := fnv.New64a()
	fmt.Fprint(h, r) // which sorts a map
	return h.Sum64() | 1
}

// offer keeps renewals, and names the processes that have taken theirs.
func (d *Desk) offer(_ context.Context, renewals *map[string]pki.Renewal) (*[]string, error) {
	c := d.held.Cluster()
	d.mu.Lock()
	defer d.mu.Unlock()
	var taken []string
	var news bool
	for name, r := range *renewals {
		mark := markOf(r)
		if c.Process(name) != nil && d.renewals[name].mark != mark {
			d.renewals[name], news = renewal{r, mark}, true
		}
		if v := d.heard[name]; v != nil && v.renewal == (protocol.RenewalSeen{Mark: mark, Taken: true}) {
			taken = append(taken, name)
		}
	}
	if news {
		close(d.offered)
		d.offered = make(chan struct{})
	}
	return &taken, nil
}

type renewal struct {
	pki.Renewal
	mark uint64
}

// unseen gives a process's renewal unless it has seen that, and what is closed once there are new ones.
func (d *Desk) unseen(name string, seen protocol.RenewalSeen) (pki.Renewal, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.renewals[name]; r.mark != seen.Mark {
		return r.Renewal, d.offered
	}
	return nil, d.offered
}

// takeRenewal gives what the process is to say in its next check-ins.
func (h *Holder) takeRenewal(id *pki.Identity, r pki.Renewal) protocol.RenewalSeen {
	err := id.Take(r)
	if err != nil {
		h.log.Error("cannot take a renewed certificate", "error", err)
	}
	return protocol.RenewalSeen{Mark: markOf(r), Taken: err == nil}
}
