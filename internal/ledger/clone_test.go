package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

const (
	stockBytes = 6 << 20
	linkRate   = 256 << 10 // bytes a second, for chunks
)

// cloneLink lets a machine reach the others while its ledger starts, as the role does.
type cloneLink struct {
	*machine
	busy chan struct{}
	// before may change a request for a snapshot or a chunk, or fail it.
	before func(donor *machine, request *fetchRequest) error

	chunkBytes atomic.Int64
	lastDonor  atomic.Pointer[machine]
}

func (v *vault) link(m *machine) *cloneLink {
	k := &cloneLink{machine: m, busy: make(chan struct{}, 1), before: func(*machine, *fetchRequest) error { return nil }}
	m.config.Peers = k
	return k
}

func (k *cloneLink) Fetch(ctx context.Context, from consensus.ID, encoded []byte) ([]byte, error) {
	var request fetchRequest
	must(k.t, format.DecodeFile(encoded, &request))
	donor := k.machines[from.Site()]
	if request.Clone != nil {
		if err := k.before(donor, &request); err != nil {
			return nil, err
		}
	}
	isChunk := request.Clone != nil && request.Clone.Read != nil
	if isChunk {
		k.busy <- struct{}{}
	}
	answer, err := k.supply(ctx, donor, request)
	if isChunk {
		if err == nil && pace.Sleep(ctx, time.Duration(len(answer))*time.Second/linkRate) == nil {
			k.chunkBytes.Add(int64(len(answer)))
			k.lastDonor.Store(donor)
		}
		<-k.busy
	}
	return answer, errors.Join(err, pace.Sleep(ctx, 2*k.oneWay))
}

func (k *cloneLink) supply(ctx context.Context, donor *machine, request fetchRequest) ([]byte, error) {
	p := donor.running.Load()
	if p == nil || k.cut.Load() || donor.cut.Load() || ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	return p.Supply(format.EncodeFile(request))
}

// smallTables says that the disk is small, which keeps a store's tables to half a MiB.
type smallTables struct {
	*vfs.MemFS
	used atomic.Uint64
}

func (fs *smallTables) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 64<<20 - fs.used.Load()}, nil
}

// simulateClone has a catalog of stockBytes in small tables, a checkpoint, and one ledger that has lost its disk.
func simulateClone(t *testing.T, test func(*testing.T, *vault, *cloneLink)) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.halt(v.machines...)
		for _, m := range v.machines {
			m.config.FS = &smallTables{MemFS: m.config.FS.(*vfs.MemFS)}
		}
		v.start(v.machines...)
		v.await(v.machines...)
		v.stock(stockBytes)
		m := v.machines[2]
		v.destroy(m)
		test(t, v, v.link(m))
	})
}

func (v *vault) stock(bytes int) {
	noise, source := make([]byte, 128<<10), rand.NewChaCha8([32]byte{})
	for i := range bytes / len(noise) {
		source.Read(noise)
		key := fmt.Sprintf("stock %03d", i)
		must(v.t, v.machines[0].put(key, string(noise)))
		v.acked = append(v.acked, key)
	}
	v.mustWrite(v.machines[0], "v")
	eventually(v.t, "a checkpoint was stored", func() bool { time.Sleep(time.Second); return v.survey().Checkpointed() > 0 })
	for _, m := range v.machines {
		if p := m.running.Load(); p != nil {
			_, err := p.store.Flush(v.t.Context())
			must(v.t, errors.Join(err, p.store.Compact(v.t.Context(), 1<<30)))
		}
	}
}

// joins starts a ledger, and demands that it serves with a sound store and leaves no scratch folder.
func (v *vault) joins(m *machine) {
	v.t.Helper()
	v.start(m)
	v.await(m)
	must(v.t, m.ledger().store.Verify(v.t.Context()))
	if names, _ := m.config.FS.List(m.config.Dir); slices.Contains(names, cloneFolder) {
		v.t.Errorf("its folder has %v", names)
	}
}

// cloned says that a ledger's log begins after the archive's checkpoint, from which a load would go on.
func (v *vault) cloned(m *machine) bool { return m.ledger().log.Trimmed() > v.survey().Checkpointed() }

func snapshotsOf(m *machine) []string {
	names, _ := m.config.FS.List(m.config.path(snapshotsFolder))
	return names
}

