package ledger

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// segments gives the names of the archive's short ones, in order.
func (v *vault) segments() []stripe.Blob {
	names := slices.SortedFunc(maps.Keys(v.storage.Files()), func(a, b stripe.Blob) int { return bytes.Compare(a[:], b[:]) })
	return slices.DeleteFunc(names, func(n stripe.Blob) bool { return n[0] != stripe.FirstLedgerByte })
}

// spoil leaves files listed that cannot be read.
func (v *vault) spoil(names ...stripe.Blob) {
	for _, n := range names {
		v.storage.Add(map[stripe.Blob]ledgertest.Stored{n: {Content: []byte("junk")}})
	}
}

func (v *vault) lose(names ...stripe.Blob) {
	files := v.storage.Files()
	for _, n := range names {
		delete(files, n)
	}
	v.storage.SetFiles(files)
}

// stopAfterWrites gives the segments of six writes, one for each.
func (v *vault) stopAfterWrites() []stripe.Blob {
	time.Sleep(10 * time.Second)
	before := len(v.segments())
	for range 6 {
		v.mustWrite(v.machines[0], "v")
	}
	time.Sleep(time.Second)
	v.halt(v.machines...)
	for _, m := range v.machines {
		m.config.Peers = whileStarting{m}
	}
	return v.segments()[before:]
}

// verifyArchive has the ledgers tidy, and then has empty ones load the catalog.
func (v *vault) verifyArchive() {
	v.t.Helper()
	time.Sleep(tidyEvery + 10*time.Second)
	v.destroy(v.machines...)
	v.storage.SetErased(nil)
	v.start(v.machines...)
	v.verify(v.machines...)
}

func TestLedgersThatHaveTheCatalogStartWhateverTheArchiveHasLost(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(*vault, []stripe.Blob)
		kept int
	}{
		"a gap":             {func(v *vault, s []stripe.Blob) { v.lose(s[2]) }, 1},
		"an unreadable end": {func(v *vault, s []stripe.Blob) { v.spoil(s[5]) }, 1},
		"an erased end":     {func(v *vault, s []stripe.Blob) { v.lose(s[3:]...); v.storage.SetErased(&stripe.Erasure{ID: 1}) }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			simulateVault(t, func(t *testing.T, v *vault) {
				c.harm(v, v.stopAfterWrites())
				v.destroy(v.machines[c.kept:]...)
				v.start(v.machines...)
				v.verify(v.machines...)
				v.verifyArchive()
			})
		})
	}
}

func TestEmptyLedgersServeNoOlderCatalog(t *testing.T) {
	for name, harm := range map[string]func(*vault, []stripe.Blob){
		"a gap":             func(v *vault, s []stripe.Blob) { v.lose(s[2]) },
		"an unreadable end": func(v *vault, s []stripe.Blob) { v.spoil(s[5]) },
		"an erased end":     func(v *vault, s []stripe.Blob) { v.lose(s[3:]...); v.storage.SetErased(&stripe.Erasure{ID: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateVault(t, func(t *testing.T, v *vault) {
				harm(v, v.stopAfterWrites())
				v.destroy(v.machines...)
				v.start(v.machines...)
				time.Sleep(5 * trustAfter)
				for _, m := range v.machines {
					if m.running.Load() != nil {
						t.Errorf("ledger %v has started", m.config.Self)
					}
				}
			})
		})
	}
}

func TestALedgerKeepsItsFolderUntilAnotherHasLoaded(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.lose(v.stopAfterWrites()[2])
		config := v.machines[0].config
		end := func() uint64 {
			l, err := Open(config)
			must(t, err)
			defer l.Close()
			return l.log.End().Index
		}
		before := end()
		must(t, condemn(config, false))
		if _, err := Start(t.Context(), config); !errors.Is(err, archive.ErrGap) || end() != before {
			t.Errorf("its log ended with entry %d, and ends with %d after a start that gave: %v", before, end(), err)
		}
	})
}

// It has loaded a checkpoint, so its log is of no use to empty ledgers.
func TestTheLastLedgerGivesItsStoreToTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		erased   *stripe.Erasure
		restarts bool
	}{"lost pieces": {nil, false}, "and a restart": {nil, true}, "and perhaps the end": {&stripe.Erasure{ID: 1}, true}} {
		t.Run(name, func(t *testing.T) {
			simulateVault(t, func(t *testing.T, v *vault) {
				last := v.machines[0]
				v.checkpointed()
				v.destroy(last)
				v.start(last)
				v.await(last)
				v.stopAfterWrites()
				if !c.restarts {
					v.start(v.machines...)
					v.await(v.machines...)
				}
				v.lose(slices.DeleteFunc(slices.Collect(maps.Keys(v.storage.Files())), func(n stripe.Blob) bool { return n[0] != pieceByte })...)
				v.storage.SetErased(c.erased)
				v.destroy(v.machines[1:]...)
				if c.restarts {
					v.start(last)
				}
				v.start(v.machines[1:]...)
				if c.erased != nil {
					time.Sleep(tidyEvery + 10*time.Second)
					if v.machines[1].running.Load() != nil {
						t.Error("an empty ledger has started, though nobody has accepted the loss")
					}
					v.halt(last)
					v.storage.SetErased(nil)
				}
				v.verify(v.machines[1:]...)
			})
		})
	}
}
