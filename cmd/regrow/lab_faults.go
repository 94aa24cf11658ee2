package main

import (
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// labTargets names the processes that a fault is for.
type labTargets struct {
	Names []string `arg:"" name:"name" help:"A process, a rack for its nodes, or a site for all its processes."`
	labFlags
}

type labKillCmd struct{ labTargets }

func (*labKillCmd) Help() string {
	return example("regrow lab kill a-node001 b-gateway1 --dir /tmp/lab")
}

func (c *labKillCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Kill(c.Names...) })
}

type labDestroyCmd struct{ labTargets }

func (*labDestroyCmd) Help() string { return example("regrow lab destroy a-rack3 --dir /tmp/lab") }

func (c *labDestroyCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Destroy(c.Names...) })
}

type labStartCmd struct{ labTargets }

func (*labStartCmd) Help() string { return example("regrow lab start a-node001 --dir /tmp/lab") }

func (c *labStartCmd) Run(ctx context.Context) error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Start(ctx, c.Names...) })
}

type labRestartCmd struct{ labTargets }

func (*labRestartCmd) Help() string { return example("regrow lab restart a-gateway1 --dir /tmp/lab") }

func (c *labRestartCmd) Run(ctx context.Context) error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Restart(ctx, c.Names...) })
}

type labPauseCmd struct{ labTargets }

func (*labPauseCmd) Help() string { return example("regrow lab pause c-healer1 --dir /tmp/lab") }

func (c *labPauseCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Pause(c.Names...) })
}

type labResumeCmd struct{ labTargets }

func (*labResumeCmd) Help() string { return example("regrow lab resume c-healer1 --dir /tmp/lab") }

func (c *labResumeCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Resume(c.Names...) })
}

type labSlowCmd struct {
	labTargets
	By time.Duration `help:"What is added to each round trip; 0 ends it." required:"" placeholder:"500ms"`
}

func (*labSlowCmd) Help() string {
	return example("regrow lab slow b-node007 --by 500ms --dir /tmp/lab")
}

func (c *labSlowCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Slow(c.By, c.Names...) })
}

type labNarrowCmd struct {
	labTargets
	Rate units.Speed `help:"The most that each of their ports takes, and gives; 0 ends it." required:"" placeholder:"1MB/s"`
}

func (*labNarrowCmd) Help() string {
	return example("regrow lab narrow b-node007 --rate 1MB/s --dir /tmp/lab")
}

func (c *labNarrowCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Narrow(int64(c.Rate), c.Names...) })
}

// labLinkFlags names all the links of a site, or one of them.
type labLinkFlags struct {
	Site string `arg:"" help:"The site."`
	To   string `help:"Only its link with this site." placeholder:"SITE"`
	// OneWay makes a fault that only one end sees. It is off because a link usually fails both ways. See journal/lab-links.md.
	OneWay bool `help:"With --to: only what the first site sends."`
	labFlags
}

func (f *labLinkFlags) Validate() error {
	if f.OneWay && f.To == "" {
		return errors.New("--one-way is for a single link; name the other site with --to")
	}
	return nil
}

type labCutCmd struct{ labLinkFlags }

func (*labCutCmd) Help() string {
	return example("regrow lab cut d --dir /tmp/lab", "regrow lab cut a --to b --one-way --dir /tmp/lab")
}

func (c *labCutCmd) Run() error {
	return c.changeLinks(func(l *lab.Lab) error {
		if c.To == "" {
			return l.Cut(c.Site)
		}
		return l.CutLink(c.Site, c.To, c.OneWay)
	})
}

type labJoinCmd struct{ labLinkFlags }

func (*labJoinCmd) Help() string {
	return example("regrow lab join d --dir /tmp/lab", "regrow lab join a --to b --one-way --dir /tmp/lab")
}

func (c *labJoinCmd) Run() error {
	return c.changeLinks(func(l *lab.Lab) error {
		if c.To == "" {
			return l.Join(c.Site)
		}
		return l.JoinLink(c.Site, c.To, c.OneWay)
	})
}

type labAddNodeCmd struct {
	Site  string `arg:"" help:"The site."`
	Rack  string `help:"The rack to put them in (default: a new one)."`
	Count int    `help:"How many nodes." default:"1"`
	labFlags
}

func (*labAddNodeCmd) Help() string {
	return example("regrow lab add-node a --rack a-rack1 --dir /tmp/lab", "regrow lab add-node b --count 4 --dir /tmp/lab")
}

func (c *labAddNodeCmd) Run(ctx context.Context) error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.AddNodes(ctx, c.Site, c.Rack, c.Count) })
}

type labRemoveNodeCmd struct {
	Names []string `arg:"" name:"name" help:"A node, or a rack for its nodes."`
	labFlags
}

func (*labRemoveNodeCmd) Help() string {
	return "Drain a node first, or what it holds has to be rebuilt.\n\n" +
		example("regrow drain a-node016 --dir /tmp/lab", "regrow lab remove-node a-node016 --dir /tmp/lab")
}

func (c *labRemoveNodeCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.RemoveNodes(c.Names...) })
}
