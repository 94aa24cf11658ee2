package gather_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// A node on an empty disk answers, so a reader learns of its loss only by asking it, and often of only one in each round.
// Wide shapes tolerate more such losses than narrow ones, and a read must outlast them all.
func TestAReadOutlastsAsManyEmptyDisksAsItsShapeTolerates(t *testing.T) {
	wide := code.Shape{Profile: "local", Sites: 4, PerSite: 20, Extra: 2}
	for _, shape := range []code.Shape{
		{Profile: "local", Sites: 4, PerSite: 10},
		{Profile: "hybrid", Sites: 4, PerSite: 10},
		{Profile: "hybrid", Sites: 4, PerSite: 16},
		{Profile: "hybrid", Sites: 3, PerSite: 15},
		{Profile: "mbr", Sites: 4, PerSite: 16},
		{Profile: "rs", Sites: 4, PerSite: 20},
		wide, wide.Copies(),
	} {
		t.Run(shape.String(), func(t *testing.T) {
			v := &volume.Volume{Shape: shape, Sites: []topology.SiteID{0, 1, 2, 3}[:shape.Sites]}
			c := v.Code()
			v.Nodes = make([]topology.NodeID, c.Fragments())
			losses, rng := map[code.Set]string{}, rand.New(rand.NewPCG(1, 1))
			for site := range shape.Sites {
				for range 4 {
					lost := c.SiteSet(site)
					for lost.Len() < c.Width()+2 {
						lost = lost.With(code.Position(rng.IntN(c.Fragments())))
					}
					losses[lost] = "a site and two nodes"
				}
			}
			var first code.Set
			for p := range code.Position(min(c.Tolerance(), wide.PerSite)) {
				first = first.With(p)
			}
			losses[first] = "no more nodes than any that may be lost"

			for lost, what := range losses {
				for _, reader := range v.Sites {
					if err := readPastEmptyDisks(t, v, reader, lost); err != nil {
						t.Fatalf("site %d cannot read without %s, %v: %v", reader, what, lost, err)
					}
				}
			}
		})
	}
}

// readPastEmptyDisks reads a whole stripe, whose lost positions say that they lack it.
func readPastEmptyDisks(t *testing.T, v *volume.Volume, reader topology.SiteID, lost code.Set) error {
	return readParts(t, v, reader, lost, v.Code().DataParts(), func(*gather.Gatherer, *gather.Task) {})
}

const partSize = 8

// readParts does that for the stripe's first data parts.
func readParts(t *testing.T, v *volume.Volume, reader topology.SiteID, lost code.Set, count int, adjust func(*gather.Gatherer, *gather.Task)) error {
	c, cluster := v.Code(), simulate.Uniform("rs", len(v.Sites), 3, 1, 1, 0)
	data, coded := make([]byte, c.DataParts()*partSize), make([]byte, c.Fragments()*c.Parts()*partSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	c.Encode(coded, data)
	site := gather.NewSite(func(_ context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
		h, err := code.ParseHelper(q.Helper)
		if err != nil {
			return nil, err
		}
		pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
		if lost.Has(h.Position) {
			pieces.Lacks = []protocol.Lack{{Position: h.Position}}
			return pieces, nil
		}
		var parts [][]byte
		for _, part := range h.Parts {
			parts = append(parts, coded[(int(h.Position)*c.Parts()+part)*partSize:][:partSize])
		}
		rows := bytes.Join(parts, nil)[:h.Rows()*partSize]
		if h.Combine != nil {
			h.Combine.Run(buffer.Rows(rows, h.Rows()), parts)
		}
		pieces.Chunks = [][]byte{rows}
		return pieces, nil
	})
	g := gather.Gatherer{
		Site: reader, Cluster: func() *topology.Cluster { return cluster }, Near: site,
		Far: func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			pieces, _, err := site.Sum(ctx, q)
			return pieces, err
		},
	}
	out := make([]byte, count*partSize)
	task := gather.Task{
		Volume: v, Out: [][]byte{out},
		Batch: protocol.Batch{Cuts: []protocol.Cut{{PartSize: partSize, Length: partSize}}},
		Plan:  func(s code.Situation) (*code.Plan, error) { return c.PlanRead(0, count, s) },
	}
	adjust(&g, &task)
	result := g.Run(t.Context(), task)
	if result.Errs[0] == nil && !bytes.Equal(out, data[:len(out)]) {
		t.Fatal("the read gave wrong bytes")
	}
	return result.Errs[0]
}

// Of a site's three copies, one is being drained, one is lost, and the third lacks the stripe. Only the third is asked for
// the manifest. The first one's piece is then enough, but a rebuilt fragment without its manifest passes for junk.
func TestAManifestIsFetchedAlthoughThePiecesInHandAreEnough(t *testing.T) {
	const lacking, draining, lost = 0, 1, 2
	v := &volume.Volume{ID: 1, Shape: code.Shape{Profile: "local", Sites: 4, PerSite: 10}.Copies(), Sites: []topology.SiteID{0, 1, 2, 3}}
	for p := range v.Code().Fragments() {
		v.Nodes = append(v.Nodes, topology.NodeID(p+1))
	}
	cluster := &topology.Cluster{}
	for from := range v.Sites {
		links := []topology.Link{{PricePerGB: 0.02}, {PricePerGB: 0.02}, {PricePerGB: 0.02}, {PricePerGB: 0.02}}
		links[from].PricePerGB = 0
		cluster.Links = append(cluster.Links, links)
	}
	data := []byte("a small object")
	help := func(_ context.Context, node topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
		pieces, manifest := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}, []byte("its manifest")
		if node == v.Nodes[lacking] {
			pieces.Lacks, manifest = []protocol.Lack{{Position: lacking}}, nil
		} else {
			pieces.Chunks = [][]byte{data}
		}
		if q.Batch.Manifests {
			pieces.Manifests = [][]byte{manifest}
		}
		return pieces, nil
	}
	g := gather.Gatherer{Cluster: func() *topology.Cluster { return cluster }, Near: gather.NewSite(help)}
	size := uint32(len(data))
	result := g.Run(t.Context(), gather.Task{
		Volume: v, Unusable: code.SetOf(lost), Frugal: true, Out: [][]byte{make([]byte, 2*size)},
		Batch: protocol.Batch{Class: pace.Repair, Manifests: true, Cuts: []protocol.Cut{{PartSize: size, Length: size}}},
		Plan:  func(s code.Situation) (*code.Plan, error) { return v.Code().PlanRepair(code.SetOf(draining, lost), s) },
	})
	if result.Errs[0] != nil || result.Manifests[0] == nil {
		t.Fatalf("after asking %v the error is %v, and the manifest is %q", result.Asked, result.Errs[0], result.Manifests[0])
	}
}
