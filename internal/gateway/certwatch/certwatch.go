// Package certwatch warns of certificates that are running out.
//
// A file may have been renewed and never copied, so it asks the ports themselves: one gateway in each site shakes
// hands with each of the site's processes, and records in the map's group the certificates that end soonest.
package certwatch

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const (
	lookLimit    = 3 * time.Second
	looksAtOnce  = 16
	mostRecorded = 2 // in each site; they are usually issued together, and `regrow certs renew` mends them all
)

// Watch looks after one site.
type Watch struct {
	Cluster func() *topology.Cluster
	Site    topology.SiteID
	HTTPS   bool // the gateways serve S3 over TLS
	Records clustermap.Records
}

type certificate struct {
	_       struct{} `cbor:",toarray"`
	Whose   string
	Expires int64 // in Unix seconds
}

func key(site topology.SiteID) string { return fmt.Sprint("certificates/", site) }

// Rate is that of Step.
var Rate = jobs.Every(20 * time.Second)

// Step looks at every port of the site.
func (w Watch) Step(ctx context.Context, _ []byte) (jobs.Progress, error) {
	return jobs.Progress{}, w.record(ctx)
}

func (w Watch) record(ctx context.Context) error {
	ending := w.look(ctx)
	return clustermap.UpdateRecord(ctx, w.Records, key(w.Site), func([]certificate) []certificate { return ending })
}

// look gives the certificates that end soonest, of those that end soon.
func (w Watch) look(ctx context.Context) []certificate {
	ports := w.ports()
	seen := make([]certificate, len(ports))
	var all errgroup.Group
	all.SetLimit(looksAtOnce)
	for i, port := range ports {
		all.Go(func() error {
			chain, err := w.chain(ctx, port)
			if err != nil {
				return nil
			}
			if first := pki.FirstToEnd(chain); time.Until(first.NotAfter) <= report.CertificateNotice {
				seen[i] = certificate{Whose: port.Name, Expires: first.NotAfter.Unix()}
				if first != chain[0] {
					seen[i].Whose = "an intermediate in the chain of " + port.Name
				}
			}
			return nil
		})
	}
	all.Wait()
	seen = slices.DeleteFunc(seen, func(c certificate) bool { return c.Whose == "" })
	slices.SortStableFunc(seen, func(a, b certificate) int { return cmp.Compare(a.Expires, b.Expires) })
	return seen[:min(len(seen), mostRecorded)]
}

// ports are the site's TLS ports, and those of the user's own etcd.
func (w Watch) ports() (ports []*topology.Process) {
	add := func(name, addr string) {
		ports = append(ports, &topology.Process{Name: name, Site: w.Site, Addr: addr})
	}
	c := w.Cluster()
	for _, p := range c.Processes() {
		if p.Site != w.Site {
			continue
		}
		add(p.Name, p.Addr)
		if p.Role == topology.Gateway && w.HTTPS {
			add(p.Name+"'s S3 port", p.S3Addr)
		}
	}
	for _, g := range c.Groups {
		for _, endpoint := range g.Endpoints {
			u, err := url.Parse(endpoint)
			known := slices.ContainsFunc(ports, func(p *topology.Process) bool { return p.Name == endpoint })
			if err == nil && u.Scheme == "https" && !known {
				add(endpoint, u.Host)
			}
		}
	}
	return ports
}

func (w Watch) chain(ctx context.Context, port *topology.Process) ([]*x509.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	conn, err := route.Dial(ctx, w.Cluster(), w.Site, port)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// It must see a certificate that has run out too. Nothing is sent, and nothing is trusted but the dates.
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return secure.ConnectionState().PeerCertificates, nil
}

// Report adds what the sites have recorded to a status.
func (w Watch) Report(ctx context.Context, s *report.Status) error {
	for _, site := range w.Cluster().LiveSites() {
		var ending []certificate
		if err := w.Records.Read(ctx, key(site.ID), &ending); err != nil {
			return err
		}
		for _, c := range ending {
			s.Add(report.Expiring(c.Whose, time.Unix(c.Expires, 0), time.Now())...)
		}
	}
	return nil
}