func TestAReplacedLedgerClonesAStoreUnderLoadAndHasLittleToReplay(t *testing.T) {
	simulateClone(t, func(t *testing.T, v *vault, k *cloneLink) {
		stop, began := v.load(100*time.Millisecond), time.Now()
		v.joins(k.machine)
		took, bare := time.Since(began), stockBytes/linkRate*time.Second
		replayed := k.ledger().log.End().Index - k.ledger().log.Trimmed()
		t.Logf("it serves after %v, where the bare copy takes %v, and has replayed %d entries", took, bare, replayed)
		if !v.cloned(k.machine) || took > 2*bare || replayed > 200 { // the first round alone lasts for some 700
			t.Error("that is too long, or too many")
		}
		stop()
		v.verify(v.machines...)
		if left := snapshotsOf(k.lastDonor.Load()); len(left) > 0 {
			t.Errorf("the donor keeps %v", left)
		}
		// Its vote counts, and the archive has no gap where its log begins.
		v.halt(v.machines[:2]...)
		v.mustWrite(k.machine, "v")
		v.destroy(v.machines...)
		v.start(v.machines...)
		v.verify(v.machines...)
	})
}

func TestALedgerClonesOnlyIfItIsFarBehind(t *testing.T) {
	for logBytes, far := range map[uint64]bool{stockBytes / 4: true, 4 * stockBytes: false} {
		simulateVault(t, func(t *testing.T, v *vault) {
			m := v.machines[2]
			v.mustWrite(m, "v")
			v.halt(m)
			v.stock(stockBytes)
			k := v.link(m)
			m.config.LogBytes = logBytes
			v.joins(m)
			v.verify(m)
			if k.chunkBytes.Load() >= stockBytes != far {
				t.Errorf("with a log of %d bytes it has copied %d", logBytes, k.chunkBytes.Load())
			}
		})
	}
}

func TestAStoreOfALostHistoryIsSetAsideHoweverFarBehindItIs(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		lone, others := v.machines[4], v.machines[:4]
		v.mustWrite(lone, "v")
		v.refusePuts()
		must(t, lone.put("its own", "v"))
		time.Sleep(time.Second)
		v.halt(lone)
		v.destroy(others...)
		v.delay(segmentTime)
		v.start(others...)
		v.await(others...)
		v.stock(1 << 20)
		v.link(lone)
		lone.config.LogBytes = 256 << 10
		v.joins(lone)
		if aside, err := isThere(lone.config, asideFolder); !aside {
			t.Errorf("nothing is set aside (%v)", err)
		}
	})
}

func TestACloneOutlastsItsDonor(t *testing.T) {
	for name, c := range map[string]struct {
		harm    func(*vault, *machine)
		another bool
	}{
		"dies":     {func(v *vault, donor *machine) { v.halt(donor) }, true},
		"restarts": {func(v *vault, donor *machine) { v.halt(donor); v.start(donor) }, true},
		"is cut off briefly": {func(_ *vault, donor *machine) {
			donor.cut.Store(true)
			time.Sleep(2 * time.Second)
			donor.cut.Store(false)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulateClone(t, func(t *testing.T, v *vault, k *cloneLink) {
				v.start(k.machine)
				eventually(t, "half was copied", func() bool { return k.chunkBytes.Load() > stockBytes/2 })
				first := k.lastDonor.Load()
				c.harm(v, first)
				v.await(k.machine)
				v.verify(k.machine)
				if !v.cloned(k.machine) || k.lastDonor.Load() != first != c.another {
					t.Errorf("it began with ledger %v, and ended with %v", first.config.Self, k.lastDonor.Load().config.Self)
				}
			})
		})
	}
}

func TestACloneGoesOnWithItsTablesAfterARestart(t *testing.T) {
	simulateClone(t, func(t *testing.T, v *vault, k *cloneLink) {
		v.start(k.machine)
		eventually(t, "most was copied", func() bool { return k.chunkBytes.Load() > stockBytes*3/4 })
		v.halt(k.machine)
		k.chunkBytes.Store(0)
		v.joins(k.machine)
		v.verify(k.machine)
		if again := k.chunkBytes.Load(); !v.cloned(k.machine) || again > stockBytes/2 {
			t.Errorf("it has copied %d bytes more", again)
		}
	})
}

