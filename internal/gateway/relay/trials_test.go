package relay

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestATrialOverALinkCountsAsClientsBytes(t *testing.T) {
	c := new(topology.Cluster)
	for id, name := range []string{"near", "far"} {
		site := topology.SiteID(id)
		c.Sites = append(c.Sites, &topology.Site{ID: site, Gateways: []*topology.Process{{Name: name, Role: topology.Gateway, Site: site}}})
	}
	c = c.Index()
	r := &Relay{Config: Config{Cluster: func() *topology.Cluster { return c }}, links: []*link{{}, {}}}
	r.countTrial("near", 100)
	r.countTrial("far", 1000)
	if near, far := r.Sent(0), r.Sent(1); near != (protocol.Traffic{}) || far != (protocol.Traffic{Foreground: 1000}) {
		t.Errorf("it has counted %+v inside its site, and %+v over the link", near, far)
	}
}
