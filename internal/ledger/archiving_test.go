package ledger

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

var vaultSeeds = flag.Int("losses", 4, "how many random histories of lost ledgers to try")

const segmentTime = 40 * time.Millisecond

// vault is a cluster with an archive, whose ledgers start again by themselves as the role does.
type vault struct {
	*cluster
	storage  *ledgertest.Storage
	keepers  map[*machine]func() // ends one
	mended   atomic.Int64
	upgraded atomic.Bool

	mu     sync.Mutex
	acked  []string
	writes atomic.Int64
}

func simulateVault(t *testing.T, test func(*testing.T, *vault)) { simulateUpgraded(t, true, test) }

func simulateUpgraded(t *testing.T, upgraded bool, test func(*testing.T, *vault)) {
	simulate(t, 5, 0, func(t *testing.T, c *cluster) {
		v := &vault{cluster: c, storage: new(ledgertest.Storage), keepers: map[*machine]func(){}}
		v.upgraded.Store(upgraded)
		v.delay(segmentTime)
		a, err := archive.New(v.storage, bytes.Repeat([]byte("s"), 32))
		must(t, err)
		for _, m := range c.machines {
			m.config.Archive, m.config.inGenerationZero = a, func() bool { return !v.upgraded.Load() }
		}
		t.Cleanup(func() {
			v.halt(c.machines...)
			c.messages.Wait()
		})
		v.start(c.machines...)
		v.await(c.machines...)
		test(t, v)
	})
}

// delay has a file arrive after so long, even if its writer has gone.
func (v *vault) delay(d time.Duration) {
	v.storage.Before(func(_ context.Context, put bool) error {
		if put {
			time.Sleep(d)
		}
		return nil
	})
}

func (v *vault) refusePuts() {
	v.storage.Before(func(_ context.Context, put bool) error { return map[bool]error{true: ledgertest.ErrStopped}[put] })
}

func (v *vault) start(some ...*machine) {
	for _, m := range some {
		ctx, cancel := context.WithCancel(context.Background())
		ended, config := make(chan struct{}), m.config
		v.keepers[m] = func() { cancel(); <-ended }
		go func() {
			defer close(ended)
			for pace.Sleep(ctx, 100*time.Millisecond) == nil {
				l, err := Start(ctx, config)
				if err != nil {
					continue
				}
				m.running.Store(&process{Ledger: l})
				err = l.Run(ctx)
				m.running.Store(nil)
				if err = errors.Join(err, l.Close()); err != nil && !Mendable(config, err) {
					v.t.Errorf("ledger %v has ended: %v", config.Self, err)
					return
				} else if err != nil {
					v.mended.Add(1)
				}
			}
		}()
	}
}

func (v *vault) halt(some ...*machine) {
	for _, m := range some {
		m.running.Store(nil)
	}
	var ending sync.WaitGroup
	for _, m := range some {
		ending.Go(v.keepers[m])
	}
	ending.Wait()
}

func (v *vault) destroy(some ...*machine) {
	v.halt(some...)
	for _, m := range some {
		m.config.FS = vfs.NewCrashableMem()
	}
}

func (v *vault) await(some ...*machine) {
	v.t.Helper()
	for _, m := range some {
		eventually(v.t, "a ledger served", func() bool { p := m.running.Load(); return p != nil && closed(p.Ready()) && p.Connected() })
	}
}

// write is what the role does for a client.
func (v *vault) write(m *machine, value string) (key string, _ error) {
	p, key := m.running.Load(), fmt.Sprint("k", v.writes.Add(1))
	if p == nil {
		return key, ErrNotReady
	}
	err := p.Backlog()
	if err == nil {
		_, err = p.Commit(v.t.Context(), kv.Command{Txn: ledgertest.Txn(ledgertest.Put(key, value))})
	}
	if err == nil {
		err = p.Archived(v.t.Context())
	}
	if err == nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.acked = append(v.acked, key)
	}
	return key, err
}

func (v *vault) mustWrite(m *machine, value string) {
	v.t.Helper()
	eventually(v.t, "a write was acknowledged", func() bool { _, err := v.write(m, value); return err == nil })
}

// load has every ledger take writes.
func (v *vault) load(pause time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for _, m := range v.machines {
		clients.Go(func() { pace.Every(ctx, pause, func() { _, _ = v.write(m, "v") }) })
	}
	stop = func() { cancel(); clients.Wait() }
	v.t.Cleanup(stop)
	return stop
}

