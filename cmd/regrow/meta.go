package main

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/role"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

type metaCmd struct {
	PKI      pki.Folder `name:"pki" help:"The folder with trust/ and this machine's identities." placeholder:"DIR" default:"/etc/regrow/pki"`
	Name     string     `help:"The member's name in the topology." xor:"which" required:""`
	All      bool       `help:"Run every member that has its address and its certificate on this machine." xor:"which" required:""`
	Dir      string     `help:"The member's own folder. With --all, each has DIR/NAME." placeholder:"DIR" type:"path" required:""`
	LogLevel slog.Level `help:"The least level to log: debug, info, warn or error." default:"info" env:"REGROW_LOG_LEVEL"`
	JSON     bool       `help:"Log in JSON."`
}

func (*metaCmd) Help() string {
	return "A new group forms once all its members have started. A member whose folder is empty, damaged or an old " +
		"copy rejoins its group by itself. With --all each member is a process of its own, which is started again if it ends.\n\n" +
		example("regrow meta --all --dir /var/lib/regrow/meta",
			"regrow meta --name map-1 --dir /var/lib/regrow/meta/map-1")
}

func (c *metaCmd) Run(ctx context.Context) error {
	flags := roleFlags{PKI: c.PKI, Name: c.Name, Dir: c.Dir, LogLevel: c.LogLevel, JSON: c.JSON}
	if !c.All {
		return flags.run(ctx, topology.Meta)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	flags.Name = "members"
	return role.RunMembers(ctx, c.PKI, c.Dir, flags.logger(), func(ctx context.Context, name string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, binary, "meta", "--pki", string(c.PKI), "--name", name, "--dir", filepath.Join(c.Dir, name),
			"--log-level", c.LogLevel.String())
		if c.JSON {
			cmd.Args = append(cmd.Args, "--json")
		}
		return cmd
	})
}
