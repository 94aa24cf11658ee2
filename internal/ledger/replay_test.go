package ledger

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// Ledgers that all replay wrongly agree with each other, so only the archive's digest can show it.
func TestAReplayThatLeadsElsewhereFails(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		m := c.machines[0]
		must(t, m.put("k", "v"))
		shelved, err := archive.New(new(ledgertest.Storage), make([]byte, 32))
		must(t, err)
		entries, err := m.ledger().log.Stable(0, 1<<30)
		must(t, err)
		_, err = shelved.Append(t.Context(), archive.Segment{Entries: entries, Digest: m.ledger().store.Digest() + 1}, false)
		must(t, err)

		cutPower(c.machines...)
		m.config.FS, m.config.Archive = vfs.NewCrashableMem(), shelved
		l, err := Start(t.Context(), m.config)
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := errors.Join(l.Run(ctx), l.Close()); !errors.Is(err, ErrStoreDiffers) || closed(l.Ready()) {
			t.Errorf("it ends with %v, and has served: %v", err, closed(l.Ready()))
		}
	})
}