func TestAPowerCutAtAnyStepOfACloneLosesNothing(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.stock(512 << 10)
		m := v.machines[2]
		v.halt(m)
		v.link(m)
		must(t, condemn(m.config, false))
		var mu sync.Mutex
		var images []vfs.FS
		config, r, disk := m.config, rand.New(rand.NewPCG(1, 1)), m.config.FS.(*vfs.MemFS)
		config.FS = errorfs.Wrap(lockingAlone{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll || op.Kind == errorfs.OpRemove {
				mu.Lock()
				defer mu.Unlock()
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.IntN(2), RNG: r}))
			}
			return nil
		}))
		l, err := Start(t.Context(), config)
		must(t, errors.Join(err, l.Close()))
		want := l.store.Digest()
		for i, image := range append(images, disk.CrashClone(vfs.CrashCloneCfg{})) {
			config.FS = image
			l, err := Start(t.Context(), config)
			must(t, err)
			if err := l.store.Verify(t.Context()); err != nil || l.store.Digest() != want {
				t.Errorf("after a cut at step %d of %d the store has the digest %x, and gives %v", i, len(images), l.store.Digest(), err)
			}
			must(t, l.Close())
		}
	})
}

func rot(m *machine, path string) {
	data, err := m.config.FS.(*smallTables).UnsafeGetFileDataBuffer(path)
	must(m.t, err)
	data[len(data)/3] ^= 1
}

func TestADonorWithADamagedStoreIsPassedOver(t *testing.T) {
	// rotFirst damages the first table that is read of the donor's nth snapshot.
	rotFirst := func(nth int64) func(*vault, *cloneLink, *machine) {
		return func(v *vault, k *cloneLink, harmed *machine) {
			var offers atomic.Int64
			k.before = func(donor *machine, request *fetchRequest) error {
				if read := request.Clone.Read; donor == harmed && request.Clone.Another {
					noise := make([]byte, 64<<10) // so that it has a new table, with blocks that no opening reads
					rand.NewChaCha8([32]byte{1}).Read(noise)
					v.mustWrite(donor, string(noise))
					offers.Add(1)
				} else if donor == harmed && read != nil && kv.IsTable(read.File) && read.Offset == 0 && offers.CompareAndSwap(nth, 100) {
					rot(donor, donor.config.FS.PathJoin(donor.config.snapshotPath(read.Snapshot), read.File))
				}
				return nil
			}
		}
	}
	for name, harm := range map[string]func(*vault, *cloneLink, *machine){
		"a rotten table": rotFirst(1), "a rotten table in a later round": rotFirst(2),
		"a row is missing, and no checksum shows it": func(v *vault, _ *cloneLink, donor *machine) {
			v.halt(donor)
			db, err := lsm.Open(donor.config.FS, donor.config.path(StoreFolder), donor.config.Log, &pebble.Options{})
			must(v.t, err)
			must(v.t, errors.Join(db.Delete([]byte("kstock 007"), pebble.Sync), db.Close()))
			v.start(donor)
			v.await(donor)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateClone(t, func(t *testing.T, v *vault, k *cloneLink) {
				first := v.machines[4]
				harm(v, k, first)
				v.joins(k.machine)
				v.verify(k.machine)
				if !v.cloned(k.machine) || k.lastDonor.Load() == first {
					t.Error("it has not cloned another store")
				}
			})
		})
	}
}

func askForSnapshot(donor *machine, asker consensus.ID) cloneAnswer {
	return donor.ledger().answerClone(cloneRequest{Asker: asker, Another: true})
}

// misreporting tells the others a wrong digest.
type misreporting struct {
	*machine
	on atomic.Bool
}

func (m *misreporting) Send(to consensus.ID, encoded []byte) {
	var sent message
	if must(m.t, format.DecodeFile(encoded, &sent)); m.on.Load() {
		sent.Applied.Sum++
	}
	m.machine.Send(to, format.EncodeFile(sent))
}

func TestASnapshotIsOfferedOnlyOnceAMajorityAndTheArchiveHaveConfirmedIt(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		donor := v.machines[4]
		v.mustWrite(donor, "v")
		v.delay(2 * patience)
		must(t, donor.put("not stored yet", "v"))
		if answer := askForSnapshot(donor, 0); answer.Offer != nil {
			t.Error("it offers entries that the archive lacks")
		}
		v.delay(segmentTime)
		v.mustWrite(donor, "v")

		// One other voter differs, which is too few to stop the donor, and two are away.
		v.halt(v.machines[:3]...)
		odd := &misreporting{machine: v.machines[2]}
		odd.config.Peers = odd
		odd.on.Store(true)
		v.start(odd.machine)
		v.await(v.machines[2:]...)
		v.mustWrite(donor, "v")
		if answer := askForSnapshot(donor, 0); answer.Refusal != errUnconfirmed.Error() || len(snapshotsOf(donor)) > 0 {
			t.Errorf("with two of five it answers %+v, and keeps %v", answer, snapshotsOf(donor))
		}
		odd.on.Store(false)
		if answer := askForSnapshot(donor, 0); answer.Offer == nil {
			t.Errorf("with three of five it answers %+v", answer)
		}
	})
}

