package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

type statusCmd struct {
	clusterFlags
	Detail bool `help:"Also list the racks, the nodes that are not simply up, and the most urgent repairs."`
	Watch  bool `help:"Ask again every two seconds, until interrupted."`
}

func (*statusCmd) Help() string {
	return "It exits with 0 whenever it gets an answer, healthy or not.\n\n" +
		example("regrow status --dir /tmp/lab --watch", "regrow status --cluster tidewater/cluster.yaml --json")
}

// pollEvery is how often `status --watch` and the console ask the cluster.
const pollEvery = 2 * time.Second

func (c *statusCmd) Run(ctx context.Context) error {
	client, err := admin.OpenOffline(c.keys())
	if err != nil {
		return err
	}
	defer client.Close()
	m := monitor.New(ctx, func(ctx context.Context) (*report.Status, error) {
		s, err := client.Status(ctx, c.Detail)
		e := client.Cluster().Edition
		if text, unread := os.ReadFile(c.path()); err == nil && unread == nil && string(text) != e.File() {
			s.Add(report.Unapplied(c.path(), uint64(e.Version)))
		}
		return s, err
	}, 0)
	for {
		sample := m.Latest()
		switch {
		case !c.Watch && sample.Err != nil:
			return errors.Join(sample.Err, c.print(monitor.Unknown(sample.Err), func(io.Writer) {}))
		case !c.Watch:
			return c.show(sample)
		case ctx.Err() != nil:
			return nil
		}
		if err := c.show(sample); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pollEvery):
		}
	}
}

func (c *statusCmd) show(sample monitor.Sample) error {
	s := sample.Status
	if sample.Err != nil {
		s = monitor.Unknown(sample.Err)
	}
	return c.print(s, func(w io.Writer) {
		if c.Watch {
			if out, err := os.Stdout.Stat(); err == nil && out.Mode()&os.ModeCharDevice != 0 {
				fmt.Fprint(w, "\x1b[H\x1b[2J") // start again at the top of the terminal
			}
			fmt.Fprintf(w, "\n%s  ", sample.At.Format(time.TimeOnly))
		}
		verdict := sample.Verdict()
		paragraph(w, "", verdict.Headline+". "+strings.Join(verdict.Facts, " "))
		if sample.Err != nil {
			printProblems(w, s.Problems)
			return
		}
		printProgress(w, s.Repair)
		fmt.Fprintf(w, "Stored: %s. %s\n", monitor.Stored(s), monitor.Tolerance(s))
		fmt.Fprintf(w, "On the nodes, with garbage and unfinished uploads: %s. Room for more objects: %s.\n", monitor.Held(s), monitor.Room(s))
		if spares := monitor.Spares(s); spares != "" {
			fmt.Fprintln(w, spares)
		}
		if s.CopiedBytes > 0 {
			fmt.Fprintf(w, "%s on the nodes is small objects, kept as whole copies. With them the data takes %.3f times its size.\n",
				units.Bytes(s.CopiedBytes), float64(s.FragmentBytes)/float64(s.StoredBytes))
		}
		printProblems(w, s.Problems)
		printSites(w, s)
		printDiskTime(w, s.Sites)
		printMetadata(w, s.Metadata)
		printJobs(w, s)
		printBacklogs(w, s.Backlogs)
		printRunning(w, s)
		printRacks(w, s.Sites)
		printDrives(w, s.Sites)
		printMargins(w, s)
		printRepairs(w, s)
		printLinks(w, sample.Flows, c.Watch)
	})
}

func printRunning(w io.Writer, s *report.Status) {
	fmt.Fprintf(w, "\nTopology, version %d\n", s.Topology)
	row(w, "site", "processes", "regrow", "topology", "")
	for _, site := range s.Sites {
		for _, r := range site.Running {
			runs := fmt.Sprint("version ", r.Topology)
			if r.Topology == 0 {
				runs = "not heard from"
			} else if r.Restart != "" {
				runs += ", but for " + r.Restart
			}
			row(w, site.Name, units.Count(r.Count), r.Version+" "+r.Commit, runs, report.Some(r.Names))
		}
	}
}

