package witness

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
)

func token(seq uint64) lineage.Token { return lineage.Token{Seq: seq, Random: 7 * seq} }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWhatWasConfirmedSurvivesAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	for seq := range uint64(5) {
		w := Open(fs, "")
		if got := w.Tokens()["map"]; got != token(seq) || uint64(w.FirstEpoch()) != min(seq, 1)*9 {
			t.Fatalf("after %d tokens it has %+v, and epoch %d", seq, got, w.FirstEpoch())
		}
		must(t, w.SealAll(t.Context(), 9))
		must(t, w.Replace(t.Context(), 1, "map", token(seq), token(seq+1)))
		fs = fs.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(seq, 0))})
	}
}

func TestATornWriteLeavesTheTokenBefore(t *testing.T) {
	fs := vfs.NewMem()
	w := Open(fs, "")
	must(t, w.Replace(t.Context(), 1, "map", token(0), token(1)))
	must(t, w.Replace(t.Context(), 1, "map", token(1), token(2)))
	file, err := fs.OpenReadWrite(files[0], vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("torn"), headerLen+4)
	must(t, err)
	if got := Open(fs, "").Tokens()["map"]; got != token(1) {
		t.Fatalf("it has %+v", got)
	}
}

func TestATokenThatTheCallerHasNotSeenStays(t *testing.T) {
	w := Open(vfs.NewMem(), "")
	must(t, w.Replace(t.Context(), 1, "map", token(0), token(5)))
	must(t, w.Replace(t.Context(), 1, "map", token(4), token(6)))
	must(t, w.Replace(t.Context(), 1, "map", token(5), token(3)))
	if got := w.Tokens()["map"]; got != token(5) {
		t.Fatalf("it has %+v", got)
	}
}

func TestATokenWithNoClusterLeavesThatOfItsEra(t *testing.T) {
	files := vfs.NewMem()
	w, nextEra := Open(files, ""), token(1)
	nextEra.Era++
	must(t, w.Replace(t.Context(), 7, "map", token(0), token(1)))
	must(t, w.Replace(t.Context(), 0, "map", token(1), token(2)))
	kept := Open(files, "").Cluster()
	if must(t, w.Replace(t.Context(), 0, "map", token(2), nextEra)); kept != 7 || w.Cluster() != 0 {
		t.Errorf("it has cluster %d, and in the next era %d", kept, w.Cluster())
	}
}
