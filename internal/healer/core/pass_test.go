package core_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/healer/core"
)

// All of a site's disks are replaced, and the polls have shown that of only one.
func TestNoBatchCountsOnHelpersThatTheListsShowToBeEmpty(t *testing.T) {
	m := started("mbr", 4, 6)
	v := m.Volumes[1]
	for p := range v.Positions(0).All() {
		clear(m.nodes[v.Nodes[p]].slots[v.Slot(p)])
	}
	m.do(t, "delay", []string{"rebuild"})
	m.do(t, "start", []string{"a1"})
	m.run(5 * time.Second)
	if len(m.pending) == 0 {
		t.Fatalf("no batch is under way:\n%s", &m.out)
	}
	for _, command := range m.pending {
		if b, is := command.(core.Rebuild); is && len(b.Wanted) < v.Width() {
			t.Errorf("a batch fetches for %d of the %d holders that lack its stripes", len(b.Wanted), v.Width())
		}
	}
}
