package status_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// endTomorrow gives a process a certificate like the one that it has, but which runs out in a day.
func endTomorrow(c *labtest.Cluster, name, purpose string) {
	in := func(path ...string) string { return filepath.Join(string(c.PKI()), filepath.Join(path...)) }
	file := in("identity", name, purpose+".pem")
	authority, noAuthority := tls.LoadX509KeyPair(in("trust", purpose+".crt"), in("authority", purpose+".key"))
	own, noPair := tls.LoadX509KeyPair(file, file)
	text, err := os.ReadFile(file)
	c.Must(errors.Join(noAuthority, noPair, err))
	own.Leaf.NotAfter = time.Now().Add(24 * time.Hour)
	der, err := x509.CreateCertificate(rand.Reader, own.Leaf, authority.Leaf, own.Leaf.PublicKey, authority.PrivateKey)
	c.Must(err)
	_, key := pem.Decode(text)
	c.Must(atomicfile.Write(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), key...), 0o600))
}

func TestCertificatesThatNoPortShowsAreWarnedOfUntilTheyAreRenewed(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		gateway := c.Processes("gateway", "a")[0].Name
		ending := map[string]string{
			gateway: "etcd", c.Processes("healer", "b")[0].Name: "etcd", c.Processes("meta", "c")[0].Name: "cluster",
			c.Nodes("d")[0]: "cluster", // which its port shows
		}
		for name, purpose := range ending {
			endTomorrow(c, name, purpose)
		}
		warnsOf := func(s *report.Status, name string) bool {
			return slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.Certificate && strings.Contains(p.Text, name) })
		}
		for name := range ending {
			c.Await("a warning of "+name, func(s *report.Status) bool { return warnsOf(s, name) })
		}
		if identity, file := fixture.Stolen(c, gateway); time.Until(identity.FirstNotAfter(file)) > 24*time.Hour {
			t.Errorf("the gateway's metric says %v", identity.FirstNotAfter(file))
		}

		_, err := pki.Renew(c.PKI(), c.Sim.Topology(), report.CertificateNotice)
		c.Must(err)
		c.Await("no warning", func(s *report.Status) bool { return !warnsOf(s, "") })
	})
}

func TestAWrongCertificateThatWasInstalledIsWarnedOfAndNotUsed(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		node, neighbour := c.Nodes("b")[0], c.Nodes("b")[1]
		file := func(name string) string { return filepath.Join(string(c.PKI()), "identity", name, "cluster.pem") }
		text, err := os.ReadFile(file(neighbour))
		c.Must(errors.Join(err, atomicfile.Write(file(node), text, 0o600)))
		warns := func(s *report.Status) bool {
			return slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.Certificate && p.Subject == node })
		}
		c.Await("a warning", warns)
		c.Must(c.Sim.Restart(labtest.Names(c.Processes("healer", "b"))...)) // so that they shake hands with it anew
		time.Sleep(30 * time.Second)
		if s := c.AwaitState("up", node); !warns(s) {
			t.Errorf("the problems are %v", s.Problems)
		}

		_, err = pki.Renew(c.PKI(), c.Sim.Topology(), 0)
		c.Must(err)
		c.Await("no warning", func(s *report.Status) bool { return !warns(s) })
	})
}
