package check

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// The first site and three holders of the second are on empty disks. Another node of the second has a spare of only one object.
func TestWhatSparesCanBringBackIsNotCalledLost(t *testing.T) {
	if s := checkWithSpare(t, "answers"); !slices.Equal(s.Unreachable, []string{bucket + "/spared"}) || !slices.Equal(s.Unreadable, []string{bucket + "/too new"}) {
		t.Errorf("the status has %+v", s)
	}
}

func TestANodeThatIsSilentMayHaveAnySpare(t *testing.T) {
	for _, state := range []string{"is down", "fails"} {
		if s := checkWithSpare(t, state); len(s.Unreachable) != 2 || len(s.Unreadable) != 0 {
			t.Errorf("while the spare's node %s, the status has %+v", state, s)
		}
	}
}

func checkWithSpare(t *testing.T, itsNode string) report.Check {
	w := start(t)
	v := &volume.Volume{ID: 1, Shape: code.Shape{Profile: "local", Sites: 4, PerSite: 4}, Sites: w.volume.Sites}
	for _, site := range w.cluster.Sites {
		for len(site.Nodes) <= v.Shape.Width() {
			id := topology.NodeID(100*(int(site.ID)+1) + len(site.Nodes))
			site.Nodes = append(site.Nodes, &topology.Process{ID: id, Name: fmt.Sprint(id), Role: topology.Node, Site: site.ID})
		}
		for _, n := range site.Nodes[:v.Shape.Width()] {
			v.Nodes = append(v.Nodes, n.ID)
		}
	}
	w.cluster.Index()
	w.volume, w.cluster.Spares = v, 2
	spared, spareNode := w.put("spared"), w.cluster.Sites[1].Nodes[v.Width()].ID
	w.put("too new")
	have := func(_ context.Context, node topology.NodeID, q *protocol.HaveRequest) (*protocol.Absent, error) {
		if node == spareNode && itsNode == "fails" {
			return nil, context.DeadlineExceeded
		}
		absent := new(protocol.Absent)
		for _, s := range q.Slots {
			absent.Stripes = append(absent.Stripes, slices.DeleteFunc(slices.Clone(s.Stripes), func(id stripe.ID) bool {
				if s.Slot.IsSpare() {
					return node == spareNode && s.Slot == v.SpareSlot(1, 1) && id == spared
				}
				return int(s.Slot.Position) >= v.Width()+3
			}))
		}
		return absent, nil
	}
	w.Inspect = func(ctx context.Context, _ topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
		return Site{have, func(node topology.NodeID) bool { return node == spareNode && itsNode == "is down" }}.Inspect(ctx, q)
	}
	result, err := w.Run(t.Context(), catalog.Walk{}, protocol.InIndex, w.register, func(int64) {})
	w.must(err)
	if !slices.Equal(result.Unreadable, w.status().Check.Unreadable) {
		t.Errorf("the check calls %q unreadable, unlike the status", result.Unreadable)
	}
	return w.status().Check
}
