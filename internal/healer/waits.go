package healer

import (
	"context"

	"github.com/regrow-archive/regrow/internal/healer/core"
)

const waitsRecord = "waits"

// waitsKeeper gives the task that tells the core of the last leader's core.Waits, and from then on saves its own.
func (h *leader) waitsKeeper() func(context.Context) error {
	var saved *core.Waits
	return func(ctx context.Context) error {
		if saved == nil {
			var last core.Waits
			if err := h.term.Records().Read(ctx, waitsRecord, &last); err != nil {
				return err
			}
			saved = &last
			h.lock()
			defer h.mu.Unlock()
			h.step(last)
			return nil
		}
		h.lock()
		waits := h.core.Waits()
		h.mu.Unlock()
		if waits.Equal(*saved) {
			return nil
		}
		if err := h.term.Records().Set(ctx, map[string]any{waitsRecord: waits}); err != nil {
			return err
		}
		saved = &waits
		return nil
	}
}
