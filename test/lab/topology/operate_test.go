package topology_test

import (
	"crypto/tls"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// How long a real restart and its comparison take is up to the machine. So this has a cluster's usual dead_after, and waits
// between nodes as docs/operations.md says. The next test does neither.
func TestCertificatesAreRenewedAndEveryProcessRestarted(t *testing.T) {
	c := labtest.Start(t, "--dead-after", "15m")
	c.Fill(60e6, labtest.Mixed)
	// Clients use one gateway of each site while the other restarts, as behind a load balancer.
	var halves [2]load.Clients
	var spare [2][]string
	for _, site := range c.Sites {
		for i, g := range c.Processes("gateway", site) {
			halves[i], spare[1-i] = append(halves[i], c.At(site)[i]), append(spare[1-i], g.Name)
		}
	}
	traffic := c.Load(halves[0])

	node := c.Processes("node", "")[0]
	serial := servedSerial(c, node)
	c.Run("certs", "renew")
	c.Await("a running node serves its new certificate", func(*report.Status) bool { return servedSerial(c, node) != serial })

	for _, p := range slices.Concat(c.Processes("meta", ""), c.Processes("healer", ""), c.Processes("node", "")) {
		c.Run("lab", "restart", p.Name)
		if p.Role == "node" {
			c.Await("", func(s *report.Status) bool { return labtest.Node(s, p.Name).Whole() })
		}
	}
	for _, name := range spare[0] {
		c.Run("lab", "restart", name)
	}
	next := c.Load(halves[1])
	traffic.StopClean()
	for _, name := range spare[1] {
		c.Run("lab", "restart", name)
	}
	s := c.Healed()
	next.StopClean()
	t.Logf("repair counts %+v", s.Repair.Totals)
	// A segment of the ledgers' log that meets a node as it stops may miss a whole site, and repair then completes it.
	if r := s.Repair; r.CrossSiteBytes > r.RebuiltLogBytes || r.CrossSiteBytes > 0 && r.RebuiltBytes > r.RebuiltLogBytes {
		t.Error("restarts sent bytes between sites that the log does not explain")
	}
	fixture.AtMost(t, "bytes of objects between sites", float64(s.Repair.CrossSiteBytes-s.Repair.CrossSiteLogBytes), 0)
	c.Verify(c.Clients)
}

func servedSerial(c *labtest.Cluster, p labtest.Process) string {
	admin, err := pki.Load(c.PKI(), "admin")
	c.Must(err)
	conn, err := tls.Dial("tcp", p.Addr, admin.Client(p.Name))
	c.Must(err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
}
