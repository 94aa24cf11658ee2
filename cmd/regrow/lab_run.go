package main

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/role"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/internal/testbed/link"
	"github.com/regrow-archive/regrow/internal/testbed/phantom"
)

// labRunCmd is the only way in which a role gets a lab's disks and ports.
type labRunCmd struct {
	Role topology.Role `arg:"" enum:"node,gateway,healer,meta,ledger,link" help:"The process's role."`
	roleFlags
	RTT time.Duration `help:"For the link, the round-trip time between sites."`
}

func (*labRunCmd) Help() string {
	return "A lab runs this by itself. To bring a process back:\n\n    regrow lab start link --dir /tmp/lab"
}

func (c *labRunCmd) Run(ctx context.Context) error {
	l := &lab.Lab{Dir: filepath.Dir(string(c.PKI))}
	board, err := link.OpenBoard(l.BoardFile())
	if err != nil {
		return err
	}
	if c.Role == lab.Link {
		return c.link(ctx, board)
	}
	config := c.config(c.Role)
	config.Dialed = board.Dialed
	p, err := role.Open(ctx, config)
	if err != nil {
		return err
	}
	p.Listen = func(addr string) (net.Listener, error) {
		port, err := c.listen(addr)
		if err != nil {
			return nil, err
		}
		if addr == p.Self.PeerAddr && c.Role == topology.Meta {
			return board.SlowablePeers(port), nil
		}
		port = board.Slowable(port)
		if addr == p.Self.S3Addr {
			port = lab.AlsoOnLocalhost(port)
		}
		return port, nil
	}
	if c.Role != topology.Node {
		if err := l.HoldSyncs(c.Name); err != nil {
			return err
		}
	}
	if c.Role == topology.Gateway {
		if p.Unencrypted, err = l.Thin(); err != nil {
			return err
		}
	}
	if c.Role == topology.Node {
		if p.FS, err = l.Mount(p.Self, c.Dir); err != nil {
			return err
		}
		if p.Inventory, err = phantom.Load(c.Dir); err != nil {
			return err
		}
	}
	return serve(ctx, p)
}

func (c *labRunCmd) link(ctx context.Context, board *link.Board) error {
	proxy := &link.Proxy{Board: board, RTT: c.RTT, Log: c.logger()}
	held, err := edition.Open(c.PKI, "", proxy.Log)
	if err != nil {
		return err
	}
	proxy.Cluster = held.Cluster
	ctx, stop := context.WithCancel(ctx)
	var sites sync.WaitGroup
	defer sites.Wait()
	defer stop()
	proxy.Log.Info("serving", "rtt", c.RTT)
	for served := 0; ; {
		for _, site := range held.Cluster().Sites[served:] {
			l, err := c.listen(site.Proxy)
			if err != nil {
				return err
			}
			sites.Go(func() { proxy.Serve(ctx, site.ID, l) })
			served++
		}
		if pace.Sleep(ctx, 200*time.Millisecond) != nil {
			return nil
		}
		_ = held.Reread() // it has no certificate to check in with. If the file cannot be read, the links stay as they were
	}
}
