package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type labCmd struct {
	Up    labUpCmd    `cmd:"" help:"Start a lab, or restart the one in a folder."`
	Down  labDownCmd  `cmd:"" help:"Stop every process, and keep the data."`
	Env   labEnvCmd   `cmd:"" help:"Print exports that point the aws CLI and regrow at the lab."`
	Ps    labPsCmd    `cmd:"" help:"List the processes."`
	Links labLinksCmd `cmd:"" help:"Show the bytes that have crossed between sites."`
	Run   labRunCmd   `cmd:"" hidden:"" help:"Be one of a lab's processes."`

	Kill    labKillCmd    `cmd:"" help:"End processes with SIGKILL, and keep their disks."`
	Destroy labDestroyCmd `cmd:"" help:"Kill processes, and erase their disks."`
	Start   labStartCmd   `cmd:"" help:"Run stopped processes on whatever their folders hold."`
	Restart labRestartCmd `cmd:"" help:"Stop processes gracefully, and start them again."`
	Pause   labPauseCmd   `cmd:"" help:"Freeze processes."`
	Resume  labResumeCmd  `cmd:"" help:"Wake paused processes and disks that hang or fail."`
	Slow    labSlowCmd    `cmd:"" help:"Delay all that processes send and get."`
	Narrow  labNarrowCmd  `cmd:"" help:"Limit the bytes a second that processes take and give."`
	Cut     labCutCmd     `cmd:"" help:"Silently drop the traffic of a site or a link."`
	Join    labJoinCmd    `cmd:"" help:"Undo a cut."`

	Hang       labHangCmd       `cmd:"" help:"Block the disks of processes, which still answer the network."`
	Fail       labFailCmd       `cmd:"" help:"Make every call that reaches nodes' disks fail with an I/O error."`
	SlowDisk   labSlowDiskCmd   `cmd:"" help:"Make the disks of processes slower."`
	BadSectors labBadSectorsCmd `cmd:"" help:"Make sectors of nodes' disks unreadable."`
	Disks      labDisksCmd      `cmd:"" help:"Show the work that each node's disk has done."`

	AddNode    labAddNodeCmd    `cmd:"" help:"Add nodes or a rack to a running lab."`
	AddSite    labAddSiteCmd    `cmd:"" help:"Add a site to a running lab."`
	RemoveNode labRemoveNodeCmd `cmd:"" help:"Take nodes out of a lab for good."`
}

func (*labCmd) Help() string {
	return example("regrow lab up --dir /tmp/lab", `eval "$(regrow lab env --dir /tmp/lab)"`, `aws --endpoint-url "$AWS_ENDPOINT_URL" s3 mb s3://images`,
		"regrow lab destroy a-node001 --dir /tmp/lab", "regrow status --dir /tmp/lab", "regrow lab down --dir /tmp/lab")
}

// labFlags says which lab a command is about.
type labFlags struct {
	Dir string `help:"The lab's folder." placeholder:"D" type:"path" required:""`
	outputFlags
}

// open makes the lab start processes with this program, which may be newer than the one that made it.
func (f labFlags) open() (*lab.Lab, error) {
	l, err := lab.Open(f.Dir)
	if err != nil {
		return nil, err
	}
	l.Binary, err = os.Executable()
	return l, err
}

// change opens the lab, runs one of its verbs, and prints the processes concerned.
func (f labFlags) change(verb func(*lab.Lab) ([]lab.Process, error)) error {
	l, err := f.open()
	if err != nil {
		return err
	}
	processes, err := verb(l)
	if err != nil {
		return err
	}
	return f.print(map[string]any{"processes": processes}, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tROLE\tSITE\tRACK\tSTATE\tPID\tADDRESS")
		for _, p := range processes {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", p.Name, p.Role, p.Site, p.Rack, p.State, p.PID, p.Addr)
		}
	})
}

type labUpCmd struct {
	lab.Options
	outputFlags
}

func (*labUpCmd) Help() string {
	return "Returns once the cluster serves. A folder that holds a lab keeps that lab's settings and data.\n\n" +
		example("regrow lab up --dir /tmp/lab --profile mbr --link 200Mbit")
}