func printProblems(w io.Writer, problems []report.Problem) {
	for _, p := range problems {
		fmt.Fprintln(w)
		paragraph(w, "", strings.ToUpper(string(p.Severity))+": "+p.Text)
		paragraph(w, "  ", p.Action)
	}
}

func printSites(w io.Writer, status *report.Status) {
	sites := status.Sites
	fmt.Fprintln(w, "\nSites")
	row(w, "site", "nodes", "used", "room, less a rack", "gateways", "healer", "clock skew", "unreferenced")
	for _, s := range sites {
		if !s.Reachable {
			row(w, s.Name, monitor.Silence(status, s.Name), "", "", "", "", "", "")
			continue
		}
		room := units.Bytes(s.Room)
		if s.RoomSeconds > 0 {
			room += ", for " + units.Seconds(s.RoomSeconds)
		}
		row(w, s.Name, monitor.Census(s.States), monitor.Fill(s), room, units.Count(s.Gateways), s.Healer,
			(time.Duration(s.ClockSkew) * time.Millisecond).Round(100*time.Millisecond).String(), units.Bytes(s.Unreferenced.Bytes))
	}
	for _, s := range sites {
		if n := s.Unreferenced.WriteOnce; n > 0 {
			fmt.Fprintf(w, "Site %s erases %s of write-once buckets after the grace period. --json names the objects.\n", s.Name, units.Plural(n, "stripe"))
		}
	}
}

func printDiskTime(w io.Writer, sites []report.Site) {
	fmt.Fprintln(w, "\nDisk time, in the last few seconds")
	row(w, "site", "on average", "the busiest disk", "")
	for _, s := range sites {
		if s.Answering > 0 {
			row(w, s.Name, monitor.DiskTime(s.Disks.Mean), monitor.DiskTime(s.Disks.Busiest), s.Disks.BusiestNode)
		}
	}
}

func printMetadata(w io.Writer, groups []report.Group) {
	fmt.Fprintln(w, "\nMetadata")
	row(w, "group", "members up", "objects", "used", "state")
	for _, g := range groups {
		row(w, g.Name, fmt.Sprint(g.MembersUp, " of ", g.Members), monitor.Objects(g), monitor.Space(g), monitor.GroupState(g))
	}
}

func printRacks(w io.Writer, sites []report.Site) {
	if !slices.ContainsFunc(sites, func(s report.Site) bool { return len(s.Nodes) > 0 }) {
		return
	}
	const named = 4
	fmt.Fprintln(w, "\nRacks")
	row(w, "site", "rack", "nodes", "used on those that answer", "not simply up")
	for _, site := range sites {
		for _, rack := range monitor.Racks(site) {
			states, used := map[string]int{}, int64(0)
			var unwell []string
			for _, n := range rack.Nodes {
				states[n.State]++
				if !n.Absent {
					used += n.Used
				}
				if n.State != "up" {
					unwell = append(unwell, fmt.Sprintf("%s (%s, %s)", n.Name, n.State, units.Plural(n.Slots, "slot")))
				}
			}
			if len(unwell) > named {
				unwell = append(unwell[:named-1], fmt.Sprintf("and %d more", len(unwell)-named+1))
			}
			row(w, site.Name, rack.Name, monitor.Census(states), units.Bytes(used), strings.Join(unwell, ", "))
		}
	}
}

// printDrives is for whoever has to pull one. The JSON has those of all nodes.
func printDrives(w io.Writer, sites []report.Site) {
	var unwell []report.Node
	for _, site := range sites {
		for _, n := range site.Nodes {
			if n.State != "up" && n.Drive.Device != "" {
				unwell = append(unwell, n)
			}
		}
	}
	if len(unwell) == 0 {
		return
	}
	fmt.Fprintln(w, "\nDisks of the nodes that are not simply up")
	row(w, "node", "state", "device", "serial number")
	for _, n := range unwell {
		row(w, n.Name, n.State, n.Drive.Device, n.Drive.Serial)
	}
}

