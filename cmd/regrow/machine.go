package main

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/node/drive"
	"github.com/regrow-archive/regrow/internal/role"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// machineFlags is roleFlags for the roles of which a machine has many.
type machineFlags struct {
	PKI      pki.Folder `name:"pki" help:"The folder with trust/ and this machine's identities." placeholder:"DIR" default:"/etc/regrow/pki"`
	Name     string     `help:"This process's name in the topology." xor:"which" required:""`
	All      bool       `help:"Run every one that has its address and its certificate on this machine." xor:"which" required:""`
	Dir      string     `help:"This process's own folder. With --all, each has DIR/NAME." placeholder:"DIR" type:"path" required:""`
	LogLevel slog.Level `help:"The least level to log: debug, info, warn or error." default:"info" env:"REGROW_LOG_LEVEL"`
	JSON     bool       `help:"Log in JSON."`
}

const aboutAll = "With --all each is a process of its own, which is started again if it ends, and is stopped while there is a file DIR/NAME.off."

func (f machineFlags) run(ctx context.Context, want topology.Role, ready func(dir string) error) error {
	flags := roleFlags{PKI: f.PKI, Name: f.Name, Dir: f.Dir, LogLevel: f.LogLevel, JSON: f.JSON}
	if !f.All {
		return flags.run(ctx, want)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	flags.Name = "machine"
	return role.Machine{Role: want, PKI: f.PKI, Dir: f.Dir, Ready: ready, Log: flags.logger(), Command: func(ctx context.Context, name string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, binary, string(want), "--pki", string(f.PKI), "--name", name, "--dir", filepath.Join(f.Dir, name),
			"--log-level", f.LogLevel.String())
		if f.JSON {
			cmd.Args = append(cmd.Args, "--json")
		}
		return cmd
	}}.Run(ctx)
}

type nodeCmd struct {
	machineFlags
	// Unmounted lets a trial use plain folders. It is off because a node whose disk is not mounted would start blank, and fill the
	// system disk. See journal/dense-machines.md.
	Unmounted bool `help:"With --all, also start a node that has no disk of its own mounted at DIR/NAME, as in a trial."`
}

func (*nodeCmd) Help() string {
	return "An empty folder is formatted. After every start, the node's slots are compared with their peers'. " + aboutAll + "\n\n" +
		example("regrow node --all --dir /var/lib/regrow", "regrow node --name a-node001 --dir /srv/regrow/a-node001")
}

func (c *nodeCmd) Run(ctx context.Context) error {
	if c.Unmounted {
		return c.run(ctx, topology.Node, nil)
	}
	return c.run(ctx, topology.Node, drive.CheckMounted)
}

type metaCmd struct{ machineFlags }

func (*metaCmd) Help() string {
	return "A new group forms once all its members have started. A member whose folder is empty, damaged or an old " +
		"copy rejoins its group by itself. " + aboutAll + "\n\n" +
		example("regrow meta --all --dir /var/lib/regrow/meta",
			"regrow meta --name map-1 --dir /var/lib/regrow/meta/map-1")
}

func (c *metaCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Meta, nil) }
