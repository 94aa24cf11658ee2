package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

func TestLosingEtcdAndASiteOnlyDelaysAWrite(t *testing.T) {
	simulate(t, 4, 0, func(t *testing.T, c *cluster) {
		c.run()
		m := c.machines[3]
		m.mute.Store(true)
		var write errgroup.Group
		write.Go(func() error { return m.put("k", "v") })
		time.Sleep(time.Second)

		lost := time.Now()
		c.machines[0].stop(nil)
		c.replaceEtcd(c.machines...)
		m.mute.Store(false)
		must(t, write.Wait())
		if pause := time.Since(lost); pause > 1500*time.Millisecond || m.versions("k") != 1 {
			t.Errorf("it took %v, and applied %d times", pause, m.versions("k"))
		}
	})
}

// Some batches are taken while a promise is being synced, and some reach etcd just before the epoch opens.
func TestSteadyWritesPassIntoANewEpochOnceEach(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.syncTime = 8 * time.Millisecond
		c.run()
		var writes errgroup.Group
		for n := range 600 {
			if n == 50 {
				c.replaceEtcd(c.machines...)
			}
			writes.Go(func() error { return c.machines[n%3].put("k", "v") })
			time.Sleep(2 * time.Millisecond)
		}
		must(t, writes.Wait())
		if n := c.machines[0].versions("k"); n != 600 {
			t.Errorf("600 writes applied %d times", n)
		}
	})
}

func TestALostProposalDelaysAReadAndLeavesAWriteInDoubt(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		m, began := c.machines[0], time.Now()
		m.mute.Store(true)
		time.AfterFunc(time.Second, func() { m.mute.Store(false) })
		var write errgroup.Group
		write.Go(func() error { return m.put("k", "v") })
		if m.versions("k") != 0 || time.Since(began) > 1500*time.Millisecond {
			t.Errorf("the read took %v", time.Since(began))
		}
		if err := write.Wait(); !errors.Is(err, ErrUnknown) || m.ledger().Status().Waiting != 0 {
			t.Errorf("the write gives %v, and %+v", err, m.ledger().Status())
		}
	})
}

func TestALedgerWithAnEtcdOfItsOwnConfirmsNothing(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		alone := c.machines[0]
		alone.cut.Store(true)
		c.replaceEtcd(c.machines[1:]...)
		must(t, c.machines[1].put("k", "v"))
		_, readErr := alone.ledger().Latest(t.Context())
		if writeErr := alone.put("k", "w"); readErr == nil || writeErr == nil {
			t.Errorf("a read gives %v, and a write %v", readErr, writeErr)
		}
		if alone.ledger().Connected() || !c.machines[1].ledger().Connected() {
			t.Error("they do not know who is cut off")
		}
		alone.cut.Store(false)
		c.replaceEtcd(c.machines...)
		if n := alone.versions("k"); n != 1 {
			t.Errorf("the key has %d versions", n)
		}
	})
}

func TestALedgerAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		m := c.machines[0]
		must(t, errors.Join(m.put("so that the old disk", ""), m.put("has entries to apply", "")))
		old := m.image()
		must(t, m.put("k", "v"))
		m.stop(nil)
		m.config.FS = old
		m.cut.Store(true)
		m.start()
		time.Sleep(time.Minute)
		if _, err := m.ledger().Local(); !errors.Is(err, ErrNotReady) || !errors.Is(m.put("k", "w"), ErrNotReady) {
			t.Errorf("it answers, with %v", err)
		}
		m.cut.Store(false)
		<-m.ledger().Ready()
		if found, _, _ := get(m.ledger().store, "k"); found.GetVersion() != 1 {
			t.Errorf("it is ready with %v", found)
		}
	})
}

func TestTrustedLedgersStartWithASiteAway(t *testing.T) {
	simulate(t, 4, 0, func(t *testing.T, c *cluster) {
		c.run()
		must(t, c.machines[0].put("k", "v"))
		cutPower(c.machines...)
		for _, m := range c.machines[1:] {
			m.start()
			must(t, m.ledger().Trust(t.Context()))
		}
		c.machines[1].awaitReady()
		if c.machines[1].versions("k") != 1 {
			t.Error("the write is lost")
		}
	})
}

