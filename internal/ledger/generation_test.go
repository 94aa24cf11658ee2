package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const claimByte = stripe.FirstLedgerByte + 4

func (v *vault) survey() *archive.Survey {
	survey, err := v.machines[0].config.Archive.Survey(v.t.Context())
	must(v.t, err)
	return survey
}

// takeAway removes the segments that some steps store, as if all their holders were off.
func (v *vault) takeAway(steps func()) map[stripe.Blob]ledgertest.Stored {
	before := v.storage.Files()
	steps()
	added := v.storage.Files()
	maps.DeleteFunc(added, func(n stripe.Blob, _ ledgertest.Stored) bool { return before[n].Content != nil || n[0] == claimByte })
	v.lose(slices.Collect(maps.Keys(added))...)
	return added
}

// The history that was left has had an opening of its own, and has far more entries and segments.
func TestALongerHistoryThatWasLeftUndoesNothingWhenItTurnsUp(t *testing.T) {
	leaveALongerHistory(t, true)
}

// Both histories begin in generation zero, where only the index ordered them.
func TestAHistoryThatWasLeftBeforeAMigrationUndoesNothingWhenItTurnsUp(t *testing.T) {
	leaveALongerHistory(t, false)
}

func leaveALongerHistory(t *testing.T, upgraded bool) {
	simulateUpgraded(t, upgraded, func(t *testing.T, v *vault) {
		m := v.machines[0]
		v.mustWrite(m, "v")
		time.Sleep(time.Second)
		acked := len(v.acked)
		left := v.takeAway(func() {
			v.halt(v.machines...)
			v.start(v.machines...)
			for range 200 {
				v.mustWrite(m, "v")
			}
			v.destroy(v.machines...)
		})
		v.acked = v.acked[:acked]
		v.start(v.machines...)
		v.mustWrite(m, "v")
		if !upgraded {
			v.halt(v.machines...)
			v.upgraded.Store(true)
			v.start(v.machines...)
			v.mustWrite(m, "v")
		}
		v.storage.Add(left)
		for _, stop := range []func(...*machine){v.halt, v.destroy} {
			stop(v.machines...)
			v.start(v.machines...)
			v.verify(v.machines...)
		}
		time.Sleep(tidyEvery + 10*time.Second)
		if files := len(v.storage.Files()); files > 10 {
			t.Errorf("%d files are left", files)
		}
	})
}

func TestRunningLedgersBeginGenerationsWhenTheUpgradeIsFinishedAndFailNoWrite(t *testing.T) {
	simulateUpgraded(t, false, func(t *testing.T, v *vault) {
		v.mustWrite(v.machines[0], "v")
		if s := v.survey(); s.Of.Epoch != 0 || s.Claimed != 0 {
			t.Fatalf("before that, the archive has generation %v and a claim of %d", s.Of, s.Claimed)
		}
		var clients sync.WaitGroup
		for _, m := range v.machines {
			clients.Go(func() {
				for range 40 {
					began := time.Now()
					if _, err := v.write(m, "v"); err != nil || time.Since(began) > time.Second {
						t.Errorf("a write takes %v, and gives %v", time.Since(began), err)
					}
				}
			})
		}
		time.Sleep(time.Second)
		v.upgraded.Store(true)
		clients.Wait()
		if !v.survey().Of.Epoch.IsGeneration() {
			t.Error("the archive has no generation")
		}
		v.destroy(v.machines...)
		v.start(v.machines...)
		v.verify(v.machines...)
	})
}

// The segment lands after an opening has missed it, and left one of its own unfinished. Its writer's log then wins the next.
func TestASegmentFromBeforeAnOpeningIsStoredAgainBeforeItCounts(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		lone, others := v.machines[0], v.machines[1:]
		v.mustWrite(lone, "v")
		time.Sleep(10 * time.Second)
		land, held := make(chan struct{}), false
		v.storage.Before(func(_ context.Context, put bool) error {
			if put && !held {
				held = true
				<-land
			}
			return nil
		})
		var client sync.WaitGroup
		client.Go(func() { _, _ = v.write(lone, "v") })
		time.Sleep(200 * time.Millisecond)
		lone.cut.Store(true)
		left := v.takeAway(func() {
			v.destroy(others...)
			v.replaceEtcd(others...)
			v.start(others...)
			eventually(t, "they stored a segment", func() bool { return v.survey().Of.Epoch > lone.ledger().log.End().Epoch })
			v.destroy(others...)
		})
		// Only that one segment can be stored from now on.
		v.storage.Before(func(_ context.Context, put bool) error { return map[bool]error{true: ledgertest.ErrStopped}[put] })
		lone.cut.Store(false)
		v.replaceEtcd(v.machines...)
		v.start(others...)
		v.await(others...)
		close(land)
		client.Wait()
		v.destroy(v.machines...)
		v.storage.Add(left)
		v.delay(segmentTime)
		v.start(v.machines...)
		v.verify(v.machines...)
	})
}

