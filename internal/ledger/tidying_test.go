package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const pieceByte = stripe.FirstLedgerByte + 3

type noPieces struct{ *ledgertest.Storage }

func (s noPieces) Put(ctx context.Context, name stripe.Blob, content []byte, need stripe.Need) (stripe.Stored, error) {
	if name[0] == pieceByte {
		return stripe.Stored{}, ledgertest.ErrStopped
	}
	return s.Storage.Put(ctx, name, content, need)
}

func TestTheNextLedgerStoresTheCheckpointIfTheFirstCannot(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		first, noise := v.machines[0], make([]byte, 300<<10)
		v.halt(first)
		first.config.Archive, _ = archive.New(noPieces{v.storage}, bytes.Repeat([]byte("s"), 32))
		v.start(first)
		v.await(first)
		rand.NewChaCha8([32]byte{}).Read(noise)
		v.mustWrite(first, string(noise))
		time.Sleep(2*tidyEvery + 10*time.Second)
		survey, err := v.machines[1].config.Archive.Survey(t.Context())
		must(t, err)
		if survey.Checkpointed() == 0 {
			t.Errorf("there is none, and the first ledger says: %v", first.ledger().Untidy())
		}
	})
}

func TestChangesAreRefusedBeforeTheLogOutgrowsItsList(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m, crowd := v.machines[0], make(map[stripe.Blob]ledgertest.Stored)
		v.stopAfterWrites()
		for i := range uint32(320_000) { // merged segments, which nothing prunes until there are two checkpoints
			name := stripe.Blob{0: stripe.FirstLedgerByte + 1, 8: 1}
			binary.BigEndian.PutUint32(name[9:], i)
			crowd[name] = ledgertest.Stored{Content: []byte{0}}
		}
		v.storage.Add(crowd)
		v.start(v.machines...)
		v.await(v.machines...)
		segments := len(v.segments())
		if _, err := v.write(m, "v"); err == nil {
			t.Error("a write is acknowledged")
		}
		time.Sleep(tidyEvery + time.Second)
		if left := len(v.segments()); left >= segments {
			t.Errorf("it has tidied %d segments to %d", segments, left)
		}
		v.lose(slices.Collect(maps.Keys(crowd))...)
		v.mustWrite(m, "v")
		v.verify(m)
	})
}

// No ledger's own log reaches back to these segments, so it takes two checkpoints to be rid of them, and those need segments.
func TestALogThatIsFarTooLongToBeMergedIsPruned(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m, crowd, noise := v.machines[0], make(map[stripe.Blob]ledgertest.Stored), make([]byte, 10<<10)
		v.halt(v.machines...)
		for _, m := range v.machines {
			m.config.LogBytes = 64 << 10
		}
		v.start(v.machines...)
		for i := range 10 {
			rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
			v.mustWrite(m, string(noise))
		}
		eventually(t, "the log was trimmed", func() bool { return m.ledger().log.Trimmed() > 1 })
		v.halt(v.machines...)
		for i := range uint32(320_000) {
			name := stripe.Blob{0: stripe.FirstLedgerByte + 1, 8: 1}
			binary.BigEndian.PutUint32(name[9:], i)
			crowd[name] = ledgertest.Stored{}
		}
		v.storage.Add(crowd)
		v.start(v.machines...)
		time.Sleep(4*tidyEvery + 10*time.Second)
		if _, err := v.write(m, "v"); err != nil || len(v.storage.Files()) > 100 {
			t.Fatalf("%d files are left, and a write gives %v", len(v.storage.Files()), err)
		}
		v.destroy(v.machines...)
		v.start(v.machines...)
		v.verify(m)
	})
}
