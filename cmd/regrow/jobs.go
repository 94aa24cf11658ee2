package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type jobsCmd struct {
	Pause  jobsPauseCmd  `cmd:"" help:"Stop a background job in every gateway."`
	Resume jobsResumeCmd `cmd:"" help:"Let a paused job go on."`
}

func (*jobsCmd) Help() string {
	return "The gateways share some background work, such as checks and recoding. `regrow status` lists the jobs.\n\n" +
		example("regrow jobs pause recode --cluster cluster.yaml")
}

type jobFlags struct {
	Job string `arg:"" help:"As 'regrow status' names it."`
	clusterFlags
}

type (
	jobsPauseCmd  struct{ jobFlags }
	jobsResumeCmd struct{ jobFlags }
)

func (*jobsPauseCmd) Help() string {
	return "It stops within seconds and keeps its place. The status warns until it is resumed.\n\n" +
		example("regrow jobs pause recode --cluster cluster.yaml")
}

func (*jobsResumeCmd) Help() string {
	return example("regrow jobs resume recode --cluster cluster.yaml")
}

func (c *jobsPauseCmd) Run(ctx context.Context) error  { return c.setPaused(ctx, true, "is paused") }
func (c *jobsResumeCmd) Run(ctx context.Context) error { return c.setPaused(ctx, false, "goes on") }

func (f jobFlags) setPaused(ctx context.Context, paused bool, outcome string) error {
	cluster, err := admin.Connect(ctx, f.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.PauseJob(ctx, f.Job, paused); err != nil {
		return err
	}
	return f.print(map[string]any{"job": f.Job, "paused": paused}, func(w io.Writer) { fmt.Fprintf(w, "The job %s %s.\n", f.Job, outcome) })
}

func printJobs(w io.Writer, s *report.Status) {
	if len(s.Jobs) == 0 {
		return
	}
	fmt.Fprintln(w, "\nBackground jobs")
	row(w, "job", "gateways", "oldest pass ended", "state")
	for _, j := range s.Jobs {
		var owners []string
		var finished []int64
		for _, shard := range j.Shards {
			if shard.Owner != "" && !slices.Contains(owners, shard.Owner) {
				owners = append(owners, shard.Owner)
			}
			finished = append(finished, shard.Finished)
		}
		ended := "-"
		if len(finished) > 0 && slices.Min(finished) > 0 {
			ended = units.Seconds(max(float64(s.Time-slices.Min(finished))/1000, 0)) + " ago"
		}
		row(w, j.Name, cmp.Or(report.Some(owners), "-"), ended, jobState(j))
	}
}

func printBacklogs(w io.Writer, backlogs []report.Backlog) {
	if !slices.ContainsFunc(backlogs, func(b report.Backlog) bool { return b.Waiting > 0 }) {
		return
	}
	fmt.Fprintln(w, "\nBacklogs")
	row(w, "work", "waiting", "oldest", "trend")
	for _, b := range backlogs {
		row(w, b.Name, units.Count(b.Waiting), units.Seconds(b.OldestSeconds), string(b.Trend))
	}
}

// jobState gives the worst that can be said of any shard.
func jobState(j report.BackgroundJob) string {
	failing := slices.IndexFunc(j.Shards, func(s report.Shard) bool { return s.Failure != "" })
	ownerless := slices.IndexFunc(j.Shards, func(s report.Shard) bool { return s.Owner == "" })
	skipping := slices.IndexFunc(j.Shards, func(s report.Shard) bool { return s.Skipped > 0 })
	switch {
	case j.Paused:
		return "paused"
	case failing >= 0:
		return fmt.Sprintf("failed at %s: %.60q", j.Shards[failing].FailedAt, j.Shards[failing].Failure)
	case ownerless >= 0:
		return "no gateway answers for " + j.Shards[ownerless].Name
	case skipping >= 0:
		return fmt.Sprintf("on, but skipped %s, such as %.120q", units.Count(j.Shards[skipping].Skipped), j.Shards[skipping].FirstSkipped)
	case len(j.Shards) == 0:
		return "nothing to do"
	}
	return "on"
}
