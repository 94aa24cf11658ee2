package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestAllThatVersion3KeptOutlastsTheNextSaves(t *testing.T) {
	files, old := vfs.NewMem(), versioned.Format{Version: 3}
	first := old.Encode([]any{8, map[string]lineage.Token{"map": token(2)}, 70, []int{3, 71}, stripe.Buckets{9}})
	must(t, Open(files, "").write(0, appendSection(appendSection(nil, first), old.Encode(map[int]int{1: 500}))))
	for seq := uint64(2); seq < 6; seq++ {
		w := Open(files, "")
		if w.Tokens()["map"] != token(seq) || w.FirstEpoch() != 70 || w.Newest().Epoch != 71 || len(w.WriteOnce()) != 1 {
			t.Fatalf("with token %d it has %+v", seq, w.saved.Load())
		}
		must(t, w.Replace(t.Context(), 1, "map", token(seq), token(seq+1)))
	}
}
