package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

func TestAGatewayThatRestartsCountsWhatNoPollHadRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		live := func(sends int64) int64 {
			r := new(Relay)
			r.Dir, r.untold.changed = dir, make(chan struct{}, 1)
			r.countSent(report.Totals{CrossSiteBytes: sends})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			r.keepUntold(ctx)
			return r.untold.sent.CrossSiteBytes
		}
		if first, second := live(700), live(50); first != 700 || second != 750 {
			t.Errorf("it had %d bytes to report, and after a restart %d", first, second)
		}
	})
}
