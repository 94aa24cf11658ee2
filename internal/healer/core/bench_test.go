package core_test

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

// BenchmarkTick is one look at a full-size site: 300 nodes and 5,120 volumes.
func BenchmarkTick(b *testing.B) {
	for name, restarted := range map[string]int{"quiet": 0, "a node restarts": 1, "a rack restarts": 40} {
		b.Run(name, func(b *testing.B) {
			m := newModel(code.Shape{Profile: "local", Sites: 4, PerSite: 10}, 300, 5120, 1)
			m.elect()
			for i := range restarted {
				m.nodes[m.Cluster.Sites[0].Nodes[i*7].ID].boot++
			}
			m.poll()
			for b.Loop() {
				m.step(core.Tick{})
			}
		})
	}
}
