package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/node/drive"
	"github.com/regrow-archive/regrow/internal/ops/metrics"
	"github.com/regrow-archive/regrow/internal/ops/web"
	"github.com/regrow-archive/regrow/internal/role"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// clusterVariable names the cluster file of commands that are given none.
const clusterVariable = "REGROW_CLUSTER"

// clusterFlags says which cluster an operator's command is about.
type clusterFlags struct {
	Dir     string `help:"A lab's folder." placeholder:"D" type:"path" xor:"cluster"`
	Cluster string `help:"A cluster file, with its pki folder beside it (default: $REGROW_CLUSTER, or ./cluster.yaml)." placeholder:"FILE" type:"path" xor:"cluster"`
	outputFlags

	lostKeys []stripe.KeyID // see restoreCmd
}

// An operation is a command that has clusterFlags.
type operation interface{ keys() pki.Folder }

// path gives the cluster file.
func (f clusterFlags) path() string {
	switch env := os.Getenv(clusterVariable); {
	case f.Cluster != "":
		return f.Cluster
	case f.Dir == "" && env != "":
		return env
	}
	return filepath.Join(f.Dir, "cluster.yaml")
}

// keys gives the pki folder. Commands take the topology from there, and never from a file that may have been edited.
func (f clusterFlags) keys() pki.Folder { return pki.Beside(f.path()) }

// explainNoCluster rewords the error of a command that has been pointed at no cluster, which would otherwise name one missing file.
func explainNoCluster(command *kong.Context, err error) error {
	flags, operates := command.Selected().Target.Addr().Interface().(operation)
	missing, ok := errors.AsType[*fs.PathError](err)
	if !operates || !ok || !strings.HasPrefix(missing.Path, string(flags.keys())) {
		return err
	}
	if _, absent := os.Stat(string(flags.keys())); !errors.Is(absent, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("no cluster was found, since there is no folder %s; name a lab with --dir, or the file of a cluster "+
		"that has been set up with --cluster or $%s", flags.keys(), clusterVariable)
}

func (f clusterFlags) applied() (*topology.Cluster, error) { return edition.Read(f.keys()) }

// roleFlags says which process of which cluster to run.
type roleFlags struct {
	PKI      pki.Folder `name:"pki" help:"The folder with trust/ and this machine's identities." placeholder:"DIR" default:"/etc/regrow/pki"`
	Name     string     `help:"This process's name in the topology." required:""`
	Dir      string     `help:"This process's own folder." placeholder:"DIR" type:"path" required:""`
	LogLevel slog.Level `help:"The least level to log: debug, info, warn or error." default:"info" env:"REGROW_LOG_LEVEL"`
	JSON     bool       `help:"Log in JSON."`
}

// run serves until ctx ends. The topology must list the process in this role.
func (f roleFlags) run(ctx context.Context, want topology.Role) error {
	p, err := role.Open(ctx, f.config(want))
	if err != nil {
		return err
	}
	if err := rig(ctx, p); err != nil {
		return err
	}
	return serve(ctx, p)
}

func (f roleFlags) config(want topology.Role) role.Config {
	c := role.Config{
		PKI: f.PKI, Name: f.Name, Role: want, Dir: f.Dir, Listen: f.listen, Log: f.logger(),
		ProcessorUse: metrics.ProcessorUse(),
	}
	if want == topology.Node {
		c.Drive = drive.Under(f.Dir)
	}
	return c
}

// serve gives the whole program to one process.
func serve(ctx context.Context, p *role.Process) error {
	if os.Getenv("GOGC") == "" && (p.Role == topology.Node || p.Role == topology.Gateway) {
		buffer.CollectSooner()
	}
	switch c := p.Cluster(); {
	case os.Getenv("GOMEMLIMIT") != "":
	case p.Role == topology.Node:
		debug.SetMemoryLimit(c.NodeShares().Heap)
	case p.Role == topology.Ledger:
		debug.SetMemoryLimit(c.Ledgers.Memory / 10 * 9)
	case p.Role == topology.Gateway:
		debug.SetMemoryLimit((c.GatewayMemory + c.CacheBytes) / 10 * 9) // the runtime does not count the program itself
	}
	if err := serveMetrics(ctx, p.Self.MetricsAddr, p.Metrics, p.Log); err != nil {
		return p.Failed(ctx, err)
	}
	return p.Run(ctx)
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

// listen opens one of the process's TCP ports.
func (f roleFlags) listen(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", route.Local(addr))
	if err != nil {
		return nil, fmt.Errorf("%w; check that this machine has that address, and that %s is not running already", err, f.Name)
	}
	return l, nil
}
