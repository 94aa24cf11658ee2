package labtest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/sim"
)

// Simulate makes the test parallel, and runs its body on a cluster in virtual time (see package sim). The flags are
// those of `regrow lab up` and sim.Options. The cluster has one empty bucket.
func Simulate(t *testing.T, flags string, body func(*testing.T, *Cluster)) {
	t.Helper()
	// REGROW_TEST_REAL=1 shows whether the simulation is at fault. It is off because a busy machine then fails tests of timing. Use it
	// if you doubt a figure: a write sent 1.0017 between sites on real processes, and 1.0018 in virtual time. See
	// journal/virtual-time.md.
	if os.Getenv("REGROW_TEST_REAL") == "1" {
		flags = strings.ReplaceAll(flags, "--squeeze", "--disk hdd") // which is where a real lab squeezes
		body(t, Start(t, strings.Fields(flags)...))
		return
	}
	inBubble(t, simulations, func(t *testing.T) {
		c := newCluster(t)
		o := sim.Options{Seed: Seed(t)}
		_, err := kong.Must(&o).Parse(append(unpackedUnlessAsked(strings.Fields(flags)), "--dir", c.Dir))
		c.Must(err)
		c.Sim, err = sim.Up(o)
		c.Must(err)
		t.Cleanup(func() { t.Log("the network carried", c.Sim.Network.Fingerprint()) })
		t.Cleanup(c.stop)
		c.Await("", func(s *report.Status) bool { return s.Healthy && s.WritableVolumes > 0 && s.WritesRefused == "" })
		// The other gateways get a second to hear of it. The body begins on a whole second, the same in nearly every run.
		time.Sleep(time.Until(time.Now().Add(2 * time.Second).Truncate(time.Second)))
		c.connect()
		body(t, c)
	})
}

type names struct {
	Names []string `arg:""`
}

// commands is as much of the command line as a simulated cluster has.
type commands struct {
	Status struct{ JSON, Detail bool } `cmd:""`
	Drain  struct {
		Names []string `arg:""`
		Force bool
	} `cmd:""`
	Backup  names `cmd:""`
	Restore struct {
		JSON, NoBackup, LostObjects, DryRun, AcceptLoss bool
		Group                                           []string
		File                                            string `arg:"" optional:""`
	} `cmd:""`
	Bucket struct {
		WriteOnce names `cmd:""`
		Yes       bool
	} `cmd:""`
	Reclaim names `cmd:""`
	Repair  struct {
		Site  string
		Links bool
		Verb  string      `arg:""`
		Rate  units.Speed `arg:"" optional:""`
	} `cmd:""`
	Maintenance struct {
		Name        string `arg:""`
		For         time.Duration
		End, DryRun bool
	} `cmd:""`
	Lab struct {
		By    time.Duration
		Rack  string
		Count int `default:"1"`
		JSON  bool
		Verb  string   `arg:""`
		Names []string `arg:"" optional:""`
	} `cmd:""`
}

// simulate does what the command line would, and gives what it would print as JSON.
func (c *Cluster) simulate(args []string) ([]byte, error) {
	var line commands
	if _, err := kong.Must(&line).Parse(args); err != nil {
		return nil, fmt.Errorf("a simulated cluster cannot run %q (%w); add it to labtest, or use c.Sim", args, err)
	}
	if args[0] == "lab" {
		if line.Lab.Verb == "links" {
			return json.Marshal(c.Sim.Links())
		}
		return nil, c.simulateLab(line)
	}
	client, err := c.Admin()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx := context.Background() // the test's own has ended when a failure is reported
	var result any
	quiet := func(string, int, int) {}
	switch args[0] {
	case "status":
		result, err = client.Status(ctx, line.Status.Detail)
	case "repair":
		switch r := line.Repair; {
		case r.Links:
			err = client.SetBudget(ctx, "", "", int64(r.Rate))
		case r.Verb == "limit":
			err = client.LimitRepair(ctx, r.Site, int64(r.Rate))
		default:
			err = client.PauseRepair(ctx, r.Site, r.Verb == "pause")
		}
	case "reclaim":
		_, err = client.ResumeErasing(ctx, "")
	case "drain":
		_, err = client.Drain(ctx, line.Drain.Names, line.Drain.Force)
	case "maintenance":
		if m := line.Maintenance; m.End {
			_, err = client.EndMaintenance(ctx, m.Name)
		} else if v, failure := client.Maintain(ctx, m.Name, m.For); failure != nil || !v.Safe {
			err = fmt.Errorf("it is not safe: %v %v", v.Refusals, failure)
		}
	case "bucket":
		err = client.WithCatalog(ctx, func(cat *catalog.Catalog) error { return cat.SetWriteOnce(ctx, line.Bucket.WriteOnce.Names[0]) })
	case "backup":
		err = client.WithMetadata(ctx, func(cluster recovery.Cluster) (err error) {
			result, err = recovery.Backup(ctx, cluster, line.Backup.Names[0], quiet)
			return err
		})
	case "restore":
		err = client.AwaitMetadata(ctx, quiet, func(cluster recovery.Cluster) (err error) {
			r := line.Restore
			result, err = recovery.Restore(ctx, cluster, recovery.Options{
				Backup: r.File, Groups: r.Group, LostObjects: r.LostObjects, DryRun: r.DryRun, AcceptLoss: r.AcceptLoss, Progress: quiet,
			})
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

func (c *Cluster) simulateLab(line commands) error {
	s, l := c.Sim, line.Lab
	if f := map[string]func(...string) error{
		"kill": s.Kill, "destroy": s.Destroy, "start": s.Start, "restart": s.Restart,
		"pause": s.Pause, "fail": s.Fail, "resume": s.Resume, "remove-node": s.RemoveNodes,
	}[l.Verb]; f != nil {
		return f(l.Names...)
	}
	switch l.Verb {
	case "down":
		return s.Down()
	case "slow":
		return s.Slow(l.By, l.Names...)
	case "add-node":
		return s.AddNodes(l.Names[0], l.Rack, l.Count)
	case "add-site":
		return s.AddSite(l.Names[0])
	case "cut":
		s.Network.Isolate(s.Topology().Site(l.Names[0]).ID)
	case "join":
		s.Network.Rejoin(s.Topology().Site(l.Names[0]).ID)
	default:
		return fmt.Errorf("a simulated cluster cannot run `lab %s`; add it to labtest, or use c.Sim", l.Verb)
	}
	return nil
}

// Both runs a test that is on its way to virtual time, on real processes too. It gives way to Simulate once someone
// other than its author has seen both forms catch the same planted bug. REGROW_TEST_REAL=0 or 1 picks one form.
func Both(t *testing.T, flags string, body func(*testing.T, *Cluster)) {
	t.Parallel()
	if os.Getenv("REGROW_TEST_REAL") != "0" {
		t.Run("real", func(t *testing.T) { body(t, Start(t, strings.Fields(flags)...)) })
	}
	if os.Getenv("REGROW_TEST_REAL") != "1" {
		t.Run("virtual", func(t *testing.T) { Simulate(t, flags, body) })
	}
}