func TestOverloadIsRefusedBeforeItIsLogged(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		m := c.machines[0]
		for key, flood := range map[string]struct{ calls, bytes, admitted int }{
			"many":  {mostCalls + 100, 0, mostCalls},
			"large": {70, 1 << 20, 63},
		} {
			m.cut.Store(true)
			command := kv.Command{Txn: ledgertest.Txn(ledgertest.Put(key, strings.Repeat("x", flood.bytes)))}
			for i := range flood.calls {
				if _, err := m.ledger().enqueue(nil, command); errors.Is(err, ErrBusy) != (i >= flood.admitted) {
					t.Fatalf("%s: call %d gives %v", key, i, err)
				}
				if i%(flood.calls/10) == 0 {
					time.Sleep(50 * time.Millisecond) // so that some are in the log, where they still count
				}
			}
			m.cut.Store(false)
			eventually(t, "the queue emptied", func() bool { return m.ledger().Status().Waiting == 0 })
			must(t, m.put(key, ""))
			if n := m.versions(key); n != int64(flood.admitted+1) {
				t.Errorf("%s: %d calls applied", key, n)
			}
		}
	})
}

func TestWhatIsInvalidOrAbandonedIsNotLogged(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		time.Sleep(time.Second)
		m := c.machines[0]
		before := m.ledger().Status().End
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		_, abandoned := m.ledger().Commit(gone, kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", ""))})
		invalid := m.put("", "")
		time.Sleep(time.Second)
		if abandoned == nil || !errors.Is(invalid, rpctypes.ErrGRPCEmptyKey) || m.ledger().Status().End != before {
			t.Errorf("they give %v and %v, and %+v", abandoned, invalid, m.ledger().Status())
		}
	})
}

func TestCallsThatWaitTogetherShareAnEntry(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		time.Sleep(time.Second) // for all to follow
		m := c.machines[0]
		before := m.ledger().Status().End.Index
		var calls sync.WaitGroup
		var slow atomic.Int64
		for range 1000 {
			time.Sleep(100 * time.Microsecond)
			calls.Go(func() {
				began := time.Now()
				if m.put("k", "") != nil || time.Since(began) > c.oneWay+batchEvery {
					slow.Add(1)
				}
			})
		}
		calls.Wait()
		if entries := m.ledger().Status().End.Index - before; entries > 22 || slow.Load() > 0 {
			t.Errorf("a tenth of a second took %d entries, and %d calls failed or waited for more than a batch and a report", entries, slow.Load())
		}
	})
}

func TestTheLargestTransactionFitsEtcd(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.newGroup(1).start("etcd")
	c.run()
	noise := make([]byte, kv.MostRequestBytes-20)
	rand.Read(noise)
	eventually(t, "it was applied", func() bool { return c.machines[0].put("k", string(noise)) == nil })
}

func TestALeaseRunsOutWithoutTheLedgerThatGrantedIt(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		a, b := c.machines[0], c.machines[1]
		for _, command := range []kv.Command{
			{Lease: &kv.LeaseCommand{Action: kv.Grant, ID: 7, Seconds: 10, Term: 1}},
			{Txn: ledgertest.Txn(&pb.PutRequest{Key: []byte("k"), Lease: 7})},
			{Lease: &kv.LeaseCommand{Action: kv.Renew, ID: 7, Term: 2}},
		} {
			time.Sleep(4 * time.Second)
			_, err := a.ledger().Commit(t.Context(), command)
			must(t, err)
		}
		a.stop(nil)
		renewed := time.Now()
		eventually(t, "the key went", func() bool { return b.versions("k") == 0 })
		if lasted := time.Since(renewed); lasted < 10*time.Second || lasted > 12*time.Second {
			t.Errorf("it lasted %v", lasted)
		}
	})
}

func TestThePastIsForgottenHereAndInEtcd(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		etcd, m := c.replaceEtcd(c.machines...), c.machines[0]
		c.run()
		must(t, m.put("k", "v"))
		logged := etcd.Revision()
		time.Sleep(keptPast - time.Second)
		kept := m.ledger().store.Oldest()
		time.Sleep(2 * time.Second)
		if oldest := m.ledger().store.Oldest(); kept != 1 || oldest != 2 || etcd.Oldest() <= logged {
			t.Errorf("the oldest revision was %d and then %d; etcd's is %d", kept, oldest, etcd.Oldest())
		}
	})
}

func TestALedgerThatTheLogHasLeftBehindGoesOnFromACopy(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		for _, m := range c.machines {
			m.config.LogBytes = 4000
		}
		c.run()
		a, b := c.machines[0], c.machines[1]
		b.stop(nil)
		for range 100 {
			must(t, a.put("k", "v"))
		}
		time.Sleep(time.Second)
		if size := a.ledger().Status().LogBytes; size < 3000 || size > 4000 {
			t.Errorf("the log has %d bytes", size)
		}
		b.start()
		eventually(t, "it was stranded", func() bool { return b.ledger().Status().Stranded })
		b.stop(nil)

		_, err := a.ledger().store.Checkpoint(t.Context(), "copy")
		must(t, err)
		must(t, b.config.FS.RemoveAll("ledger/"+StoreFolder))
		_, err = vfs.Clone(a.config.FS, b.config.FS, "copy", "ledger/"+StoreFolder)
		must(t, err)
		cutPower(c.machines[2]) // whose store must have all that its log has dropped
		c.machines[2].start()
		b.start()
		b.awaitReady()
		if n := b.versions("k"); n != 100 {
			t.Errorf("the key has %d versions", n)
		}
	})
}

