package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// mishap is what becomes of one stripe on one node.
type mishap int

const (
	sound mishap = iota
	missed
	junk
	refusing // the whole call
	hanging  // likewise
	tampered // on its way, if it goes bare
	neverBare
)

// In sparedVolume, the node of position p has the id p+1, and the first site's spares are on these.
const (
	firstSpareNode  topology.NodeID = 101
	secondSpareNode topology.NodeID = 102
	sparedStripes                   = 4
	sparedPartSize                  = 16
)

// sparedVolume has real fragments and spares, and answers for their nodes.
type sparedVolume struct {
	*volume.Volume
	fragments map[stripe.ID]map[code.Position][]byte
	manifests map[stripe.ID][]byte
	entries   []stripe.Entry
	mishaps   map[topology.NodeID][sparedStripes]mishap

	mu          sync.Mutex
	firstSpares code.SpareSet // that the healer names
	crossed     int           // fragments' worth, beside the odd byte that fetches a fingerprint
	calls       map[topology.NodeID]int

	tamperings int
}

func newSparedVolume(t *testing.T) *sparedVolume {
	v := &sparedVolume{
		Volume:    &volume.Volume{ID: 1, Shape: code.Shape{Profile: "local", Sites: 4, PerSite: 10}, Sites: []topology.SiteID{0, 1, 2, 3}},
		fragments: map[stripe.ID]map[code.Position][]byte{}, manifests: map[stripe.ID][]byte{}, calls: map[topology.NodeID]int{},
	}
	c := v.Code()
	for p := range c.Fragments() {
		v.Nodes = append(v.Nodes, topology.NodeID(p+1))
	}
	makeSpares, err := c.SiteProgram([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, []int{12, 13})
	if err != nil {
		t.Fatal(err)
	}
	for i := range byte(sparedStripes) {
		length := c.Parts() * sparedPartSize
		data, coded, spares := make([]byte, c.DataParts()*sparedPartSize), make([]byte, c.Fragments()*length), make([]byte, 2*length)
		_, _ = rand.NewChaCha8([32]byte{i}).Read(data)
		c.Encode(coded, data)
		makeSpares.Run(buffer.Rows(spares, makeSpares.Outputs()), buffer.Rows(coded[:c.Share()*length], makeSpares.Inputs()))
		m := stripe.Manifest{ID: stripe.ID{i}, PartSize: sparedPartSize, Shape: v.Shape}
		m.Describe(buffer.Rows(coded, c.Fragments()))
		v.entries, v.manifests[m.ID], v.fragments[m.ID] = append(v.entries, stripe.Entry{ID: m.ID, Length: uint32(length)}), m.Marshal(), map[code.Position][]byte{}
		for p, fragment := range buffer.Rows(coded, c.Fragments()) {
			v.fragments[m.ID][code.Position(p)] = fragment
		}
		for s, spare := range buffer.Rows(spares, 2) {
			v.fragments[m.ID][code.Position(v.SpareSlot(0, s).Position)] = spare
		}
	}
	return v
}

func (v *sparedVolume) help(ctx context.Context, node topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
	h, err := code.ParseHelper(q.Helper)
	if err != nil {
		return nil, err
	}
	v.mu.Lock()
	v.calls[node]++
	v.mu.Unlock()
	if node >= firstSpareNode && (q.Batch.Check || q.Batch.Manifests) {
		panic("a spare is taken for a witness")
	}
	pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
	for i, cut := range q.Batch.Cuts {
		fragment, mishap := v.fragments[cut.Stripe][h.Position], v.mishaps[node][cut.Stripe[0]]
		if manifest := v.manifests[cut.Stripe]; q.Batch.Manifests && (cut.Whole() || q.Batch.InFull) {
			pieces.Manifests = append(pieces.Manifests, manifest)
		} else if q.Batch.Manifests {
			pieces.Manifests = append(pieces.Manifests, stripe.Fingerprint(manifest))
		}
		switch {
		case mishap == hanging:
			<-ctx.Done()
			return nil, ctx.Err()
		case mishap == refusing:
			return nil, errors.New("refused")
		case mishap == missed, mishap == junk && q.Batch.Check:
			pieces.Lacks = append(pieces.Lacks, protocol.Lack{Cut: i, Position: h.Position})
			continue
		case mishap == neverBare && q.Batch.Bare:
			panic("another site's gateway is given bare pieces for a repair")
		case mishap == tampered && q.Batch.Bare:
			v.mu.Lock()
			v.tamperings++
			v.mu.Unlock()
			fragment = bytes.Repeat([]byte{7}, len(fragment))
		case mishap == junk:
			fragment = slices.Clone(fragment)
			fragment[len(fragment)/2]++
		}
		var piece []byte
		for _, part := range h.Parts {
			piece = append(piece, fragment[part*sparedPartSize+int(cut.Offset):][:cut.Length]...)
		}
		pieces.Chunks = append(pieces.Chunks, piece)
	}
	return pieces, nil
}

// rebuild has a worker in the first site make that site's unusable positions.
func (v *sparedVolume) rebuild(t *testing.T, unusable code.Set, step int) (*rebuilding, gather.Result) {
	cluster := simulate.Uniform("local", 4, 1, 1, 1, 0)
	n := &node{near: gather.NewSite(v.help)}
	n.Config = Config{Cluster: func() *topology.Cluster { return cluster }, Self: cluster.Sites[0].Nodes[0], Log: slog.New(slog.DiscardHandler)}
	q := &protocol.RebuildRequest{Volume: v.Volume, Stripes: v.entries, Unusable: unusable, SpareNodes: volume.SpareNodes{firstSpareNode, secondSpareNode}}
	q.FirstSpares = v.firstSpares
	for p := range unusable.Intersect(v.Positions(0)).All() {
		q.Wanted = append(q.Wanted, protocol.Holder{Position: p})
	}
	r, err := n.prepare(q)
	if err != nil {
		t.Fatal(err)
	}
	r.step, r.gatherer.Far = step, func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
		pieces, _, err := n.near.Sum(ctx, q)
		v.mu.Lock()
		defer v.mu.Unlock()
		if err == nil {
			v.crossed += pieces.Len()
		}
		return pieces, err
	}
	made, result := r.makeAll(t.Context(), make([]byte, bytesOf(v.entries)*len(q.Wanted)))
	for i, e := range v.entries {
		for w := 0; result.Errs[i] == nil && w < len(q.Wanted); w++ {
			if !bytes.Equal(made[i][w].Data, v.fragments[e.ID][q.Wanted[w].Position]) {
				t.Errorf("position %d of stripe %d is wrong", q.Wanted[w].Position, i)
			}
		}
	}
	v.crossed /= int(v.entries[0].Length)
	return r, result
}

