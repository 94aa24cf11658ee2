package relay

import (
	"encoding/binary"
	"testing"

	"github.com/regrow-archive/regrow/internal/stripe"
	"github.com/regrow-archive/regrow/internal/topology"
)

func TestKeepersShareEvenlyAndOnlyALostOnesStripesMove(t *testing.T) {
	gateways := []*topology.Process{{Name: "a-gateway1"}, {Name: "a-gateway2"}, {Name: "a-gateway3"}}
	kept := map[string]int{}
	for n := range uint16(3000) {
		var id stripe.ID
		binary.BigEndian.PutUint16(id[len(id)-2:], n)
		before := highest(id, gateways, func(string) bool { return true })
		after := highest(id, gateways, func(name string) bool { return name != gateways[1].Name })
		if kept[before.Name]++; after == gateways[1] || before != gateways[1] && after != before {
			t.Fatalf("without %s, stripe %d goes from %s to %s", gateways[1].Name, n, before.Name, after.Name)
		}
	}
	for _, g := range gateways {
		if kept[g.Name] < 900 {
			t.Errorf("the shares are %v", kept)
		}
	}
}
