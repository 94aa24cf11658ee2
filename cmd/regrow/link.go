package main

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/internal/testbed/link"
)

type linkCmd struct {
	roleFlags
	RTT time.Duration `help:"Round-trip time between sites."`
}

func (*linkCmd) Help() string {
	return "A lab runs this by itself. To bring it back after `lab kill link`:\n\n    regrow lab start link --dir /tmp/lab"
}

func (c *linkCmd) Run(ctx context.Context) error {
	path := os.Getenv(lab.BoardEnv)
	if path == "" {
		return errors.New("the link runs only in a lab; use `regrow lab up`")
	}
	board, err := link.OpenBoard(path)
	if err != nil {
		return err
	}
	proxy := &link.Proxy{Board: board, RTT: c.RTT, Log: c.logger()}
	if proxy.File, err = topology.Watch(ctx, c.Cluster, nil, proxy.Log); err != nil {
		return err
	}
	var sites sync.WaitGroup
	for _, site := range proxy.File.Cluster().Sites {
		l, err := c.listenPlain(site.Proxy)
		if err != nil {
			return err
		}
		sites.Go(func() { proxy.Serve(ctx, site.ID, l) })
	}
	proxy.Log.Info("serving", "rtt", c.RTT)
	sites.Wait()
	return nil
}
