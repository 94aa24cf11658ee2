package gather_test

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/gather"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Of a site's three copies, one is being drained, one is lost, and the third lacks the stripe. Only the third is asked for
// the manifest. The first one's piece is then enough, but a rebuilt fragment without its manifest passes for junk.
func TestAManifestIsFetchedAlthoughThePiecesInHandAreEnough(t *testing.T) {
	bug.Known(t, "rebuild_loses_manifest")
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
		pieces, manifest := &protocol.Pieces{Tag: q.Batch.Tag(q.Helper)}, []byte("its manifest")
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
