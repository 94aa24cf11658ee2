package dispute

import (
	"context"
	"errors"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Each site answers for all nine positions, as a hostile gateway would. A letter is a manifest, and a dot none.
func TestOnlyAMajorityOfAllPositionsOutvotesAny(t *testing.T) {
	v := &volume.Volume{Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 9)}
	for answers, want := range map[[3]string]code.Set{
		{"ttt", "...ttt", "......ttt"}:       {},
		{"jjj", "...ttt", "......ttt"}:       code.SetOf(0, 1, 2),
		{"tjt", "...t.t", "......kt."}:       code.SetOf(1, 6),
		{"jjj", "...t..", ""}:                {},
		{"jjj", "...ttt", "......t.."}:       {},
		{"ttt", "...ttt", "jjjjjjjjjjjjjjj"}: code.SetOf(6, 7, 8),
	} {
		var tested code.Set
		outvoted := disputed{volume: v}.settle(t.Context(), func(_ context.Context, site topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
			if answers[site] == "" {
				return nil, errors.New("silent")
			}
			for _, asked := range q.Volumes {
				if string(q.Against) == "t" {
					tested = tested.With(asked.First)
				}
			}
			manifests := make(map[code.Position][]byte)
			for p, m := range []byte(answers[site]) {
				if m != '.' {
					manifests[code.Position(p)] = []byte{m}
				}
			}
			return &protocol.Inspection{Manifests: manifests}, nil
		})
		if outvoted != want || tested != want {
			t.Errorf("with %q, %v are outvoted and %v tested, want %v", answers, outvoted, tested, want)
		}
	}
}
