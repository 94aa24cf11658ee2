package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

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
	return "Run it where pki/authority is kept, then copy each pki/identity/NAME to its machine. Running processes " +
		"use a new certificate from their next connection on. Those that your own authority signed are left alone.\n\n" +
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
	return c.print(map[string]any{"issued": issued}, func(w io.Writer) {
		if len(issued) == 0 {
			fmt.Fprintln(w, "Every process has a certificate, and none is due.")
			return
		}
		fmt.Fprintf(w, "Issued %d certificates, good until %s. Copy each pki/identity/NAME to its machine.\n",
			len(issued), issued[0].Expires.Format(time.DateOnly))
	})
}