func TestADonorKeepsFewSnapshotsAndNotForLong(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		donor := v.machines[4]
		v.halt(donor)
		disk := &smallTables{MemFS: donor.config.FS.(*vfs.MemFS)}
		donor.config.FS = disk
		v.joins(donor)
		v.mustWrite(donor, "v")
		keeps := func(want int, when string) {
			t.Helper()
			if got := snapshotsOf(donor); len(got) != want {
				t.Errorf("%s it keeps %v, want %d", when, got, want)
			}
		}
		read := func(asker consensus.ID, id uint64, file string) bool {
			return donor.ledger().answerClone(cloneRequest{Asker: asker, Read: &chunk{Snapshot: id, File: file}}).Chunk != nil
		}
		var last *offer
		for _, asker := range []consensus.ID{1, 0, 0} {
			last = askForSnapshot(donor, asker).Offer
		}
		if answer := askForSnapshot(donor, 2); answer.Refusal != errDonorBusy.Error() {
			t.Errorf("a third ledger gets %+v", answer)
		}
		keeps(mostSnapshots, "at most")
		var table string
		for name := range last.Files {
			if kv.IsTable(name) {
				table = name
			}
		}
		time.Sleep(snapshotIdle / 2)
		if !read(0, last.ID, table) || read(1, last.ID, table) || read(0, last.ID, "../../"+StoreFolder+"/"+table) {
			t.Error("it does not give just what it has offered")
		}
		time.Sleep(snapshotIdle/2 + time.Second)
		keeps(1, "while one is read")

		disk.used.Store(50 << 20)
		time.Sleep(time.Second)
		if answer := askForSnapshot(donor, 0); answer.Refusal != errDonorFull.Error() {
			t.Errorf("a nearly full donor answers %+v", answer)
		}
		keeps(0, "on a nearly full disk")
	})
}

// A ledger of 0.3.0 passes over the field that it does not know.
func TestALedgerLoadsTheArchiveIfNoPeerCanGiveItsStore(t *testing.T) {
	simulateClone(t, func(t *testing.T, v *vault, k *cloneLink) {
		k.before = func(_ *machine, request *fetchRequest) error { request.Clone = nil; return nil }
		began := time.Now()
		v.joins(k.machine)
		v.verify(k.machine)
		if took := time.Since(began); v.cloned(k.machine) || took > 3*time.Second {
			t.Errorf("it takes %v", took)
		}
	})
}

func TestADamagedLedgerClonesWithNoRoomForTwoStores(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.stock(stockBytes)
		m := v.machines[2]
		v.halt(m)
		must(t, condemn(m.config, false))
		disk := ledgertest.NewSmallDisk(m.config.FS, 0)
		disk.Size.Store(disk.Used() + stockBytes/2)
		m.config.FS = disk
		k := v.link(m)
		v.joins(m)
		v.verify(m)
		if copied := k.chunkBytes.Load(); copied < stockBytes || copied > stockBytes*5/4 {
			t.Errorf("it has copied %d bytes", copied)
		}
	})
}

// Their logs are so short that a ledger which is a second behind clones a store if it can.
func TestWhatWasAcknowledgedOutlivesAnyLossOfLedgersThatClone(t *testing.T) {
	var copied int64
	for seed := range uint64(*vaultSeeds) {
		simulateVault(t, func(t *testing.T, v *vault) {
			v.halt(v.machines...)
			var links []*cloneLink
			for _, m := range v.machines {
				links, m.config.LogBytes = append(links, v.link(m)), 4<<10
			}
			v.start(v.machines...)
			v.await(v.machines...)
			v.loseAtRandom(seed)
			for _, k := range links {
				copied += k.chunkBytes.Load()
			}
		})
	}
	if copied == 0 {
		t.Error("no ledger has cloned")
	}
}