func TestABatchTakesFromSparesWhatTheyCanGive(t *testing.T) {
	type mishaps = map[topology.NodeID][sparedStripes]mishap
	const first, second, helper = firstSpareNode, secondSpareNode, 12
	two, three, four, five := code.SetOf(1, 4), code.SetOf(1, 4, 10), code.SetOf(0, 1, 4, 7), code.SetOf(0, 1, 4, 7, 9)
	andASite := three.Union(code.SetOf(36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47))
	for name, c := range map[string]struct {
		lost         code.Set
		mishaps      mishaps
		crossed      int // fragments, for all four stripes. Each loss that nothing in the site makes up for takes three
		undone       []int
		junk, silent code.SpareSet
	}{
		"three lost":                {lost: three},
		"four lost":                 {lost: four},
		"five lost":                 {lost: five, crossed: 4 * 3},
		"rot in a helper":           {lost: two, mishaps: mishaps{helper: {1: missed}}},
		"a helper fails":            {lost: two, mishaps: mishaps{helper: {refusing}}},
		"the first is stale":        {lost: three, mishaps: mishaps{first: {2: missed, 3: missed}}},
		"both are stale":            {lost: three, mishaps: mishaps{first: {2: missed, 3: missed}, second: {3: missed}}, crossed: 3},
		"stale beside sums":         {lost: five, mishaps: mishaps{first: {0: missed}, second: {0: missed, 1: missed}}, crossed: 4*3 + 3*3},
		"both are dropped":          {lost: four, mishaps: mishaps{first: {missed, missed, missed, missed}, second: {missed, missed, missed, missed}}, crossed: 4 * 6},
		"the first refuses":         {lost: three, mishaps: mishaps{first: {refusing}}, silent: 0b01},
		"one hangs":                 {lost: four, mishaps: mishaps{second: {hanging}}, crossed: 4 * 3, silent: 0b10},
		"the first is junk":         {lost: three, mishaps: mishaps{first: {junk, sound, junk}}, junk: 0b01},
		"both are junk":             {lost: three, mishaps: mishaps{first: {junk, junk}, second: {junk}}, crossed: 3, junk: 0b11},
		"a helper is junk":          {lost: andASite, mishaps: mishaps{helper: {junk}}},
		"a site is gone":            {lost: andASite},
		"and the first is junk":     {lost: andASite, mishaps: mishaps{first: {junk}}, junk: 0b01},
		"and both are junk":         {lost: andASite, mishaps: mishaps{first: {junk}, second: {junk}}, undone: []int{0}},
		"and both lack the newest":  {lost: andASite, mishaps: mishaps{first: {3: missed}, second: {3: missed}}, undone: []int{3}},
		"and a helper lacks one":    {lost: andASite, mishaps: mishaps{helper: {2: missed}}},
		"a helper fails, and stale": {lost: two, mishaps: mishaps{helper: {refusing}, first: {missed}, second: {missed}}, undone: []int{0}},
	} {
		for how, step := range map[string]int{"at once": 0, "in steps": 512} {
			t.Run(name+" "+how, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					v := newSparedVolume(t)
					v.mishaps = c.mishaps
					r, result := v.rebuild(t, c.lost, step)
					var undone []int
					for i, err := range result.Errs {
						if err != nil {
							undone = append(undone, i)
						}
					}
					if v.crossed != c.crossed || !slices.Equal(undone, c.undone) || r.junkSpares != c.junk || result.SilentSpares != c.silent {
						t.Errorf("%d fragments crossed, spares %02b are junk and %02b silent, and the errors are %v", v.crossed, r.junkSpares, result.SilentSpares, result.Errs)
					}
					for _, i := range undone {
						if result.Lacks[i] == v.Everywhere() {
							t.Errorf("stripe %d is given up, although the site that is gone may have it", i)
						}
					}
					for spare := range c.silent.All() {
						if calls := v.calls[r.SpareNodes[spare]]; calls != 1 {
							t.Errorf("silent spare %d is asked %d times", spare, calls)
						}
					}
				})
			})
		}
	}
}