func printMargins(w io.Writer, s *report.Status) {
	if _, stripes := monitor.LowestMargin(s); stripes == 0 {
		return
	}
	fmt.Fprintln(w, "\nStripes, by how many more losses they are sure to survive")
	row(w, "margin", "stripes")
	for _, margin := range slices.Sorted(maps.Keys(s.StripesByMargin)) {
		if n := s.StripesByMargin[margin]; n > 0 {
			row(w, monitor.Margin(margin), units.Count(n))
		}
	}
}

func printProgress(w io.Writer, r report.Repair) {
	if r.SharesToMove > 0 {
		fmt.Fprintf(w, "Moving between sites: %s left, in %s volumes\n", units.Bytes(r.BytesToMove), units.Count(r.SharesToMove))
	}
	if r.TakenBytes > 0 {
		fmt.Fprintf(w, "Moved between sites: %s, for %s on the links\n", units.Bytes(r.TakenBytes), units.Bytes(r.TakenCrossSiteBytes))
	}
	if r.RemainingBytes == 0 && len(r.Queue) == 0 {
		return
	}
	fmt.Fprintf(w, "Repair: %s left, at %s", units.Bytes(r.RemainingBytes), units.Rate(r.BytesPerSecond))
	if r.SecondsLeft > 0 {
		fmt.Fprintf(w, ", done in %s", units.Seconds(r.SecondsLeft))
	}
	fmt.Fprintln(w)
	if r.LimitedBy != "" {
		fmt.Fprintln(w, "Limited by:", r.LimitedBy)
	}
}

func printRepairs(w io.Writer, s *report.Status) {
	r := s.Repair
	if len(r.Queue) > 0 {
		fmt.Fprintln(w, "\nRepairs")
		row(w, "site", "volume", "missing", "margin", "to rebuild", "state")
	}
	const shown = 12
	for _, j := range r.Queue[:min(shown, len(r.Queue))] {
		row(w, j.Site, fmt.Sprint(j.Volume), units.Count(j.Missing), monitor.Margin(j.Margin), units.Bytes(j.Bytes), j.State)
	}
	if len(r.Queue) > shown {
		fmt.Fprintln(w, "  These are the most urgent. --json lists more.")
	}
	if r.RebuiltBytes > 0 {
		fmt.Fprintf(w, "\nRepair traffic between sites, for %s rebuilt so far\n", units.Bytes(r.RebuiltBytes))
		row(w, "", "per byte", "sent", "cost")
		for _, c := range monitor.Bill(s) {
			row(w, c.Name, units.Figure(c.PerRebuilt), units.Bytes(c.Bytes), c.Cost)
		}
		for _, note := range monitor.BillNotes(s) {
			paragraph(w, "  ", note)
		}
	}
}

// printLinks gives rates while watching, and otherwise totals, since a rate takes two looks.
func printLinks(w io.Writer, flows []monitor.Flow, watching bool) {
	if watching {
		fmt.Fprintln(w, "\nLinks")
	} else {
		fmt.Fprintln(w, "\nLinks, since the gateways started")
	}
	row(w, "link", "state", "clients", "repair", "packing", "repair budget", "rate")
	limit := func(rate int64) string {
		if rate == 0 {
			return "no cap"
		}
		return units.Rate(rate)
	}
	for _, f := range flows {
		clients, repair, packing := units.Bytes(f.ForegroundBytes), units.Bytes(f.OnlyRepair()), units.Bytes(f.RecodingBytes)
		switch {
		case f.Known:
			clients, repair, packing = units.Rate(f.Foreground), units.Rate(f.Repair), units.Rate(f.Recoding)
		case watching || !f.Counted:
			clients, repair, packing = "-", "-", "-"
		}
		row(w, f.From+" to "+f.To, string(f.State), clients, repair, packing, limit(f.RepairBudget), limit(f.Rate))
	}
}
