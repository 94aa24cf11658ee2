package healer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Repair gives up a file of the ledgers that cannot be rebuilt, and records no gap for it: most are of writes that failed, and only a
// ledger can tell. Its volume then passes for complete. So the site is in doubt of the log until a ledger has compared it with its own,
// and has stored again what is missing. The swap does not wait for that, since the ledger may need the volume.

const (
	logDoubtRecord = "log-doubt"
	mendLimit      = 10 * time.Minute
)

// logDoubt counts a leader's reasons to doubt the log. It needs the leader's mutex.
type logDoubt struct {
	raised, settled int
	inherited       bool          // the last leader's record has been read
	saving          chan struct{} // taken while the record is changed
}

// doubtLog returns once a later leader would doubt the log too.
func (h *leader) doubtLog(ctx context.Context) error {
	return h.saveDoubt(ctx, func(d *logDoubt) { d.raised++ })
}

// doubtLogWithout does so if some stripes that repair gives up are the ledgers'.
func (h *leader) doubtLogWithout(ctx context.Context, dead []stripe.ID) error {
	if !slices.ContainsFunc(dead, stripe.ID.Ledger) {
		return nil
	}
	return h.doubtLog(ctx)
}

func (h *leader) saveDoubt(ctx context.Context, change func(*logDoubt)) error {
	select {
	case h.doubt.saving <- struct{}{}:
		defer func() { <-h.doubt.saving }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var record any
	h.mu.Lock()
	change(&h.doubt)
	if h.doubt.raised > h.doubt.settled {
		record = true
	}
	h.mu.Unlock()
	return h.term.Records().Set(ctx, map[string]any{logDoubtRecord: record})
}

// inheritDoubt reads the last leader's record, once.
func (h *leader) inheritDoubt(ctx context.Context) error {
	h.mu.Lock()
	inherited := h.doubt.inherited
	h.mu.Unlock()
	if inherited {
		return nil
	}
	var doubted bool
	if err := h.term.Records().Read(ctx, logDoubtRecord, &doubted); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.doubt.inherited = true
	if doubted {
		h.doubt.raised++
	}
	return nil
}

// mendLog settles the doubts that there are as it begins.
func (h *leader) mendLog(ctx context.Context) error {
	if err := h.inheritDoubt(ctx); err != nil {
		return err
	}
	h.mu.Lock()
	doubt := h.doubt
	h.mu.Unlock()
	if doubt.raised == doubt.settled {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, mendLimit)
	defer cancel()
	if err := h.Catalog.MendLog(limited); err != nil {
		return err
	}
	return h.saveDoubt(ctx, func(d *logDoubt) { d.settled = doubt.raised })
}

// proveLog clears the marks that swaps have left in this site's volumes for want of a later end of the log.
func (h *leader) proveLog(ctx context.Context) error {
	var marked []*volume.Volume
	for _, v := range h.Map.Snapshot().Volumes {
		if !v.Unproven.Empty() && v.Index(h.site) >= 0 {
			marked = append(marked, v)
		}
	}
	if len(marked) == 0 {
		return nil
	} else if err := h.Catalog.ExtendLog(ctx); err != nil {
		return err
	}
	slices.SortFunc(marked, func(a, b *volume.Volume) int { return cmp.Compare(a.ID, b.ID) })
	for _, seen := range marked {
		err := h.term.Update(ctx, seen.ID, func(v *volume.Volume) (*volume.Volume, error) { return v.Proven(seen.Epoch), nil })
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *logDoubt) problems(site string) []report.Problem {
	if d.raised == d.settled {
		return nil
	}
	return []report.Problem{{
		Kind: "log-unchecked", Severity: report.Error, Subject: site,
		Text:   "Repair in site " + site + " could not rebuild some files of the catalog's log, and no ledger has yet stored again what is missing.",
		Action: "Erase no ledger. This ends by itself once the ledgers, and the nodes of three sites, are up. The healer's log says what it waits for.",
	}}
}
