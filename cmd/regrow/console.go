package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/console"
	"github.com/regrow-archive/regrow/internal/ops/metrics"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/ops/web"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

type consoleCmd struct {
	clusterFlags
	PKI    pki.Folder `name:"pki" help:"The pki folder, on a machine that has no cluster file." placeholder:"DIR" xor:"cluster"`
	Listen string     `help:"Where to serve it. Any address but loopback needs --tls-cert." default:"127.0.0.1:7480" placeholder:"ADDR"`
	// TLSCert lets other machines use the console. It is off because the certificate must be yours, and loopback needs none. Give it
	// with any other --listen. See docs/install.md.
	TLSCert string `help:"A PEM certificate chain, to serve HTTPS. It is read again when it changes." placeholder:"FILE" type:"path"`
	TLSKey  string `help:"Its key, if that is not in the same file." placeholder:"FILE" type:"path"`
	// Metrics serves the whole cluster's figures at one port. It is off because that port has no login. Set it for Prometheus and the
	// alerts in deploy/. See journal/console.md.
	Metrics string `help:"Also serve the cluster's metrics to Prometheus here, with no login." placeholder:"ADDR"`
}

func (*consoleCmd) Help() string {
	return "Sign in as viewer, with the password in pki/identity/console/password, or with the root S3 key. The console only looks: it changes nothing.\n\n" + example(
		"regrow console --dir /tmp/lab",
		"regrow console --cluster tidewater/cluster.yaml --listen :7480 --tls-cert console.pem --metrics 127.0.0.1:7410")
}

func (c *consoleCmd) Run(ctx context.Context) error {
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	keys := cmp.Or(c.PKI, c.keys())
	client, err := admin.OpenAs(keys, topology.Console)
	if err != nil {
		return err
	}
	defer client.Close()
	o := console.Options{Cluster: client.Cluster().Name, Log: log}
	isRoot, err := pki.Login(keys)
	if err != nil {
		return err
	}
	o.Login = func(name, secret string) bool { return pki.IsViewer(keys, name, secret) || isRoot(name, secret) }
	identity, err := pki.Load(keys, string(topology.Console))
	if err != nil {
		return err
	}
	// Half the page's interval, so that a page that asks on time never gets the same answer twice.
	watch := monitor.New(ctx, func(ctx context.Context) (*report.Status, error) { return client.Status(ctx, true) }, pollEvery/2)
	o.Latest = watch.Prompt
	const names = 100 // from each site, of which the page shows the first few
	o.Statement = monitor.Statements(ctx, func(ctx context.Context) (*bill.Statement, error) { return client.Bill(ctx, names) })

	m := metrics.New(metrics.Owner{Cluster: o.Cluster, Name: "console", Role: topology.Console, NotAfter: identity.NotAfter})
	m.SetHealth(func() error { return nil }) // whether the cluster answers is regrow_cluster_up
	m.Cluster(o.Cluster, watch.Latest)
	m.Bill(o.Cluster, o.Statement)
	m.Targets(client.Cluster)
	if err := serveMetrics(ctx, c.Metrics, m, log); err != nil {
		return err
	}

	l, url, err := console.Listen(c.Listen, c.TLSCert, c.TLSKey)
	if err != nil {
		return err
	}
	defer l.Close()
	if err := c.print(map[string]string{"url": url}, func(w io.Writer) {
		fmt.Fprintf(w, "The console is at %s. Sign in as %s, with the password in %s, or with the root S3 key.\n", url, pki.Viewer, pki.ViewerFile(keys))
	}); err != nil {
		return err
	}
	return web.Serve(ctx, l, console.New(o), log)
}