func TestAStandbyServesAndTakesOver(t *testing.T) {
	simulate(t, 3, 1, func(t *testing.T, c *cluster) {
		c.run()
		standby := c.machines[3]
		time.Sleep(time.Second) // for all to hear that all have recovered
		c.machines[0].stop(nil)
		must(t, standby.put("k", "v"))
		voters := []consensus.ID{c.machines[1].config.Self, c.machines[2].config.Self, standby.config.Self}
		must(t, standby.ledger().ChangeVoters(t.Context(), voters, 1))
		eventually(t, "it voted", func() bool { return slices.Equal(standby.ledger().Status().Members.Voters, voters) })
		c.machines[1].stop(nil)
		must(t, standby.put("k", "w"))
	})
}

func TestALedgerWhoseStoreDiffersStops(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		a, b := c.machines[0], c.machines[1]
		must(t, a.put("key", "v"))
		a.stop(nil)
		db, err := lsm.Open(a.config.FS, "ledger/"+StoreFolder, a.config.Log, &pebble.Options{})
		must(t, err)
		must(t, errors.Join(db.Delete([]byte("kkey"), pebble.Sync), db.Close()))
		a.start()
		a.awaitReady()

		must(t, b.put("key", "w"))
		time.Sleep(time.Second)
		synctest.Wait()
		if _, err := a.ledger().Local(); err == nil {
			t.Error("it still answers")
		}
		a.stop(ErrStoreDiffers)
		must(t, b.put("key", "x"))
	})
}

func TestOnlyVotersThatAreHeardCanOutvoteAStore(t *testing.T) {
	simulate(t, 4, 0, func(t *testing.T, c *cluster) {
		c.run()
		m := c.machines[0]
		m.cut.Store(true)
		time.Sleep(time.Second)
		for _, from := range [][]consensus.ID{{m.config.Voters[1], consensus.NewID(1, 1), consensus.NewID(2, 1)}, m.config.Voters[2:3]} {
			time.Sleep(comparisonLasts + time.Second)
			for _, id := range from {
				m.ledger().digests.heard(id, digest{Index: m.ledger().digests.latest().Index})
			}
			if got := m.ledger().Status().Differing; !slices.Equal(got, from[:1]) {
				t.Errorf("it differs from %v, want %v", got, from[:1])
			}
		}
	})
}

func TestMessagesMustBeWholeAndFromWhomTheySay(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		l, ids := c.machines[0].ledger(), c.machines[0].config.Voters
		sound := format.EncodeFile(message{Report: consensus.Report{From: ids[1], To: ids[0]}})
		must(t, l.Receive(t.Context(), ids[1], sound))
		_, misdirected := l.Supply(format.EncodeFile(fetchRequest{Fetch: consensus.Fetch{To: ids[1]}}))
		_, garbled := l.Supply(sound[1:])
		for i, err := range []error{l.Receive(t.Context(), ids[2], sound), l.Receive(t.Context(), ids[1], sound[1:]), misdirected, garbled} {
			if err == nil {
				t.Errorf("message %d was taken", i)
			}
		}
	})
}

func TestLedgersGoOnFromAnArchiveWhenEveryDiskIsLost(t *testing.T) {
	simulate(t, 3, 0, func(t *testing.T, c *cluster) {
		c.run()
		r, source := c.race(), c.machines[0]
		r.goesOn("the start")
		shelved, err := archive.New(new(ledgertest.Storage), make([]byte, 32))
		must(t, err)
		var at consensus.Position
		must(t, shelved.Checkpoint(t.Context(), source.ledger().store, source.config.FS, "scratch", func(_ context.Context, p consensus.Position) error {
			at = p
			return nil
		}))
		r.goesOn("the checkpoint")
		r.check()
		time.Sleep(time.Second)
		entries, err := source.ledger().log.Stable(at.Index, 1<<30)
		must(t, err)
		_, err = shelved.Append(t.Context(), archive.Segment{After: at, Entries: entries, Digest: source.ledger().store.Digest()}, false)
		must(t, err)

		cutPower(c.machines...)
		c.replaceEtcd(c.machines...)
		for _, m := range c.machines {
			m.config.FS = vfs.NewCrashableMem()
			config := m.config
			config.Archive = shelved
			l, err := Start(t.Context(), config)
			must(t, err)
			must(t, l.Close())
			m.start()
		}
		source.awaitReady()
		must(t, source.put("k", "v"))
		r.check()
	})
}