func TestTheSpareThatTheHealerNamesIsReadAndTheOtherOnlyToSaveTheLinks(t *testing.T) {
	for fate, others := range map[mishap]int{sound: 0, missed: 1, refusing: 1} {
		v := newSparedVolume(t)
		v.firstSpares, v.mishaps = 0b10, map[topology.NodeID][sparedStripes]mishap{secondSpareNode: {fate}}
		_, result := v.rebuild(t, code.SetOf(1, 4, 10), 0)
		if errors.Join(result.Errs...) != nil || v.crossed > 0 || v.calls[secondSpareNode] != 1 || v.calls[firstSpareNode] != others {
			t.Errorf("with mishap %v, %d fragments crossed, the calls are %v, and the errors %v", fate, v.crossed, v.calls, result.Errs)
		}
	}
}

func TestLossesWithinTheParitiesReadNoSpare(t *testing.T) {
	v := newSparedVolume(t)
	if _, result := v.rebuild(t, code.SetOf(1, 4), 0); errors.Join(result.Errs...) != nil || v.calls[firstSpareNode]+v.calls[secondSpareNode] > 0 {
		t.Errorf("the calls are %v, and the errors %v", v.calls, result.Errs)
	}
}

// Release 0.1.0 wrote no proofs, and a forger can match a digest. With another site out, nothing else would contradict its spare.
func TestNoStripeWithoutProofsIsMadeFromASpare(t *testing.T) {
	v := newSparedVolume(t)
	old := v.entries[1].ID
	m, err := stripe.ParseManifest(v.manifests[old])
	if err != nil {
		t.Fatal(err)
	}
	m.Proofs = nil
	v.manifests[old] = m.Marshal()
	_, result := v.rebuild(t, code.SetOf(1, 4, 10).Union(v.Positions(3)), 0)
	if !errors.Is(result.Errs[1], errWrongFragment) || errors.Join(result.Errs[0], result.Errs[2], result.Errs[3]) != nil {
		t.Errorf("the errors are %v", result.Errs)
	}
}
