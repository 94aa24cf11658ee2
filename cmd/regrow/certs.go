package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

type certsCmd struct {
	Renew certsRenewCmd `cmd:"" help:"Renew the certificates of the processes in the topology."`
}

func (*certsCmd) Help() string {
	return example("regrow certs renew --cluster tidewater/cluster.yaml")
}

type certsRenewCmd struct {
	clusterFlags
	Within *time.Duration `help:"Renew only what is missing or expires within this time." placeholder:"2160h"`
}

func (*certsRenewCmd) Help() string {
	return "Run it where pki/authority is kept. Processes keep their keys, fetch the new certificates from their healers, and use them from " +
		"their next connection on. The console's must be copied by hand. Those that your own authority signed are left alone.\n\n" +
		example("regrow certs renew --cluster tidewater/cluster.yaml",
			"regrow certs renew --cluster tidewater/cluster.yaml --within 2160h")
}

func (c *certsRenewCmd) Run(ctx context.Context) error {
	sites := 0
	if client, err := admin.OpenOffline(c.keys()); err == nil { // it must work without an operator's certificate too, to make one
		defer client.Close()
		if sites, err = client.Fetch(ctx); err != nil {
			return err
		}
	}
	cluster, err := c.applied()
	if err != nil {
		return err
	}
	if sites == 0 {
		fmt.Fprintf(os.Stderr, "No healer answers, so this goes by version %d of the topology, in pki/trust. "+
			"If a later one has been applied, run this again once they do.\n", cluster.Edition.Version)
	}
	window := pki.All
	if c.Within != nil {
		window = *c.Within
	}
	issued, err := pki.Renew(c.keys(), cluster, window)
	if err != nil {
		return err
	}
	waiting, err := c.offer(ctx)
	if err != nil {
		return err
	}
	return c.print(map[string]any{"issued": issued, "waiting": append([]string{}, waiting...)}, func(w io.Writer) {
		if len(issued) == 0 {
			fmt.Fprintln(w, "Every process has a certificate, and none is due.")
		} else {
			fmt.Fprintf(w, "Issued %d certificates, good until %s.\n", len(issued), issued[0].Expires.Format(time.DateOnly))
		}
		switch {
		case len(waiting) > 0:
			fmt.Fprintf(w, "%d have not taken theirs: %s. One that is down will when it starts, unless its own has run out. "+
				"If its site's healers are down too, run this again once they are back. "+
				"For any other, read its log, or copy its pki/identity/NAME to its machine.\n", len(waiting), report.Some(waiting))
		default:
			fmt.Fprintln(w, "All processes have taken theirs.")
		}
		if slices.ContainsFunc(issued, func(i pki.Issued) bool { return i.Name == string(topology.Console) }) {
			fmt.Fprintln(w, "Copy pki/identity/console to the console's machine.")
		}
	})
}

// offer names the processes that lack their certificates.
func (c *certsRenewCmd) offer(ctx context.Context) ([]string, error) {
	client, err := admin.OpenOffline(c.keys())
	if err != nil {
		return nil, fmt.Errorf("the certificates are issued, but cannot be sent: %w", err)
	}
	defer client.Close()
	return client.OfferCertificates(ctx), nil
}
