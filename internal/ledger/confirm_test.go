package ledger

import (
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// All ledgers here have one clock. So the others do at once what they would do after trustAfter, which is how it looks to a
// ledger whose machine is suspended meanwhile.
func TestALedgerWhoseClockStoodStillAcknowledgesNoLostHistory(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		lone, others := v.machines[0], v.machines[1:]
		v.mustWrite(lone, "v")
		time.Sleep(10 * time.Second)
		v.delay(500 * time.Millisecond)
		var client sync.WaitGroup
		client.Go(func() { _, _ = v.write(lone, "v") })
		time.Sleep(50 * time.Millisecond)
		v.delay(segmentTime)
		lone.cut.Store(true)
		v.destroy(others...)
		v.replaceEtcd(others...)
		v.start(others...)
		for _, m := range others {
			eventually(t, "a ledger ran", func() bool { return m.running.Load() != nil })
			must(t, m.ledger().Trust(t.Context()))
		}
		v.mustWrite(others[0], "v")
		client.Wait()
		v.verify(others...)
	})
}

// Otherwise the keys that were changed last could not be read for as long as etcd is down.
func TestASegmentIsConfirmedWithoutEtcd(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.mustWrite(v.machines[0], "v")
		time.Sleep(10 * time.Second)
		time.AfterFunc(segmentTime, func() {
			for _, m := range v.machines {
				m.mute.Store(true)
			}
		})
		began := time.Now()
		if _, err := v.write(v.machines[0], "v"); err != nil || time.Since(began) > 3*v.oneWay+segmentTime+2*batchEvery {
			t.Errorf("the write takes %v, and gives %v", time.Since(began), err)
		}
	})
}

func TestOnlyNewTokensCostABarrier(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		lone := v.machines[0]
		entriesOfAWrite := func() uint64 {
			before := lone.ledger().log.End().Index
			v.mustWrite(lone, "v")
			return lone.ledger().log.End().Index - before
		}
		entriesOfAWrite()
		known := entriesOfAWrite()
		must(t, lone.config.Archive.Recount(t.Context()))
		listed := entriesOfAWrite()
		v.survey()
		if surveyed, again := entriesOfAWrite(), entriesOfAWrite(); known != 1 || listed != 1 || surveyed != 2 || again != 1 {
			t.Errorf("a write takes %d entries, %d after tidying's list, %d after a survey, and then %d", known, listed, surveyed, again)
		}
	})
}

func TestAMissingTokenIsNeverConfirmed(t *testing.T) {
	given, c := confirmation{tokens: stripe.Tokens{Volume: 1, Sum: stripe.SumOfTokens([]stripe.LogToken{7, 0, 9})}}, newConfirmations()
	if c.add(given); c.has(given) {
		t.Error("a barrier has confirmed a holder that gives no token")
	}
}
