package ledger

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// lateLists is a storage whose lists are old by the time that they arrive.
type lateLists struct {
	*ledgertest.Storage
	held, waiting atomic.Bool
}

func (s *lateLists) List(ctx context.Context, reason stripe.ListFor) (stripe.Files, error) {
	files, err := s.Storage.List(ctx, reason)
	for s.held.Load() && pace.Sleep(ctx, time.Second) == nil {
		s.waiting.Store(true)
	}
	return files, err
}

// lastLedger leaves one ledger running, with entries that were never stored. The others are stuck on empty disks, since the
// checkpoints are lost. It gives their old disks, which have all that was acknowledged.
func (v *vault) lastLedger() (last *machine, itsStorage *lateLists, old map[*machine]vfs.FS) {
	last, itsStorage, old = v.machines[0], &lateLists{Storage: v.storage}, make(map[*machine]vfs.FS)
	v.checkpointed()
	v.destroy(last)
	var err error
	last.config.Archive, err = archive.New(itsStorage, bytes.Repeat([]byte("s"), 32))
	must(v.t, err)
	v.start(last)
	v.await(last)
	v.stopAfterWrites()
	for _, m := range v.machines[1:] {
		old[m] = m.image()
	}
	v.start(v.machines...)
	v.mustWrite(last, "v")
	v.refusePuts()
	for range 200 {
		must(v.t, last.put("unacknowledged", "v"))
	}
	v.destroy(v.machines[1:]...)
	time.Sleep(5 * time.Second)
	v.delay(segmentTime)
	v.lose(slices.DeleteFunc(slices.Collect(maps.Keys(v.storage.Files())), func(n stripe.Blob) bool { return n[0] != pieceByte })...)
	itsStorage.held.Store(true)
	v.start(v.machines[1:]...)
	eventually(v.t, "the last ledger began its bequest", itsStorage.waiting.Load)
	return last, itsStorage, old
}

func TestABequestUndoesNothingThatTheOthersHaveAcknowledgedMeanwhile(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		last, itsStorage, old := v.lastLedger()
		others := v.machines[1:]
		v.halt(others...)
		last.cut.Store(true)
		for _, m := range others {
			m.config.FS, m.config.Peers = old[m], m
		}
		v.replaceEtcd(others...)
		v.start(others...)
		v.mustWrite(others[0], "v")
		itsStorage.held.Store(false)
		time.Sleep(10 * time.Second)
		v.halt(v.machines...)
		v.start(others...)
		v.verify(others...)
	})
}

// lateFetches is a network that keeps a copy of each request to one ledger, to deliver it later.
type lateFetches struct {
	whileStarting
	to   *machine
	kept [][]byte
}

func (n *lateFetches) Fetch(ctx context.Context, from consensus.ID, request []byte) ([]byte, error) {
	if from == n.to.config.Self {
		n.kept = append(n.kept, request)
	}
	return n.whileStarting.Fetch(ctx, from, request)
}

func (n *lateFetches) deliver() {
	for _, request := range n.kept {
		_, err := n.to.ledger().Supply(request)
		must(n.t, err)
	}
}

// goOnWithout has the others acknowledge a change on their old disks.
func (v *vault) goOnWithout(last *machine, old map[*machine]vfs.FS) {
	others := v.machines[1:]
	v.halt(others...)
	last.cut.Store(true)
	for _, m := range others {
		m.config.FS, m.config.Peers = old[m], m
	}
	v.replaceEtcd(others...)
	v.start(others...)
	v.mustWrite(others[0], "v")
}

func TestABequestIsNotMisledByLateWordThatTheOthersCannotStart(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		last, itsStorage, old := v.lastLedger()
		others := v.machines[1:]
		v.halt(others...)
		var networks []*lateFetches
		for _, m := range others {
			n := &lateFetches{whileStarting: whileStarting{m}, to: last}
			m.config.Peers, networks = n, append(networks, n)
		}
		v.start(others...)
		time.Sleep(2 * trustAfter)
		v.goOnWithout(last, old)
		itsStorage.held.Store(false)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			for _, n := range networks {
				n.deliver()
			}
		}
		v.halt(v.machines...)
		v.start(others...)
		v.verify(others...)
	})
}

func TestABequestUndoesNothingOfLedgersThatAreStuckOnceMore(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		last, itsStorage, old := v.lastLedger()
		others := v.machines[1:]
		v.goOnWithout(last, old)
		v.destroy(others...)
		last.cut.Store(false)
		for _, m := range others {
			m.config.Peers = whileStarting{m}
		}
		v.start(others...)
		itsStorage.held.Store(false)
		time.Sleep(10 * time.Second)
		v.halt(v.machines...)
		for _, m := range others {
			m.config.FS = old[m]
		}
		v.start(others...)
		v.verify(others...)
	})
}
