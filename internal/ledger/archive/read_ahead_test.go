package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

func TestAReplayReadsEachSegmentOnceAndSeveralAtATime(t *testing.T) {
	const segments, roundTrip = 65, 30 * time.Millisecond
	t.Parallel()
	w := newWorld(t, 60)
	w.open()
	w.grow(segments)
	w.segment(3, 8) // another site's
	survey, err := w.Survey(t.Context())
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int64
		w.Before(func(context.Context, bool) error {
			reads.Add(1)
			time.Sleep(roundTrip)
			return nil
		})
		began := time.Now()
		must(t, survey.Replay(t.Context(), consensus.Position{}, func([]consensus.Entry) error { return nil }))
		if took := time.Since(began); reads.Load() != segments-1 || took > segments/atOnce*roundTrip { // the last is the survey's tail
			t.Errorf("%d reads take %v", reads.Load(), took)
		}
	})
}
