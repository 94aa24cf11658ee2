package topology_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/role"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Its machine has lost the old address, and keeps the pki/trust with which it was installed.
func TestAProcessThatWasReaddressedWhileOffHasItsNewAddressAtItsSecondStart(t *testing.T) {
	labtest.Simulate(t, fourSmallSites, func(t *testing.T, c *labtest.Cluster) {
		installed := c.Sim.Topology()
		moved := []string{c.Nodes("a")[0], c.Processes("gateway", "b")[0].Name, c.Processes("healer", "c")[0].Name, "ledger-4"}
		c.Lab("kill", moved...)
		next, err := installed.Edition.Parse()
		c.Must(err)
		for i, name := range moved {
			next.Process(name).Addr = net.JoinHostPort(net.IPv4(10, 9, 9, byte(i+1)).String(), "7000")
		}
		c.Must(lab.WriteCluster(filepath.Join(t.TempDir(), "cluster.yaml"), next))
		c.Must(applyToSimulated(t, c, func(string) string { return next.Edition.Text }))
		applied, err := edition.Read(c.PKI())
		c.Must(err)
		time.Sleep(5 * time.Second)
		c.Must(edition.Save(c.PKI(), installed.Edition))
		defer edition.Save(c.PKI(), applied.Edition)

		for _, name := range moved {
			old := installed.Process(name)
			ctx, end := context.WithCancel(t.Context())
			host := c.Sim.Network.Host(old.Site)
			config := role.Config{
				PKI: c.PKI(), Name: name, Role: old.Role, Dir: t.TempDir(), Network: host, FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler),
				Listen: func(string) (net.Listener, error) { return nil, syscall.EADDRNOTAVAIL },
			}
			first, err := role.Open(ctx, config)
			c.Must(err)
			err = first.Run(ctx)
			end()
			if !errors.Is(err, syscall.EADDRNOTAVAIL) || !strings.Contains(err.Error(), "has changed its addr") {
				t.Errorf("%s ends with %v", name, err)
			}
			second, err := role.Open(ctx, config)
			c.Must(err)
			if want := next.Process(name).Addr; second.Self.Addr != want {
				t.Errorf("%s starts again on %s, and not on %s", name, second.Self.Addr, want)
			}
			host.Kill()
		}
	})
}