// loadBackup stores a ledger's store as a new root, as an operator does.
func (v *vault) loadBackup(from *machine) {
	ctx, config := v.t.Context(), from.config
	l, err := Open(config)
	must(v.t, err)
	at, err := v.survey().Succeed(ctx, lineage.Token{Era: 1 << 40})
	must(v.t, err)
	at.Members = consensus.Members{Index: at.Index, Voters: config.Voters}
	must(v.t, l.store.Leap(at, 0))
	must(v.t, config.Archive.Checkpoint(ctx, l.store, config.FS, "scratch", func(context.Context, consensus.Position) error { return nil }))
	must(v.t, l.Close())
	from.config.FS = vfs.NewCrashableMem()
}

// The backup's log begins at entry 1, so the superseded one is far longer. One ledger has gone on running with that.
func TestALoadedBackupOutranksALongerLogOnALedgerAndOnTheNodes(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		stale, others := v.machines[0], v.machines[1:]
		for range 100 {
			v.mustWrite(stale, "v")
		}
		stale.cut.Store(true)
		v.halt(others...)
		v.destroy(others[1:]...)
		superseded := v.storage.Files()
		v.storage.SetFiles(nil)
		v.loadBackup(others[0])
		v.replaceEtcd(v.machines...)
		v.start(others...)
		v.mustWrite(others[0], "v")
		stale.cut.Store(false)
		time.Sleep(10 * time.Second)
		if aside, err := isThere(stale.config, asideFolder); !aside {
			t.Errorf("the ledger of the superseded log has not set that aside (%v)", err)
		}
		v.verify(v.machines...)

		// The nodes go back too, and have only the superseded log.
		v.halt(v.machines...)
		v.storage.SetFiles(superseded)
		v.start(v.machines...)
		v.verify(v.machines...)
		v.mustWrite(stale, "v")
		v.verifyArchive()
	})
}

// All holders of the later generation's files go back to old disks, and those of a segment that it had left return.
func TestSoundLedgersKeepTheirGenerationIfTheNodesHaveOnlyAnEarlierOne(t *testing.T) {
	for name, c := range map[string]struct {
		writes int
		erased *stripe.Erasure
	}{"one segment": {1, nil}, "a longer log": {100, nil}, "and erased disks": {100, &stripe.Erasure{ID: 1}}} {
		t.Run(name, func(t *testing.T) {
			simulateVault(t, func(t *testing.T, v *vault) {
				m := v.machines[0]
				v.mustWrite(m, "v")
				time.Sleep(time.Second)
				old := v.storage.Files()
				maps.Copy(old, v.takeAway(func() {
					for range c.writes {
						v.mustWrite(m, "v")
					}
					v.destroy(v.machines...)
				}))
				v.acked = v.acked[:1]
				v.start(v.machines...)
				v.mustWrite(m, "v")
				time.Sleep(time.Second)
				v.halt(v.machines...)
				v.storage.SetFiles(old)
				v.storage.SetErased(c.erased)
				v.start(v.machines...)
				v.verify(v.machines...)
				v.mustWrite(m, "v")
				v.destroy(v.machines...)
				v.storage.SetErased(nil)
				v.start(v.machines...)
				v.verify(v.machines...)
			})
		})
	}
}

func TestAHistoryThatTurnedUpBeforeAMigrationClosesNoSoundLedger(t *testing.T) {
	simulateUpgraded(t, false, func(t *testing.T, v *vault) {
		m := v.machines[0]
		v.mustWrite(m, "v")
		time.Sleep(time.Second)
		acked := len(v.acked)
		left := v.takeAway(func() {
			for range 20 {
				v.mustWrite(m, "v")
			}
			v.destroy(v.machines...)
		})
		v.acked = v.acked[:acked]
		v.start(v.machines...)
		v.mustWrite(m, "v")
		v.storage.Add(left)
		v.halt(v.machines...)
		v.upgraded.Store(true)
		v.start(v.machines...)
		v.verify(v.machines...)
		v.mustWrite(m, "v")
		for _, stop := range []func(...*machine){v.halt, v.destroy} {
			stop(v.machines...)
			v.start(v.machines...)
			v.verify(v.machines...)
		}
	})
}
