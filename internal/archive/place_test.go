package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/protocol"
	"github.com/regrow-archive/regrow/internal/topology"
	"github.com/regrow-archive/regrow/internal/volume"
)

func TestWritesWaitForFailedWritesButNotForLateReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volumeOn := func(node topology.NodeID) *volume.Volume {
			return &volume.Volume{Sites: []topology.SiteID{0}, Nodes: []topology.NodeID{node}}
		}
		a, first, second := new(Archive), volumeOn(1), volumeOn(2)
		expect := func(when string, want *volume.Volume) {
			t.Helper()
			if got := a.trusted([]*volume.Volume{first, second}, nil, 0); got != want {
				t.Fatalf("%s: got %v, want %v", when, got, want)
			}
		}
		a.suspects.add(first, code.SetOf(0))
		expect("one has a late node", second)
		a.suspects.add(second, code.SetOf(0))
		expect("both have", first)
		a.judge(first, 0, []protocol.Outcome{protocol.Stalled})
		expect("one failed a write", second)
		a.judge(second, 0, []protocol.Outcome{protocol.Stalled})
		expect("both did", nil)
		time.Sleep(2 * suspicion)
		expect("later", first)
	})
}