func (v *vault) verify(some ...*machine) {
	v.t.Helper()
	for _, m := range some {
		var store *kv.Store
		eventually(v.t, "a ledger answered", func() bool {
			if p := m.running.Load(); p != nil {
				store, _ = p.Latest(v.t.Context())
			}
			return store != nil
		})
		for _, key := range v.acked {
			if found, _, err := get(store, key); err != nil || found == nil {
				v.t.Fatalf("ledger %v lacks %s, of %d that were acknowledged: %v", m.config.Self, key, len(v.acked), err)
			}
		}
	}
}

func TestNoChangeIsAcknowledgedWhileTheArchiveTakesNone(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[2]
		v.mustWrite(m, "v")
		v.refusePuts()
		applied, first := v.write(m, "v")
		refused, second := v.write(m, "v")
		if !errors.Is(first, ErrUnknown) || !errors.Is(second, ErrNotReady) || m.versions(applied) != 1 || m.versions(refused) != 0 {
			t.Errorf("the first write gives %v, and the second %v", first, second)
		}
		v.delay(segmentTime)
		v.mustWrite(m, "v")
	})
}

func TestALoneWriteWaitsForOneSegment(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		time.Sleep(30 * time.Second)
		for _, m := range v.machines {
			puts, began := len(v.storage.Files()), time.Now()
			v.mustWrite(m, "v")
			took := time.Since(began)
			time.Sleep(5 * time.Second)
			if puts = len(v.storage.Files()) - puts; puts != 1 || took > 2*v.oneWay+segmentTime+2*batchEvery {
				t.Errorf("a write to ledger %v takes %v and %d segments", m.config.Self, took, puts)
			}
		}
	})
}

func TestABusyLogIsStoredOnce(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		stop := v.load(time.Millisecond)
		time.Sleep(2 * time.Second)
		before := len(v.storage.Files())
		time.Sleep(5 * time.Second)
		stop()
		if segments := len(v.storage.Files()) - before; segments > int(5*time.Second/segmentTime)+5 {
			t.Errorf("five busy ledgers store %d segments in 5 s", segments)
		}
	})
}

func TestWritesGoOnWhenTheLedgerThatStoresThemDies(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.load(time.Millisecond)
		time.Sleep(2 * time.Second)
		v.halt(v.machines[0])
		began := time.Now()
		if _, err := v.write(v.machines[4], "v"); err != nil || time.Since(began) > time.Second {
			t.Errorf("a write takes %v, and gives %v", time.Since(began), err)
		}
	})
}

// Each round loses some disks, or takes them back, and perhaps etcd too. Segments that were under way may arrive long after.
// Every other history begins in generation zero, and ends its upgrade at some point.
func TestWhatWasAcknowledgedOutlivesAnyLossOfLedgers(t *testing.T) {
	for seed := range uint64(*vaultSeeds) {
		simulateUpgraded(t, seed%2 == 0, func(t *testing.T, v *vault) { v.loseAtRandom(seed) })
	}
}

func (v *vault) loseAtRandom(seed uint64) {
	r, stop := rand.New(rand.NewPCG(seed, 0)), v.load(30*time.Millisecond)
	old := make(map[*machine]vfs.FS)
	for round := range 4 {
		if uint64(round) == (1+3*(seed/2))%5 {
			v.upgraded.Store(true)
		}
		for _, m := range v.machines {
			if old[m] == nil || r.IntN(2) == 0 {
				old[m] = m.image()
			}
		}
		time.Sleep(time.Duration(r.IntN(1500)) * time.Millisecond)
		hidden := v.hideLate(r.IntN(2) == 0, time.Duration(r.IntN(300))*time.Millisecond)
		var struck, away []*machine
		for _, i := range r.Perm(5)[:[]int{1, 3, 4, 5, 5}[r.IntN(5)]] {
			struck = append(struck, v.machines[i])
		}
		for _, i := range r.Perm(5)[:r.IntN(3)] {
			away = append(away, v.machines[i])
			v.machines[i].cut.Store(true)
		}
		v.destroy(struck...)
		arrive := hidden()
		for _, m := range struck {
			if r.IntN(2) == 0 {
				m.config.FS = old[m].(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: r})
			}
		}
		if r.IntN(3) > 0 {
			v.replaceEtcd(v.machines...)
		}
		v.t.Logf("seed %d, round %d: %d are struck, and %d away", seed, round, len(struck), len(away))
		v.start(struck...)
		time.Sleep(time.Duration(r.IntN(8000)) * time.Millisecond)
		arrive()
		for _, m := range away {
			m.cut.Store(false)
		}
		for _, m := range v.machines {
			v.mustWrite(m, "v")
		}
	}
	stop()
	v.verify(v.machines...)
	v.destroy(v.machines...)
	v.start(v.machines...)
	v.verify(v.machines...)
}

