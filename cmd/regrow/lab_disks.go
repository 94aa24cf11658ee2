package main

import (
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

const otherDisks = "A rack or a site stands for its nodes. Any other process must be named, and only its syncs are held.\n\n"

type labHangCmd struct{ labTargets }

func (*labHangCmd) Help() string {
	return otherDisks + example("regrow lab hang a-node001 --dir /tmp/lab", "regrow lab resume a-node001 --dir /tmp/lab")
}

func (c *labHangCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Hang(c.Names...) })
}

type labFailCmd struct{ labTargets }

func (*labFailCmd) Help() string {
	return example("regrow lab fail a-node001 --dir /tmp/lab", "regrow lab resume a-node001 --dir /tmp/lab")
}

func (c *labFailCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.Fail(c.Names...) })
}

type labSlowDiskCmd struct {
	labTargets
	Factor float64 `help:"How many times as long a call takes as on the reference disk; 0 ends it." required:"" placeholder:"2"`
}

func (*labSlowDiskCmd) Help() string {
	return otherDisks + example("regrow lab slow-disk b-node007 --factor 2 --dir /tmp/lab")
}

func (c *labSlowDiskCmd) Run() error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.SlowDisk(c.Factor, c.Names...) })
}

type labBadSectorsCmd struct {
	labTargets
	Count int `help:"How many on each disk; 0 mends them all." default:"1"`
	// Index is for testing the index's recovery; most bad sectors hit fragments. See journal/disk-errors.md and docs/lab.md.
	Index bool `help:"Put them in the index, and not among the fragments."`
}

func (*labBadSectorsCmd) Help() string {
	return "A read of a bad sector fails, until the sector is written again or freed.\n\n" +
		example("regrow lab bad-sectors a-node001 --count 3 --dir /tmp/lab")
}

func (c *labBadSectorsCmd) Run() error {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.BadSectors(c.Count, c.Index, random, c.Names...) })
}

type labDisksCmd struct{ labFlags }

func (*labDisksCmd) Help() string {
	return "Counted below the store. Times are the model's, so on the machine's own disk they are 0.\n\n" +
		example("regrow lab disks --dir /tmp/lab")
}

func (c *labDisksCmd) Run() error {
	l, err := c.open()
	if err != nil {
		return err
	}
	info, err := l.Info()
	if err != nil {
		return err
	}
	disks, err := l.Disks(info.Processes)
	if err != nil {
		return err
	}
	return c.print(map[string]any{"disks": disks}, func(w io.Writer) {
		fmt.Fprintln(w, "NODE\tACCESSES\tOF THOSE, SYNCS\tREAD\tWRITTEN\tSEEKING\tMOVING BYTES\tFACTOR\tHUNG\tFAILED")
		for _, d := range disks {
			fmt.Fprintf(w, "%s\t%d\t%d\t%v\t%v\t%.1f s\t%.1f s\t%g\t%v\t%v\n", d.Node, d.Accesses, d.Syncs,
				units.Bytes(d.Read), units.Bytes(d.Written), d.Seeking.Seconds(), d.Moving.Seconds(), d.Factor, d.Hung, d.Failed)
		}
	})
}
