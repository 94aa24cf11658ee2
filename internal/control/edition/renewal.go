package edition

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Renewed certificates wait at the desks of a site's healers, which keep them in their folders, and go out with the answers to
// check-ins. A process that misses them all is still warned of 30 days before its own run out.

const renewalsFile = "renewals"

var renewalsFormat = versioned.Format{Version: 1}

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
func (d *Desk) offer(ctx context.Context, renewals *map[string]pki.Renewal) (*[]string, error) {
	taken, news := d.remember(*renewals)
	if !news || d.held.dir == "" {
		return &taken, nil
	}
	select {
	case d.saving <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	saved := make(chan struct{})
	go func() { // so that a disk which hangs holds up nothing else
		defer close(saved)
		if err := d.saveRenewals(); err != nil {
			d.held.log.Warn("cannot keep the renewed certificates, so a restart would forget them", "error", err)
		}
		<-d.saving
	}()
	select {
	case <-saved:
		return &taken, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d *Desk) saveRenewals() error {
	all := map[string]pki.Renewal{}
	d.mu.Lock()
	for name, r := range d.renewals {
		all[name] = r.Renewal
	}
	d.mu.Unlock()
	return atomicfile.Write(filepath.Join(d.held.dir, renewalsFile), renewalsFormat.EncodeFile(all), 0o600)
}

func (d *Desk) loadRenewals() {
	if d.held.dir == "" {
		return
	}
	var all map[string]pki.Renewal
	data, err := os.ReadFile(filepath.Join(d.held.dir, renewalsFile))
	if err == nil {
		err = renewalsFormat.DecodeFile(data, &all)
	}
	if err == nil {
		d.remember(all)
	} else if !errors.Is(err, fs.ErrNotExist) {
		d.held.log.Warn("cannot read the renewed certificates that were kept; run `regrow certs renew` again", "error", err)
	}
}

func (d *Desk) remember(renewals map[string]pki.Renewal) (taken []string, news bool) {
	c := d.held.Cluster()
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, r := range renewals {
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
	return taken, news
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
