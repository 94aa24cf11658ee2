package underway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestAWriteWantsOnlyWhatItMayCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ws Writes
		b, v := stripe.NewBlob(0, time.Now()), &volume.Volume{ID: 1, Epoch: 1}
		now := map[volume.ID]*volume.Volume{1: v}
		want := func(what string, seq uint16, wanted bool) {
			if got := len(ws.Wanted([]stripe.ID{b.Stripe(seq)}, now)) > 0; got != wanted {
				t.Errorf("that %s is wanted is %t", what, got)
			}
		}
		ws.Begin(b)
		for seq := range uint16(3) {
			ws.Try(b.Stripe(seq), v)
		}
		ws.Tried(b.Stripe(0), false)
		ws.Tried(b.Stripe(1), true)
		want("a failed attempt", 0, false)
		want("an attempt in flight", 2, true)
		want("the next attempt", 3, true)

		now[1] = &volume.Volume{ID: 1, Epoch: 2}
		want("an attempt that a seal has overtaken", 2, false)
		if !ws.Tried(b.Stripe(2), true) {
			t.Error("a stripe that was given up may be committed")
		}

		request, end := context.WithCancel(t.Context())
		ws.End(b, true)
		want("a stripe on its way to its request", 1, true)
		ws.Commit(request, b)
		time.Sleep(2 * handOver)
		want("a stripe whose commit is slow", 1, true)
		end()
		synctest.Wait()
		if len(ws.blobs) > 0 {
			t.Error("the write is remembered after its request")
		}
	})
}
