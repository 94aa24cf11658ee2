package ledger

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// A machine was given another cluster's archive key. Its survey fails, and the others serve.
func TestALedgerWithAnotherArchiveKeyStoresNothing(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		odd, right := v.machines[0], v.machines[1].config.Archive
		v.mustWrite(v.machines[1], "before")
		v.destroy(odd)
		var err error
		odd.config.Archive, err = archive.New(v.storage, bytes.Repeat([]byte("x"), 32))
		must(t, err)
		odd.config.Peers = whileStarting{odd}
		v.start(odd)
		time.Sleep(10 * time.Second)
		if _, err = v.write(odd, "under the wrong key"); err == nil {
			t.Error("that ledger acknowledges a write")
		}
		v.mustWrite(v.machines[1], "after")
		time.Sleep(3 * time.Minute)
		v.mustWrite(v.machines[1], "last")
		v.destroy(v.machines...)
		odd.config.Archive = right
		l, err := Start(t.Context(), odd.config)
		if err != nil {
			t.Fatalf("no ledger can start from the archive: %.400s", err)
		}
		if err := l.Close(); err != nil {
			t.Error(err)
		}
	})
}

// As in a new cluster, where the archive has no file yet that would show it.
func TestALedgerHearsNoneWithAnotherArchiveKey(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		own, other := v.machines[0].config, v.machines[1].config.Self
		for key, want := range map[uint32]error{own.keyID(): nil, own.keyID() + 1: errOtherKey} {
			m := message{Report: consensus.Report{From: other, To: own.Self}, Key: key}
			if err := v.machines[0].ledger().Receive(t.Context(), other, format.EncodeFile(m)); !errors.Is(err, want) {
				t.Errorf("it gives %v, want %v", err, want)
			}
		}
	})
}

// whileStarting can fetch before its ledger runs, as the role's peers can.
type whileStarting struct{ *machine }

func (m whileStarting) Fetch(_ context.Context, from consensus.ID, request []byte) ([]byte, error) {
	if p := m.machines[from.Site()].running.Load(); p != nil {
		return p.Supply(request)
	}
	return nil, ErrNotReady
}
