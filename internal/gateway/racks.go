package gateway

import (
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// crowdedRacks warns while the loss of one of a site's racks would send repair between sites, although it need not.
func crowdedRacks(site *topology.Site, m *clustermap.Snapshot, held []protocol.VolumeReport) []report.Problem {
	racks, exposed := placement.RacksOf(site), 0
	for _, h := range held {
		if v := m.Volumes[h.Volume]; v != nil && h.Bytes > 0 && racks.Exposed(v) {
			exposed++
		}
	}
	if exposed == 0 {
		return nil
	}
	return []report.Problem{{
		Kind: "crowded-racks", Severity: report.Warning, Subject: site.Name,
		Text: fmt.Sprintf("Site %s would need the links to rebuild a rack. Volumes with too many fragments in one rack: %d of %d.",
			site.Name, exposed, len(held)),
		Action: "If a rack is down or nearly full, start it or add nodes. These volumes are then rebalanced first.",
	}}
}
