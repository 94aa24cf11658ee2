package relay

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestCacheOwnersShareEvenlyAndOnlyALostOnesStripesMove(t *testing.T) {
	gateways := []*topology.Process{{Name: "a-gateway1"}, {Name: "a-gateway2"}, {Name: "a-gateway3"}}
	kept := map[string]int{}
	for n := range uint16(3000) {
		var id stripe.ID
		binary.BigEndian.PutUint16(id[len(id)-2:], n)
		before := highest(id[:], gateways, func(string) bool { return true })
		after := highest(id[:], gateways, func(name string) bool { return name != gateways[1].Name })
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

func TestAnAvoidedCacheOwnerGetsAnotherChance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self, other := &topology.Process{Name: "self"}, &topology.Process{Name: "other"}
		c := &topology.Cluster{Sites: []*topology.Site{{Gateways: []*topology.Process{self, other}}}}
		r := &Relay{
			Config: Config{Cluster: func() *topology.Cluster { return c }, Name: self.Name, Log: slog.New(slog.DiscardHandler)},
			peers:  map[string]*peer{other.Name: {Process: other}},
		}
		r.table.Probed(time.Now(), other.Name, health.Observation{Answered: true}, false)
		var id stripe.ID
		for r.Owner(id[:]) != other {
			id[0]++
		}
		if r.AvoidOwner(other); r.Owner(id[:]) != nil {
			t.Error("it is still the owner")
		}
		if time.Sleep(health.Memory + 1); r.Owner(id[:]) != other {
			t.Error("it got no second chance")
		}
	})
}
