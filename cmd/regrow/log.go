package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/user"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

// runLogged runs a command. One that has clusterFlags goes into that cluster's log, before it starts and when it has
// ended, unless it is tagged log:"no" because it only looks. A cluster in trouble must be operable, so it runs either way.
func runLogged(ctx context.Context, command *kong.Context) error {
	selected := command.Selected()
	flags, operates := selected.Target.Addr().Interface().(operation)
	if !operates || selected.Tag.Get("log") == "no" {
		return command.Run()
	}
	cluster, err := admin.OpenOffline(flags.keys())
	if err != nil {
		return command.Run() // which needs no cluster, or says what is wrong
	}
	defer cluster.Close()
	start := time.Now()
	e := logbook.Entry{ID: rand.Text()[:16], Who: operator(), Op: strings.Join(command.Args, " "), Result: admin.Started}
	before := cluster.LogCommand(ctx, e)
	err = command.Run()
	e.Result, e.Millis = "OK", time.Since(start).Milliseconds()
	if err != nil {
		e.Result = err.Error()
	}
	if after := cluster.LogCommand(context.WithoutCancel(ctx), e); before != nil && after != nil {
		fmt.Fprintf(os.Stderr, "No gateway has logged this command (%v).\n", after)
	}
	return err
}

// operator is only this machine's word: all operators share one certificate.
func operator() string {
	name := "unknown"
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	host, _ := os.Hostname()
	return cmp.Or(os.Getenv("SUDO_USER"), name) + "@" + host
}

type logCmd struct {
	Access   logAccessCmd   `cmd:"" log:"no" help:"Show S3 requests: who asked for what, and the result."`
	Commands logCommandsCmd `cmd:"" log:"no" help:"Show the commands that operators have run."`
}

func (*logCmd) Help() string { return example("regrow log access imagery/2027/ --changes") }

type logFlags struct {
	clusterFlags
	Since  time.Time `help:"From this time on: so long ago, such as 2h, or in UTC, such as 2027-01-05T10:30." placeholder:"TIME"`
	Before time.Time `help:"Up to this time." placeholder:"TIME"`
	Limit  int       `help:"Show only so many of the latest; at most 1,000." default:"50"`
}

// logTime writes a time as the logs do, and the zero time as no bound.
func logTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(logbook.TimeLayout)
}

// show prints what a query finds, with cells for what follows each entry's time.
func (f logFlags) show(ctx context.Context, q logbook.Query, heading string, cells func(logbook.Entry) []string) error {
	if f.Limit < 1 || f.Limit > logbook.MostFound/2 {
		return fmt.Errorf("--limit must be from 1 to %d; go further back with --before", logbook.MostFound/2)
	}
	cluster, err := admin.Connect(ctx, f.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	q.Since, q.Before, q.Limit = logTime(f.Since), logTime(f.Before), f.Limit
	found, err := cluster.SearchLogs(ctx, q)
	if err != nil {
		return err
	}
	return f.print(found, func(w io.Writer) {
		fmt.Fprintf(w, "TIME\t%s\n", heading)
		for _, e := range found.Entries {
			line := []string{e.Time}
			for _, text := range cells(e) {
				line = append(line, cell(cmp.Or(text, "-")))
			}
			fmt.Fprintln(w, strings.Join(line, "\t"))
		}
		for _, gap := range found.Gaps {
			fmt.Fprintf(w, "A gap at %s before %s: %s.\n", gap.Gateway, gap.Time, gap.Result)
		}
		if len(found.Silent) > 0 {
			fmt.Fprintln(w, "These gateways did not answer, so their entries are missing:", strings.Join(found.Silent, ", "))
		}
	})
}

type logAccessCmd struct {
	Within string `arg:"" optional:"" name:"bucket[/prefix]" help:"Only requests for these objects."`
	logFlags
	Key     string `help:"Only those made with this access key."`
	Request string `help:"Only the one with this x-amz-request-id." placeholder:"ID"`
	Changes bool   `help:"Only writes and deletes that were not refused."`
}

func (*logAccessCmd) Help() string {
	return "Each gateway keeps the requests that it served, and all are asked. --json has more about each.\n\n" +
		example("regrow log access imagery/2027/tile.tif --changes", "regrow log access --key RG7JQ2M4XKD5TB3AW6ZC --since 2h")
}

func (c *logAccessCmd) Run(ctx context.Context) error {
	q := logbook.Query{Kinds: []logbook.Kind{logbook.Changes}, ID: c.Request, Who: c.Key}
	q.Bucket, q.Prefix, _ = strings.Cut(c.Within, "/")
	if !c.Changes {
		q.Kinds = append(q.Kinds, logbook.Reads)
	}
	return c.show(ctx, q, "REQUEST\tKEY\tCLIENT\tOPERATION\tRESULT\tOBJECT", func(e logbook.Entry) []string {
		object := e.Bucket + "/" + e.Key
		if e.VersionID != "" {
			object += " version " + e.VersionID
		}
		if e.Source != "" {
			object += " from " + e.Source
		}
		return []string{e.ID, e.Who, e.Client, e.Op, e.Result, object}
	})
}

type logCommandsCmd struct{ logFlags }

func (*logCommandsCmd) Help() string {
	return "The gateways keep every command that can change something. One that shows as started has not ended, or was killed.\n\n" +
		example("regrow log commands --since 24h")
}

func (c *logCommandsCmd) Run(ctx context.Context) error {
	return c.show(ctx, logbook.Query{Kinds: []logbook.Kind{logbook.Commands}}, "WHO\tCOMMAND\tRESULT", func(e logbook.Entry) []string {
		return []string{e.Who, e.Op, e.Result}
	})
}
