package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/undelete"
)

type undeleteCmd struct {
	Within string `arg:"" name:"bucket[/prefix]" help:"What to put back."`
	AsOf   string `required:"" placeholder:"TIME" help:"A time before the mistake: so long ago, such as 2h, or a date, such as 2027-01-05T10:30Z."`
	DryRun bool   `help:"Only list what would change."`
	// DeleteNew makes the prefix exactly as it was. It is off because it also hides the good objects that have arrived since the mistake.
	// Use it when the mistake made objects too. There is no gain to measure. See journal/versions-in-s3.md.
	DeleteNew bool   `help:"Also put delete markers on the objects that did not exist at that time."`
	Endpoint  string `placeholder:"URL" help:"The S3 endpoint for copies, if the gateways' own addresses or certificates will not do."`
	clusterFlags
}

func (*undeleteCmd) Help() string {
	return "The bucket must have had versioning at the time of the mistake. A deleted object loses its delete markers, and the old version of " +
		"an overwritten one is copied over it. No data is erased. It can be stopped, and run again with the same date.\n\n" +
		example("regrow undelete imagery/2027/ --as-of 2h --dry-run", "regrow undelete imagery/2027/ --as-of 2027-01-05T10:30Z")
}

func (c *undeleteCmd) job(now time.Time) (*undelete.Job, error) {
	asOf, err := units.ParseExactTime(c.AsOf, now)
	j := &undelete.Job{AsOf: asOf.UTC().Truncate(time.Millisecond), DryRun: c.DryRun, DeleteNew: c.DeleteNew}
	j.Bucket, j.Prefix, _ = strings.Cut(strings.TrimPrefix(c.Within, "s3://"), "/")
	switch {
	case err != nil:
		return nil, fmt.Errorf("--as-of: %w", err)
	case asOf.After(now):
		return nil, fmt.Errorf("--as-of is in the future, since it is now %s; give a time before the mistake", now.UTC().Format(time.RFC3339))
	case j.Bucket == "":
		return nil, fmt.Errorf("%q names no bucket; write it as BUCKET or BUCKET/PREFIX", c.Within)
	case strings.HasSuffix(j.Prefix, "*"):
		return nil, fmt.Errorf("a prefix is not a pattern; write %s", shellWord(strings.TrimRight(c.Within, "*")))
	}
	return j, checkEndpoint(c.Endpoint)
}

func checkEndpoint(url string) error {
	if url != "" && !strings.HasPrefix(url, "https://") && !strings.HasPrefix(url, "http://") {
		return fmt.Errorf("--endpoint: %q is no URL; write it like https://s3.example.org", url)
	}
	return nil
}

func (c *undeleteCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	now, err := cluster.Now(ctx)
	if err != nil {
		return err
	}
	j, err := c.job(now)
	if err != nil {
		return err
	}
	gateways := cluster.S3(c.Endpoint)
	defer gateways.Close()
	j.Gateways = gateways.InTurn
	if !c.JSON {
		j.Told = printChange
	}
	asOf := j.AsOf.Format(time.RFC3339Nano)
	fmt.Fprintf(os.Stderr, "Comparing %s with its versions as of %s\n", c.Within, asOf)
	switch err := cluster.WithCatalog(ctx, func(cat *catalog.Catalog) error { return j.Run(ctx, cat) }); {
	case errors.Is(err, catalog.ErrNoSuchBucket):
		return fmt.Errorf("there is no bucket %s; `regrow bucket list` shows those that there are", j.Bucket)
	case errors.Is(err, undelete.ErrUnversioned):
		return fmt.Errorf("%w, so it has kept nothing to put back; `regrow bucket versioning %s on` keeps versions from now on", err, j.Bucket)
	case errors.Is(err, undelete.ErrSuspended):
		return fmt.Errorf("%w, so putting an object back could erase another; run `regrow bucket versioning %s on` first", err, j.Bucket)
	case err != nil:
		return fmt.Errorf("stopped before the end (%w); run it again with --as-of %s", cmp.Or(context.Cause(ctx), err), asOf)
	case j.Report.Keys() == 0:
		return fmt.Errorf("no object or version in %s begins with %q; check the prefix, as with `regrow log access %[1]s --changes`", j.Bucket, j.Prefix)
	}
	err = c.print(struct {
		AsOf   string `json:"as_of"`
		DryRun bool   `json:"dry_run"`
		undelete.Report
	}{asOf, c.DryRun, j.Report}, func(w io.Writer) { c.summarize(w, j.Report, asOf) })
	if err == nil && j.Report.Failed > 0 {
		first := j.Report.Failures[0]
		return fmt.Errorf("%s could not be put back, such as %q (%s); once that is dealt with, run it again with --as-of %s",
			units.Plural(j.Report.Failed, "object"), first.Key, first.Error, asOf)
	}
	return err
}

func printChange(c undelete.Change) {
	if c.Error != "" {
		fmt.Printf("%-8s  %q: %s\n", "failed", c.Key, cell(c.Error))
	} else {
		fmt.Printf("%-8s  %q\n", c.Action, c.Key)
	}
}

func (c *undeleteCmd) summarize(w io.Writer, r undelete.Report, asOf string) {
	fmt.Fprintln(w)
	row(w, "undeleted", units.Count(r.Undeleted))
	row(w, "reverted", units.Count(r.Reverted))
	row(w, "unchanged", units.Count(r.Unchanged))
	if c.DeleteNew {
		row(w, "new, and deleted", units.Count(r.NewDeleted))
	} else if r.NewKept > 0 {
		row(w, "new, and kept", units.Count(r.NewKept)+" (--delete-new would put delete markers on them)")
	}
	if r.DeletedBefore > 0 {
		row(w, "deleted earlier", fmt.Sprintf("%s (the last at %s)", units.Count(r.DeletedBefore), r.LastDeleted.Format(time.RFC3339)))
	}
	if r.NewAndGone > 0 {
		row(w, "made later, and gone", units.Count(r.NewAndGone)+" (a later time would bring them back)")
	}
	row(w, "copied", units.Bytes(r.CopiedBytes))
	if c.DryRun {
		fmt.Fprintf(w, "\nNothing was changed. To do this, leave out --dry-run, and give --as-of %s.\n", asOf)
	}
}