// hideLate has segments fail for a while, though they are stored. Once hide is called they are out of sight, until arrive is.
func (v *vault) hideLate(really bool, lasting time.Duration) (hide func() (arrive func())) {
	if !really {
		return func() func() { return func() {} }
	}
	torn := new(ledgertest.Storage)
	v.storage.Divert(torn)
	time.Sleep(lasting)
	return func() func() {
		v.storage.Divert(nil)
		return func() { v.storage.Add(torn.Files()) }
	}
}

func TestASegmentThatLandsAfterTheOthersWentOnIsNotAcknowledged(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		lone, others := v.machines[0], v.machines[1:]
		v.mustWrite(lone, "v")
		time.Sleep(10 * time.Second)
		v.delay(6 * time.Second)
		var client sync.WaitGroup
		client.Go(func() { _, _ = v.write(lone, "v") })
		time.Sleep(200 * time.Millisecond)
		v.delay(segmentTime)
		lone.cut.Store(true)
		v.destroy(others...)
		v.replaceEtcd(others...)
		v.start(others...)
		v.mustWrite(others[0], "v")
		client.Wait()
		lone.cut.Store(false)
		v.replaceEtcd(v.machines...)
		v.verify(v.machines...)
		if v.mended.Load() == 0 {
			t.Error("the histories have not forked")
		}
	})
}

// checkpointed fills the archive until it has pruned the start of the log.
func (v *vault) checkpointed() {
	noise := make([]byte, 300<<10)
	for i := range 3 {
		rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
		for range 1 + i {
			v.mustWrite(v.machines[0], string(noise))
		}
		v.mustWrite(v.machines[0], "v")
		time.Sleep(tidyEvery)
	}
	time.Sleep(tidyEvery)
	v.mustWrite(v.machines[0], "v")
}

func TestALedgerMendsItsOwnFolder(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[3]
		early := m.image()
		v.checkpointed()
		flip := func(folder, suffix string) func() {
			return func() {
				fs := m.config.FS.(*vfs.MemFS)
				names, _ := fs.List("ledger/" + folder)
				for _, name := range names {
					if data, _ := fs.UnsafeGetFileDataBuffer("ledger/" + folder + "/" + name); strings.Contains(name, suffix) && len(data) > 0 {
						data[len(data)/3] ^= 1
					}
				}
			}
		}
		for _, harm := range []func(){
			func() { m.config.FS = early },
			flip(StoreFolder, ".sst"), flip(StoreFolder, "MANIFEST"), flip(logFolder, "MANIFEST"),
			func() { must(t, m.config.FS.RemoveAll("ledger/"+StoreFolder)) },
			func() { must(t, m.config.FS.RemoveAll("ledger/"+logFolder)) },
		} {
			v.halt(m)
			harm()
			v.start(m)
			eventually(t, "the store was sound", func() bool {
				p := m.running.Load()
				return p != nil && closed(p.Ready()) && p.store.Verify(t.Context()) == nil
			})
			v.verify(m)
		}
	})
}

func TestAPowerCutAtAnyStepOfAStartLosesNothing(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[3]
		disk := m.image().(*vfs.MemFS) // too old for the log in the archive
		v.checkpointed()
		v.halt(v.machines...)
		want, err := m.config.Archive.Survey(t.Context())
		must(t, err)
		var mu sync.Mutex
		var images []vfs.FS
		config, r := m.config, rand.New(rand.NewPCG(1, 1))
		config.FS = errorfs.Wrap(lockingAlone{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll {
				mu.Lock()
				defer mu.Unlock()
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.IntN(2), RNG: r}))
			}
			return nil
		}))
		l, err := Start(t.Context(), config)
		must(t, errors.Join(err, l.Close()))
		for i, image := range images {
			config.FS = image
			l, err := Start(t.Context(), config)
			must(t, err)
			if err := l.store.Verify(t.Context()); err != nil || l.log.End() != want.End() {
				t.Errorf("after a cut at step %d of %d the log ends with %v, and the store gives %v", i, len(images), l.log.End(), err)
			}
			must(t, l.Close())
		}
	})
}

func TestEmptyLedgersDoNotStartInAUsedClusterWithNoLog(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.mustWrite(v.machines[0], "v")
		v.destroy(v.machines...)
		v.storage.SetFiles(nil)
		if _, err := Start(t.Context(), v.machines[0].config); !errors.Is(err, ErrNoLog) {
			t.Error(err)
		}
	})
}
