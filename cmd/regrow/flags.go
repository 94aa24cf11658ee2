package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/metrics"
	"github.com/regrow-archive/regrow/internal/ops/web"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/internal/testbed/link"
)

// clusterFlags says which cluster an operator's command is about.
type clusterFlags struct {
	Dir     string `help:"A lab's folder." placeholder:"D" type:"path" xor:"cluster"`
	Cluster string `help:"A cluster file (default: $REGROW_CLUSTER, or ./cluster.yaml)." placeholder:"FILE" type:"path" xor:"cluster"`
	outputFlags
}

// path gives the cluster file.
func (f clusterFlags) path() string {
	switch env := os.Getenv("REGROW_CLUSTER"); {
	case f.Cluster != "":
		return f.Cluster
	case f.Dir == "" && env != "":
		return env
	}
	return filepath.Join(f.Dir, "cluster.yaml")
}

// roleFlags says which process of which cluster to run.
type roleFlags struct {
	Cluster  string     `help:"The cluster file, with its pki folder beside it." placeholder:"FILE" type:"path" required:""`
	Name     string     `help:"This process's name in the cluster file." required:""`
	Dir      string     `help:"This process's own folder." placeholder:"DIR" type:"path" required:""`
	LogLevel slog.Level `help:"The least level to log: debug, info, warn or error." default:"info" env:"REGROW_LOG_LEVEL"`
	JSON     bool       `help:"Log in JSON."`
}

// role is what every long-running process starts from.
type role struct {
	File     *topology.File
	Self     *topology.Process
	Identity *pki.Identity
	Metrics  *metrics.Process // served already, if the process has an address for it
	Log      *slog.Logger
}

// setup reads the cluster file and the certificate of the process, which the file must list in this role.
func (f roleFlags) setup(ctx context.Context, want topology.Role) (*role, error) {
	r := &role{Log: f.logger()}
	var err error
	if r.File, err = topology.Watch(ctx, f.Cluster, r.Log); err != nil {
		return nil, err
	}
	if r.Self = r.File.Cluster().Process(f.Name); r.Self == nil {
		return nil, fmt.Errorf("%s lists no process named %q; check --name, or add the process to the file", f.Cluster, f.Name)
	}
	if r.Self.Role != want {
		return nil, fmt.Errorf("%s is a %s, not a %s; start it with `regrow %[2]s`", f.Name, r.Self.Role, want)
	}
	if r.Identity, err = pki.Load(f.Cluster, f.Name); err != nil {
		return nil, err
	}
	cluster := r.File.Cluster()
	r.Metrics = metrics.New(metrics.Owner{
		Cluster: cluster.Name, Site: cluster.Sites[r.Self.Site].Name, Name: f.Name, Role: want, Expiry: r.Identity.Expiry,
	})
	return r, serveMetrics(ctx, r.Self.MetricsAddr, r.Metrics, r.Log)
}

// serveMetrics serves in the background, unless addr is empty.
func serveMetrics(ctx context.Context, addr string, m *metrics.Process, log *slog.Logger) error {
	if addr == "" {
		return nil
	}
	l, err := web.Listen(route.Local(addr))
	if err != nil {
		return fmt.Errorf("%w; check that this machine has that metrics address, and that it is free", err)
	}
	go func() {
		if err := web.Serve(ctx, l, m.Handler(), log); err != nil {
			log.Error("metrics are no longer served", "err", err)
		}
	}()
	return nil
}

func (f roleFlags) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if f.JSON {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	return slog.New(handler).With("process", f.Name)
}

// listen opens one of the process's TCP ports. In a lab, `regrow lab slow` can delay what arrives there.
func (f roleFlags) listen(addr string) (net.Listener, error) {
	l, err := f.listenPlain(addr)
	path := os.Getenv(lab.BoardEnv)
	if err != nil || path == "" {
		return l, err
	}
	board, err := link.OpenBoard(path)
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return board.Slowable(l), nil
}

func (f roleFlags) listenPlain(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", route.Local(addr))
	if err != nil {
		return nil, fmt.Errorf("%w; check that this machine has that address, and that %s is not running already", err, f.Name)
	}
	return l, nil
}
