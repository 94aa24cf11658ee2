// Package certwatch warns of certificates that are running out.
//
// A file may have been renewed and never copied, so it asks the ports themselves: one gateway in each site shakes
// hands with each of the site's processes, and records in the map's group the certificates that end soonest.
package certwatch

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/jobs"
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
			if expires, err := w.notAfter(ctx, port); err == nil && time.Until(expires) <= report.CertificateNotice {
				seen[i] = certificate{Whose: port.Name, Expires: expires.Unix()}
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

func (w Watch) notAfter(ctx context.Context, port *topology.Process) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	conn, err := route.Dial(ctx, w.Cluster(), w.Site, port)
	if err != nil {
		return time.Time{}, err
	}
	defer conn.Close()
	// It must see a certificate that has run out too. Nothing is sent, and nothing is trusted but the date.
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
	if err := secure.HandshakeContext(ctx); err != nil {
		return time.Time{}, err
	}
	return secure.ConnectionState().PeerCertificates[0].NotAfter, nil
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
