package change

import (
	"strings"
	"testing"
)

func TestAMachineThatComesToSpanRacksIsNoted(t *testing.T) {
	for _, already := range []bool{false, true} {
		r := propose(t, func(p *Proposal) {
			if p.Is.Sites[0].Nodes[2].Addr = "a1x:2"; already {
				p.Was.Sites[0].Nodes[2].Addr = "a1x:2"
			}
		})
		if strings.Contains(strings.Join(r.Notes, " "), "Machine a1x has nodes in several racks") == already {
			t.Errorf("it did so before: %v. The notes are %q", already, r.Notes)
		}
	}
}
