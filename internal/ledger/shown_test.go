package ledger

import (
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// show is what the role does for a reader, who waits for five seconds.
func (v *vault) show(m *machine, key string) error {
	store, err := m.ledger().Latest(v.t.Context())
	must(v.t, err)
	_, entry, err := store.Show(ledgertest.Txn(&pb.RangeRequest{Key: []byte(key)}))
	must(v.t, err)
	ctx, cancel := context.WithTimeout(v.t.Context(), 5*time.Second)
	defer cancel()
	return m.ledger().AwaitSafe(ctx, entry)
}

// Nothing tells them whether all holders have that segment.
func TestRestartedLedgersShowTheLastSegmentOnlyOnceItIsStoredAgain(t *testing.T) {
	for name, hangs := range map[string]bool{"it refuses": false, "it hangs": true} {
		t.Run(name, func(t *testing.T) {
			simulateVault(t, func(t *testing.T, v *vault) {
				v.stopAfterWrites()
				v.storage.Before(func(ctx context.Context, put bool) error {
					if put && hangs {
						<-ctx.Done()
					}
					return map[bool]error{true: ledgertest.ErrStopped}[put]
				})
				v.start(v.machines...)
				v.await(v.machines...)
				m, first, last := v.machines[0], v.acked[0], v.acked[len(v.acked)-1]
				must(t, v.show(m, first))
				for range 20 {
					if v.show(m, last) == nil {
						t.Fatal("the last change is shown")
					}
				}
				v.delay(segmentTime)
				eventually(t, "the last change was shown", func() bool { return v.show(m, last) == nil })
			})
		})
	}
}

func TestTwoSitesShowAChangeAndThreeAcknowledgeIt(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		writer := v.machines[1]
		v.mustWrite(writer, "v")
		v.storage.SetSiteOut(true)
		key, err := v.write(writer, "v")
		if !errors.Is(err, ErrUnknown) {
			t.Fatalf("with a site out, a write gives %v", err)
		}
		for _, m := range v.machines {
			must(t, v.show(m, key))
		}
		before := v.storage.Files()
		time.Sleep(10 * time.Second)
		if len(v.storage.Files()) > len(before) {
			t.Error("two sites are sent what they have")
		}

		// Only files that three sites take may lead to an answer, so they must have that change too.
		v.storage.SetSiteOut(false)
		v.mustWrite(writer, "v")
		v.destroy(v.machines...)
		files := v.storage.Files()
		maps.DeleteFunc(files, func(_ stripe.Blob, f ledgertest.Stored) bool { return f.TwoSites })
		v.storage.SetFiles(files)
		v.acked = append(v.acked, key)
		v.start(v.machines...)
		v.verify(v.machines...)
	})
}

// Each confirmation makes an entry of the new epoch, and each write one more that readers wait for.
func TestWritesAreAcknowledgedSoonAfterTheThirdSiteReturnsToRestartedLedgers(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.mustWrite(v.machines[0], "v")
		v.halt(v.machines...)
		v.storage.SetSiteOut(true)
		v.start(v.machines...)
		v.await(v.machines...)
		time.Sleep(10 * time.Second)
		before := len(v.storage.Files())
		time.Sleep(10 * time.Second)
		if added := len(v.storage.Files()) - before; added > 0 {
			t.Errorf("with no change, two sites are sent %d segments", added)
		}
		v.storage.SetSiteOut(false)
		v.load(10 * time.Millisecond)
		time.Sleep(time.Second)
		if _, err := v.write(v.machines[0], "v"); err != nil {
			t.Error(err)
		}
	})
}
