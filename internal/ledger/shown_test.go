package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// The archive takes nothing more, and no reader waits for long.
func TestRestartedLedgersTryToStoreTheLastSegmentAgainAndThenShowIt(t *testing.T) {
	for name, hangs := range map[string]bool{"it refuses": false, "it hangs": true} {
		t.Run(name, func(t *testing.T) {
			simulateVault(t, func(t *testing.T, v *vault) {
				v.stopAfterWrites()
				var tried atomic.Bool
				v.storage.Before(func(ctx context.Context, put bool) error {
					if !put {
						return nil
					}
					tried.Store(true)
					if hangs {
						<-ctx.Done()
					}
					return ledgertest.ErrStopped
				})
				v.start(v.machines...)
				v.await(v.machines...)
				l := v.machines[0].ledger()
				read := func(key string) error {
					store, err := l.Latest(t.Context())
					must(t, err)
					_, entry, err := store.Show(ledgertest.Txn(&pb.RangeRequest{Key: []byte(key)}))
					must(t, err)
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
					defer cancel()
					return l.AwaitSafe(ctx, entry)
				}
				first, last := v.acked[0], v.acked[len(v.acked)-1]
				must(t, read(first))
				if read(last) == nil {
					t.Error("the last change is shown at once")
				}
				time.Sleep(foundPatience)
				if err := read(last); err != nil || !tried.Load() {
					t.Errorf("in the end a read gives %v, and that the archive was tried is %t", err, tried.Load())
				}
			})
		})
	}
}
