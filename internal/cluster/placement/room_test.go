package placement

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestPacksLeaveTheRoomToRebuildARack(t *testing.T) {
	const racks, capacity = 8, 4 << 30
	site := new(topology.Site)
	for i := range racks {
		site.Nodes = append(site.Nodes, &topology.Process{Rack: fmt.Sprint(i), Capacity: capacity})
	}
	clients, repair := Limit(site, 0), int64((racks-1)*capacity/100*RepairPercent)
	if packs := PackLimit(clients); packs <= clients || packs >= repair {
		t.Errorf("packs may fill %d bytes, clients %d, and the rebuild of a rack %d", packs, clients, repair)
	}
}