func (c *labUpCmd) Run(ctx context.Context) error {
	start := time.Now()
	c.Progress = os.Stderr
	l, err := lab.Up(ctx, c.Options)
	if err != nil {
		return err
	}
	info, err := l.Info()
	if err != nil {
		return err
	}
	// The secret stays out of this, since it may end up in a log.
	result := map[string]any{"dir": l.Dir, "region": info.Region, "gateways": info.Gateways, "processes": info.Processes}
	return c.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "The lab serves after %.1f s.\n\nSITE\tGATEWAY\tS3\n", time.Since(start).Seconds())
		for _, g := range info.Gateways {
			fmt.Fprintf(w, "%s\t%s\t%s\n", g.Site, g.Name, g.URL)
		}
		fmt.Fprintf(w, "\nFor aws and regrow:\teval \"$(regrow lab env --dir %s)\"\n", l.Dir)
		fmt.Fprintf(w, "To stop it:\tregrow lab down --dir %s\n", l.Dir)
	})
}

type labDownCmd struct{ labFlags }

func (*labDownCmd) Help() string { return example("regrow lab down --dir /tmp/lab") }

func (c *labDownCmd) Run() error {
	l, err := c.open()
	if err != nil {
		return err
	}
	if err := l.Down(); err != nil {
		return err
	}
	return c.print(map[string]any{"dir": l.Dir, "state": lab.Stopped}, func(w io.Writer) {
		fmt.Fprintf(w, "The lab is down. Its data stays in %s until you remove that folder.\n", l.Dir)
	})
}

type labEnvCmd struct {
	labFlags
	Site string `help:"Use a gateway of this site (default: the first that has one running)."`
}

func (*labEnvCmd) Help() string {
	return example(`eval "$(regrow lab env --dir /tmp/lab --site b)"`, `aws --endpoint-url "$AWS_ENDPOINT_URL" s3 ls`, "regrow status")
}

func (c *labEnvCmd) Run() error {
	l, err := c.open()
	if err != nil {
		return err
	}
	info, err := l.Info()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(info.Gateways, func(g lab.Gateway) bool {
		return (c.Site == "" || c.Site == g.Site) && slices.ContainsFunc(info.Processes, func(p lab.Process) bool {
			return p.Role == topology.Gateway && p.Name == g.Name && p.State == lab.Running
		})
	})
	if i < 0 {
		return fmt.Errorf("no such gateway is running; check --site, or run `regrow lab up --dir %s`", l.Dir)
	}
	env := map[string]string{
		"AWS_ACCESS_KEY_ID": info.AccessKey, "AWS_SECRET_ACCESS_KEY": info.SecretKey,
		"AWS_REGION": info.Region, "AWS_DEFAULT_REGION": info.Region, "AWS_ENDPOINT_URL": info.Gateways[i].URL,
		clusterVariable: l.ClusterFile(),
	}
	return c.print(env, func(w io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(env)) {
			fmt.Fprintf(w, "export %s=%s\n", name, shellWord(env[name]))
		}
	})
}

type labPsCmd struct{ labFlags }

func (*labPsCmd) Help() string { return example("regrow lab ps --dir /tmp/lab") }

func (c *labPsCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) {
		info, err := l.Info()
		return info.Processes, err
	})
}

type labLinksCmd struct{ labFlags }

func (*labLinksCmd) Help() string {
	return "Counts on the wire, outside the cluster's processes, since the lab was made.\n\n" +
		example("regrow lab links --json --dir /tmp/lab")
}

func (c *labLinksCmd) Run() error { return c.changeLinks(func(*lab.Lab) error { return nil }) }

// changeLinks opens the lab, runs one of its verbs, and prints the links.
func (f labFlags) changeLinks(verb func(*lab.Lab) error) error {
	l, err := f.open()
	if err != nil {
		return err
	}
	if err := verb(l); err != nil {
		return err
	}
	meter, err := l.Links()
	if err != nil {
		return err
	}
	return f.print(meter, func(w io.Writer) {
		fmt.Fprintln(w, "FROM\tTO\tCARRIED\tOF THAT, ETCD\tSTATE")
		for _, t := range meter.Links {
			state := "open"
			if t.Cut {
				state = "cut"
			}
			fmt.Fprintf(w, "%s\t%s\t%v\t%v\t%s\n", t.From, t.To, units.Bytes(t.Bytes), units.Bytes(t.MetaBytes), state)
		}
		fmt.Fprintf(w, "total\t\t%v\t%v\n", units.Bytes(meter.TotalBytes), units.Bytes(meter.MetaBytes))
	})
}
