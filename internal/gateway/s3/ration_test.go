package s3

import (
	"testing"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestANewTopologyRenewsNoRation(t *testing.T) {
	parse := func() *topology.Cluster {
		c, err := topology.Parse("cluster.yaml", deploy.ClusterFile)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	var r Rations
	first := parse()
	r.fit(first)
	most := int(r.bytes * .9)
	if !r.take(first, "key", most) || r.take(parse(), "key", most) {
		t.Error("most of a ration must be there once, and only once")
	}
}
