package check

import (
	"context"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// holding is a site whose nodes answer by their position's letter, which is 't' past the end. A letter is a manifest.
// A node with '.' is silent, one with '-' lacks the stripe, one with '0' fails its proof, and one with '?' gives no hash.
func holding(letters string) Site {
	have := func(_ context.Context, _ topology.NodeID, q *protocol.HaveRequest) (*protocol.Absent, error) {
		p, letter := code.Position(q.Slots[0].Slot.Position), byte('t')
		if int(p) < len(letters) {
			letter = letters[p]
		}
		a := &protocol.Absent{Stripes: [][]stripe.ID{nil}, Hashes: [][]protocol.ManifestHash{{{letter}}}}
		switch letter {
		case '.':
			return nil, context.DeadlineExceeded
		case '?':
			return &protocol.Absent{Stripes: a.Stripes}, nil
		case '-':
			return &protocol.Absent{Stripes: [][]stripe.ID{q.Slots[0].Stripes}, Hashes: [][]protocol.ManifestHash{{{}}}}, nil
		case '0':
			a.Hashes[0][0], letter = protocol.ManifestHash{}, 't'
		}
		if q.Depth == protocol.WithManifest {
			a.Manifests = map[code.Position][]byte{p: {letter}}
		}
		return a, nil
	}
	return Site{have, func(topology.NodeID) bool { return false }}
}

func TestACheckThatReadsComparesTheManifests(t *testing.T) {
	w := start(t)
	id := w.put("kept")
	for letters, want := range map[string]struct {
		degraded, unreachable int
		tested                code.Set
	}{
		"":                 {},
		"-":                {degraded: 1},
		"?":                {degraded: 1},
		"tj":               {degraded: 1, tested: code.SetOf(1)},
		"-t0":              {degraded: 1, tested: code.SetOf(2)},
		"jjjj":             {degraded: 1, tested: code.SetOf(0, 1, 2, 3)},
		"jjjj....":         {degraded: 1, unreachable: 1},
		"jjjjjjjj":         {degraded: 1, unreachable: 1},
		"0000000000000000": {degraded: 1, unreachable: 1},
	} {
		var tested code.Set
		w.Inspect = func(ctx context.Context, site topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
			for _, asked := range q.Volumes {
				if q.Against != nil {
					tested = tested.With(asked.First)
				}
			}
			answer, err := holding(letters).Inspect(ctx, q)
			others := w.volume.Everywhere().Minus(w.volume.Positions(site)) // for which a hostile gateway would vote too
			answer.Holders[id] = append(answer.Holders[id], protocol.Holders{Hash: protocol.ManifestHash{'j'}, Positions: others})
			return answer, err
		}
		r, err := w.Run(t.Context(), catalog.Walk{}, protocol.OnDisk, w.register, func(int64) {})
		w.must(err)
		if len(r.Unreadable) > 0 || len(r.Degraded) != want.degraded || len(r.Unreachable) != want.unreachable {
			t.Errorf("with %q, the check gives %+v", letters, r)
		}
		if tested != want.tested {
			t.Errorf("with %q, %v are tested against another manifest, want %v", letters, tested, want.tested)
		}
	}
}

func TestASiteWhoseNodesAgreeSendsOneHashForAStripe(t *testing.T) {
	w := start(t)
	q := question(w.Snapshot().Volumes, 3, []stripe.Ref{{ID: w.put("kept"), Volume: 1}}, protocol.OnDisk)
	answer, err := holding("").Inspect(t.Context(), q)
	w.must(err)
	sent, err := cbor.Marshal(answer.Holders)
	w.must(err)
	t.Logf("%d bytes", len(sent))
	if len(answer.Holders) != 1 || len(sent) > 50 {
		t.Errorf("the site sends %v", answer.Holders)
	}
}
