// Package bench measures a cluster from outside: how it heals, and how it serves.
//
// Every answer is verified, and every figure says where it comes from. Cross-site bytes come from the lab's
// link meter, which the processes under test cannot influence; their own counters are shown beside it.
package bench

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// Cluster is a running lab, with a client at each of its gateways.
type Cluster struct {
	Topology *topology.Cluster
	Clients  load.Clients

	lab      *lab.Lab
	admin    *admin.Client
	modelled bool // its disks
}

// Connect makes a bucket in a running lab.
func Connect(ctx context.Context, l *lab.Lab, bucket string) (*Cluster, error) {
	info, err := l.Info()
	if err != nil {
		return nil, err
	}
	c := &Cluster{lab: l, modelled: info.Disk == lab.HDD}
	if c.admin, err = admin.OpenOffline(l.PKI()); err != nil {
		return nil, err
	}
	c.Topology = c.admin.Cluster()
	creds := load.Credentials{AccessKey: info.AccessKey, SecretKey: info.SecretKey, Region: info.Region}
	sites := map[string]load.Clients{}
	for _, g := range info.Gateways {
		client := load.NewClient(g.URL, bucket, creds)
		c.Clients, sites[g.Site] = append(c.Clients, client), append(sites[g.Site], client)
	}
	for _, clients := range sites {
		clients.Balance()
	}
	if err := c.Clients[0].CreateBucket(ctx); err != nil {
		return nil, fmt.Errorf("making a bucket (is the lab up?): %w", err)
	}
	return c, nil
}

// Close drops the idle connections.
func (c *Cluster) Close() {
	c.Clients.Close()
	c.admin.Close()
}

func (c *Cluster) nodes() (count int) {
	for _, site := range c.Topology.Sites {
		count += len(site.Nodes)
	}
	return count
}

func (c *Cluster) siteNames() (names []string) {
	for _, s := range c.Topology.Sites {
		names = append(names, s.Name)
	}
	return names
}

// modelledDisks lists the running nodes of a site that are not among the victims, if their disks are modelled.
func (c *Cluster) modelledDisks(site int, victims []string) ([]lab.Process, error) {
	info, err := c.lab.Info()
	return slices.DeleteFunc(info.Processes, func(p lab.Process) bool {
		return !c.modelled || p.Role != topology.Node || p.Site != c.Topology.Sites[site].Name ||
			p.State != lab.Running || slices.Contains(victims, p.Name)
	}), err
}

// poll shows the status to over until that is satisfied. It keeps a steady pace, so that its own
// traffic is part of the links' idle rate, and a modest one, since each call reaches every node.
func (c *Cluster) poll(ctx context.Context, over func(*report.Status) (bool, error)) error {
	const patience = 10 // failures in a row
	pause := 32 * time.Millisecond * time.Duration(c.nodes()) / time.Duration(runtime.GOMAXPROCS(0))
	ticker := time.NewTicker(min(max(pause, 250*time.Millisecond), 2*time.Second))
	defer ticker.Stop()
	for failures := 0; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		s, err := c.admin.Status(ctx, false)
		if err != nil {
			failures++
			if failures == patience {
				return err
			}
			continue
		}
		failures = 0
		if done, err := over(s); done || err != nil {
			return err
		}
	}
}

func (c *Cluster) snapshot(ctx context.Context) (snapshot, error) {
	time.Sleep(200 * time.Millisecond) // for what a cancelled hedge or read-ahead has already sent
	status, err := c.admin.Status(ctx, false)
	if err != nil {
		return snapshot{}, err
	}
	meter, err := c.lab.Links()
	s := snapshot{at: time.Now(), meter: meter.TotalBytes, meta: meter.MetaBytes}
	for _, l := range status.Links {
		s.foreground, s.recoding = s.foreground+l.ForegroundBytes, s.recoding+l.RecodingBytes
	}
	return s, err
}

// crossed reads the link meter. A nil Cluster stands for a server that is not a lab, and has none.
func (c *Cluster) crossed() (bytes int64, ok bool) {
	if c == nil {
		return 0, false
	}
	meter, err := c.lab.Links()
	return meter.TotalBytes, err == nil
}

// usage covers the lab's processes, if any, and this one as the role "client".
func (c *Cluster) usage() census {
	all := c.usageOf("")
	all.add("client", os.Getpid())
	return all
}

// usageOf covers the lab's processes of one role, or of all if that is empty.
func (c *Cluster) usageOf(role topology.Role) census {
	all := census{}
	if c == nil {
		return all
	}
	info, _ := c.lab.Info() // the figures are an extra, and a lab that is gone fails elsewhere
	for _, p := range info.Processes {
		if p.State != lab.Stopped && (role == "" || p.Role == role) {
			all.add(string(p.Role), p.PID)
		}
	}
	return all
}
