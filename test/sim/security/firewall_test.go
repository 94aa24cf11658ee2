package security_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

// docs/install.md opens a node's port to its own site and to operators, and to nobody else.
func TestAClusterComesUpAndHealsBehindTheFirewallOfTheGuide(t *testing.T) {
	labtest.Simulate(t, "--firewall --sites 3 --nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, labtest.Mixed)
		c.Lab("destroy", c.Nodes("a")...) // which only the other sites can make good
		c.Lab("start", c.Nodes("a")...)
		c.Healed()
		c.Verify(c.Clients)
	})
}
