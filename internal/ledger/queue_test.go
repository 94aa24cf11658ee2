package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// The ledger is offered 2,400 calls a second, and applies 600.
func TestASlowLedgerAdmitsNoMoreThanItCanAnswerInTime(t *testing.T) {
	var longest time.Duration
	synctest.Test(t, func(*testing.T) {
		q, command := newQueue(), make([]byte, batchBytes/120)
		for range 100 {
			for range 480 {
				_ = q.admit(&call{command: command, result: make(chan kv.Result, 1)})
			}
			b := q.take()
			q.await(b, consensus.Proposal{})
			time.Sleep(200 * time.Millisecond)
			q.applied(consensus.Entry{}, make([]kv.Result, len(b.calls)))
			q.expire(time.Now().Add(-patience))
			longest = time.Since(b.calls[0].queued)
		}
	})
	if longest > 5*time.Second {
		t.Errorf("calls wait for %v, by when their gateways have given up", longest)
	}
}
