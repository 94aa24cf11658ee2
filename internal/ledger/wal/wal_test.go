package wal

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fs vfs.FS) *Log {
	t.Helper()
	l, err := Open(fs, "some/folder/log", slog.Default())
	must(t, err)
	return l
}

// chain is a whole log, with an entry of no meaning at index zero.
type chain []consensus.Entry

func (c chain) grow(epoch consensus.Epoch, n, bytes int) chain {
	c = slices.Clip(c)
	for range n {
		e := consensus.Entry{Position: consensus.Position{Epoch: epoch, Index: uint64(len(c))}, Data: slices.Repeat([]byte{1}, bytes)}
		e.Hash = e.HashAfter(c[len(c)-1].Hash)
		c = append(c, e)
	}
	return c
}

func (c chain) prefix(index int) consensus.Prefix {
	return consensus.Prefix{Position: c[index].Position}
}

// contents is what a log has promised and supplies.
func contents(t *testing.T, l *Log) string {
	s, err := l.Supply(consensus.Fetch{After: []consensus.Position{{}}})
	must(t, err)
	return fmt.Sprint(s.State.Promised, s.State.End, s.Entries)
}

func TestAPowerCutLeavesTheLastSaveOrTheOneUnderWay(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	crashes, saves := map[*vfs.MemFS]int{}, 0
	disk, luck := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	cut := func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		crashes[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * luck.IntN(3), RNG: luck})] = saves
		return nil
	}
	l, r := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(cut))), rand.New(rand.NewPCG(2, 2))
	log, stable, states := chain{{}}, 0, []string{contents(t, l)}
	for epoch := consensus.Epoch(1); epoch <= 20; epoch++ {
		kept := stable + r.IntN(len(log)-stable)
		log, stable = log[:kept+1].grow(epoch, 1+r.IntN(4), 3), stable+r.IntN(2)
		must(t, l.Save(consensus.Output{Sync: true, Promised: epoch, Entries: log[kept+1:], Stable: log.prefix(stable)}))
		states = append(states, fmt.Sprint(epoch, log[len(log)-1].Position, log[1:]))
		mu.Lock()
		saves++
		mu.Unlock()
	}
	must(t, l.Close())
	for fs, saves := range crashes {
		l := open(t, fs)
		if got := contents(t, l); !slices.Contains(states[saves:min(saves+2, len(states))], got) {
			t.Fatalf("after %d saves it holds\n%s\nwant\n%s", saves, got, states[saves])
		}
		must(t, l.Close())
	}
}

func TestTheLogMeetsWhateverStoreItIsOpenedWith(t *testing.T) {
	t.Parallel()
	log := chain{{}}.grow(1, 20, 20)
	other := log[:4].grow(3, 10, 20)
	for _, c := range []struct {
		name    string
		applied consensus.Prefix
		want    string // promised, trimmed, stable, unstable
	}{
		{"behind", log.prefix(3), "2 3 6 4"},
		{"ahead of what was known to be stable", log.prefix(8), "2 3 8 2"},
		{"a peer's, ahead of the log", log.prefix(15), "2 15 15 0"},
		{"a peer's, from a later epoch", log[:8].grow(3, 1, 0).prefix(8), "3 8 8 0"},
		{"older than the log's start", log.prefix(2), "refused"},
		{"another cluster's", other.prefix(5), "refused"},
	} {
		l := open(t, vfs.NewMem())
		must(t, l.Save(consensus.Output{Sync: true, Promised: 2, Entries: log[1:11], Stable: log.prefix(6)}))
		must(t, l.Trim(0, 3))
		saved, err := l.Resume(c.applied)
		got := fmt.Sprint(saved.Promised, l.Trimmed(), saved.Stable.Index, len(saved.Unstable))
		if err != nil {
			got = "refused"
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s (%v)", c.name, got, c.want, err)
		}
		must(t, l.Close())
	}
}

func TestReadsAndTheLogItselfAreBounded(t *testing.T) {
	t.Parallel()
	l, log := open(t, vfs.NewMem()), chain{{}}.grow(1, 12, 1<<20-entryOverhead)
	defer l.Close()
	must(t, l.Save(consensus.Output{Sync: true, Promised: 1, Entries: log[1:], Stable: log.prefix(9)}))
	must(t, l.Trim(7<<20, 9))
	few, fewErr := l.Stable(5, 1)
	all, allErr := l.Stable(5, 1<<30)
	supply, err := l.Supply(consensus.Fetch{After: []consensus.Position{log[5].Position}})
	must(t, errors.Join(fewErr, allErr, err))
	if got := fmt.Sprint(l.Trimmed(), l.Bytes()>>20, len(few), len(all), len(supply.Entries)); got != "5 7 1 4 4" {
		t.Errorf("got %s", got)
	}
	if _, err := l.Stable(4, 1); err == nil {
		t.Error("an entry that was dropped is passed over in silence")
	}
}
