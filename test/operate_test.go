package test

import (
	"crypto/tls"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestANodeAndARackAreAdded(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(300e6, labtest.Mixed)
		site, gauge := c.Sites[1], c.Gauge()
		old := c.Processes("node", site)
		// Rebalancing stops once no node is much emptier than another.
		filled := func(s *report.Status) bool {
			nodes := labtest.Site(s, site).Nodes
			mean := labtest.Site(s, site).Used / int64(max(len(nodes), 1))
			return s.Healthy && len(nodes) == len(c.Nodes(site)) && s.Repair.RemainingBytes == 0 &&
				!slices.ContainsFunc(nodes, func(n report.Node) bool { return n.Used < mean/2 })
		}

		// Spreading the new topology costs the same whatever is stored, and is over before the first move.
		atMost(t, "bytes on the links to add a node", gauge.Measure(func() {
			c.Lab("add-node", site, "--rack", old[0].Rack)
			time.Sleep(2 * time.Second)
		}), 500e3)
		s := c.Status()
		if s.Repair.MovedBytes+s.Repair.RemainingBytes > 0 {
			t.Fatalf("slots move already: %+v", s.Repair)
		}

		// With no clients, the meter shows all that a move sends between sites.
		crossed := gauge.Measure(func() { s = c.Await("slots on the new node", filled) })
		atMost(t, "bytes on the links per byte moved", crossed/float64(s.Repair.MovedBytes), 0.075)

		traffic := c.Load(c.Clients)
		c.Lab("add-node", site, "--count", "2")
		moved := s.Repair.MovedBytes
		s = c.Await("slots on the new rack", filled)
		traffic.StopClean()
		if s.Repair.MovedBytes == moved {
			t.Error("nothing moved to the new rack")
		}
		onlyMoved(t, s)
		c.VerifyAtTolerance(site)
	})
}

// onlyMoved requires that nothing was rebuilt, and that no piece left its site.
func onlyMoved(t *testing.T, s *report.Status) {
	t.Helper()
	if r := s.Repair; r.RebuiltBytes+r.CrossSiteBytes+repairSent(s) > 0 {
		t.Errorf("no fragment was lost, yet repair counts %+v, and sent %d bytes over links", r.Totals, repairSent(s))
	}
}

func TestANodeIsDrainedAndRemoved(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(300e6, labtest.Mixed)
		site := c.Sites[2]
		node := c.Processes("node", site)[0]
		held := labtest.Node(c.Healed(), node.Name).Used
		atMost(t, "bytes held per byte on its disk", float64(held)/float64(folderBytes(node.Dir)), 1.1)
		traffic := c.Load(c.Clients)

		c.Run("drain", node.Name)
		c.AwaitState("drained", node.Name)
		c.Await("its space returned", func(s *report.Status) bool {
			return labtest.Node(s, node.Name).Used < held/10 && folderBytes(node.Dir) < held/10
		})
		c.Lab("destroy", node.Name)
		if s := c.Status(); !s.Healthy {
			t.Errorf("without the drained node, stripes by missing are %v", s.StripesByMissing)
		}
		c.Lab("remove-node", node.Name)
		s := c.Await("the node forgotten", func(s *report.Status) bool {
			return s.Healthy && len(labtest.Site(s, site).Nodes) == len(c.Nodes(site))
		})
		c.Fill(20e6, labtest.Mixed)
		traffic.StopClean()
		atMost(t, "bytes held per byte moved", float64(held)/float64(s.Repair.MovedBytes), 1.1)
		onlyMoved(t, s)
		c.VerifyAtTolerance(site)
	})
}

// folderBytes is the disk space under dir. Files may have holes, and come and go.
func folderBytes(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return bytes
}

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
	if s.Repair.CrossSiteBytes > 0 {
		t.Errorf("restarts sent %d bytes of repair between sites", s.Repair.CrossSiteBytes)
	}
	c.Verify(c.Clients)
}

func TestNodesThatRestartOneAfterAnotherAreNotDeadAndCostTheLinksNothing(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(60e6, labtest.Mixed)
		traffic := c.Load(c.Clients)
		for _, name := range slices.Concat(labtest.Names(c.Processes("healer", "")), c.Nodes("")) {
			c.Run("lab", "restart", name)
		}
		s := c.Healed()
		traffic.StopClean()
		atMost(t, "deaths", float64(c.Logged("a node is dead")), 0)
		atMost(t, "bytes of repair between sites", float64(s.Repair.CrossSiteBytes), 0)
		c.Verify(c.Clients)
	})
}

func servedSerial(c *labtest.Cluster, p labtest.Process) string {
	admin, err := pki.Load(c.PKI(), "admin")
	c.Must(err)
	conn, err := tls.Dial("tcp", p.Addr, admin.Client(p.Name))
	c.Must(err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
}
