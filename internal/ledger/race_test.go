package ledger

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// race has clients of every ledger compete for the next version of two keys. The winner also writes a receipt.
type race struct {
	*cluster
	finish func()

	mu       sync.Mutex
	answered int64            // the latest revision in any answer
	won      map[string]bool  // by key and version
	receipts map[string]int64 // the revision that each must have; zero if it must be absent
	answers  map[*machine]int
}

func (c *cluster) race() *race {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	r := &race{cluster: c, won: map[string]bool{}, receipts: map[string]int64{}, answers: map[*machine]int{}}
	r.finish = func() {
		cancel()
		clients.Wait()
	}
	c.t.Cleanup(r.finish)
	for client := range 3 * len(c.machines) {
		clients.Go(func() {
			for n := 0; pace.Sleep(ctx, 5*time.Millisecond) == nil; n++ {
				r.try(ctx, c.machines[client/3], fmt.Sprint("key ", n%2), fmt.Sprint("receipt ", client, n))
			}
		})
	}
	return r
}

func (r *race) try(ctx context.Context, m *machine, key, receipt string) {
	p := m.running.Load()
	if p == nil {
		return
	}
	r.mu.Lock()
	atLeast := r.answered
	r.mu.Unlock()
	store, err := p.Latest(ctx)
	if err != nil {
		return
	}
	seen, revision, err := get(store, key)
	if err != nil {
		return
	} else if revision < atLeast {
		r.t.Errorf("a read saw revision %d, after %d had been answered", revision, atLeast)
	}

	claim := ledgertest.Txn(ledgertest.Put(key, receipt), ledgertest.Put(receipt, "won"))
	claim.Compare = []*pb.Compare{{Key: []byte(key), TargetUnion: &pb.Compare_Version{Version: seen.GetVersion()}}}
	claim.Failure = ledgertest.Txn(ledgertest.Put(receipt, "lost")).Success
	result, err := p.Commit(ctx, kv.Command{Txn: claim})

	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(err, ErrBusy) || errors.Is(err, ErrNotReady) {
		r.receipts[receipt] = 0
	}
	if err != nil || m.running.Load() != p {
		return
	}
	r.answered, r.receipts[receipt] = max(r.answered, result.Revision), result.Revision
	r.answers[m]++
	if prize := fmt.Sprint(key, " after version ", seen.GetVersion()); result.Txn.Succeeded {
		if r.won[prize] {
			r.t.Errorf("%s was won twice", prize)
		}
		r.won[prize] = true
	}
}

// goesOn waits until every ledger has answered some more.
func (r *race) goesOn(after string) {
	r.t.Helper()
	answers := func(m *machine) int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.answers[m]
	}
	for _, m := range r.machines {
		before := answers(m)
		eventually(r.t, "every ledger answered after "+after, func() bool { return answers(m) >= before+10 })
	}
}

// check holds every ledger against all that the clients were told.
func (r *race) check() {
	r.finish()
	for _, m := range r.machines {
		eventually(r.t, "a ledger caught up", func() bool { return m.ledger().store.Revision() >= r.answered })
		for receipt, revision := range r.receipts {
			found, _, err := get(m.ledger().store, receipt)
			if err != nil || found.GetModRevision() != revision || found.GetVersion() > 1 {
				r.t.Fatalf("ledger %v should have %s once, at revision %d: %v, %v", m.config.Self, receipt, revision, found, err)
			}
		}
		must(r.t, m.ledger().store.Verify(r.t.Context()))
		if differing := m.ledger().Status().Differing; len(differing) > 0 {
			r.t.Errorf("ledger %v differs from %v", m.config.Self, differing)
		}
	}
	r.t.Logf("%d answers and %d wins, up to %v", len(r.receipts), len(r.won), r.machines[0].ledger().Status().Applied)
}

func TestRacingWritesOutliveEtcdAndALedger(t *testing.T) {
	for _, voters := range []int{3, 4} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			c := newCluster(t, voters, 0)
			etcd, a, b := c.newGroup(3), c.machines[0], c.machines[1]
			etcd.start("first")
			c.run()
			r := c.race()
			r.goesOn("the start")

			etcd.stop()
			etcd.copy("first", "old")
			old := a.image()
			etcd.start("first")
			r.goesOn("a restart of etcd")

			cutPower(a)
			etcd.stop()
			a.config.FS = old
			etcd.start("old")
			a.start()
			r.goesOn("a rollback of etcd and a ledger")

			cutPower(b)
			etcd.stop()
			b.config.FS = vfs.NewCrashableMem()
			etcd.start("empty")
			b.start()
			r.goesOn("the loss of etcd and a ledger")

			cutPower(c.machines...)
			for _, m := range c.machines {
				m.start()
			}
			r.goesOn("a power cut under every ledger")
			r.check()
		})
	}
}

var seeds = flag.Uint64("seeds", 1, "how many orders of faults to try")

func TestRacingWritesOutliveAnyOrderOfFaults(t *testing.T) {
	for seed := range *seeds {
		simulate(t, 3+int(seed+1)%3, 0, func(t *testing.T, c *cluster) {
			c.syncTime = 3 * time.Millisecond
			c.run()
			r, random := c.race(), rand.New(rand.NewPCG(seed, 0))
			for range 3 {
				forgetful := c.machines[random.IntN(len(c.machines))]
				old := forgetful.image()
				for range 6 {
					time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
					switch some := c.machines[random.IntN(len(c.machines)):]; random.IntN(4) {
					case 0:
						c.replaceEtcd(some...)
					case 1:
						some[0].cut.Store(!some[0].cut.Load())
					case 2:
						cutPower(some...)
						for _, m := range some {
							m.start()
						}
					case 3:
						cutPower(forgetful)
						forgetful.config.FS = old
						old = forgetful.image()
						forgetful.start()
					}
				}
				c.replaceEtcd(c.machines...)
				for _, m := range c.machines {
					m.cut.Store(false)
				}
				r.goesOn("the faults")
			}
			r.check()
		})
	}
}
