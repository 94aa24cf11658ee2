package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type bucketLifecycleCmd struct {
	clusterFlags
	Bucket string `arg:"" help:"The bucket's name."`
	Rule   string `help:"Try only the rule with this ID, even if it is disabled." placeholder:"ID"`
	InDays int    `help:"Look so many days ahead." placeholder:"N"`
	List   int    `default:"10" help:"How many of the objects to name."`
}

func (*bucketLifecycleCmd) Help() string {
	return "It removes nothing. To try a new rule safely, put it through S3 with the Status Disabled, and give its ID here. " +
		"It judges the versions that there are now, so it leaves out what would follow from their removal.\n\n" +
		example("regrow bucket lifecycle imagery", "regrow bucket lifecycle imagery --rule old-scenes --in-days 30")
}

// lifecyclePreview is what some rules have made due.
type lifecyclePreview struct {
	Halted string      `json:"halted,omitempty"`
	Totals []*dueTotal `json:"totals"`
	First  []dueEntry  `json:"first"`
}

type dueTotal struct {
	Rule  string             `json:"rule"`
	Kind  catalog.ExpiryKind `json:"kind"`
	Count int64              `json:"count"`
	Bytes int64              `json:"bytes"` // zero for uploads
}

type dueEntry struct {
	Rule string             `json:"rule"`
	Kind catalog.ExpiryKind `json:"kind"`
	Key  string             `json:"key"`
	ID   string             `json:"id,omitempty"` // of the version or the upload
	Due  time.Time          `json:"due"`
}

func (p *lifecyclePreview) add(e catalog.Expiry, listed int) {
	at := slices.IndexFunc(p.Totals, func(t *dueTotal) bool { return t.Rule == e.Rule && t.Kind == e.Kind })
	if at < 0 {
		at, p.Totals = len(p.Totals), append(p.Totals, &dueTotal{Rule: e.Rule, Kind: e.Kind})
	}
	entry := dueEntry{Rule: e.Rule, Kind: e.Kind, Key: e.Key(), Due: e.Date}
	if p.Totals[at].Count++; e.Upload != nil {
		entry.ID = e.Upload.ID
	} else {
		entry.ID = e.Object.VersionID
		p.Totals[at].Bytes += e.Object.Size
	}
	if len(p.First) < listed {
		p.First = append(p.First, entry)
	}
}

func (c *bucketLifecycleCmd) rules(ctx context.Context, cat *catalog.Catalog) (l *catalog.Lifecycle, halted string, err error) {
	if l, err = cat.Lifecycle(ctx, c.Bucket); err != nil {
		return nil, "", err
	} else if len(l.Rules) == 0 {
		return nil, "", fmt.Errorf("%s has no lifecycle rules; put some with `aws --endpoint-url URL s3api put-bucket-lifecycle-configuration`", c.Bucket)
	} else if err := l.Halted(); err != nil {
		halted = err.Error()
	}
	var ids []string
	for _, r := range l.Rules {
		ids = append(ids, r.ID)
	}
	if trial, found := l.Trying(c.Rule); found {
		return trial, halted, nil
	} else if c.Rule != "" || !slices.ContainsFunc(l.Rules, func(r catalog.Rule) bool { return r.Enabled }) {
		return nil, "", fmt.Errorf("choose a rule of %s to try, with --rule and one of %q", c.Bucket, ids)
	}
	return l, halted, nil
}

func (c *bucketLifecycleCmd) Run(ctx context.Context) error {
	const mostDays = 36500
	if c.InDays > mostDays {
		return fmt.Errorf("--in-days is %d; use %d or fewer", c.InDays, mostDays)
	}
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	day := cluster.Cluster().Timing.LifecycleDay
	return aboutBucket(c.Bucket, cluster.WithCatalog(ctx, func(cat *catalog.Catalog) error {
		l, halted, err := c.rules(ctx, cat)
		p := lifecyclePreview{Halted: halted, Totals: []*dueTotal{}, First: []dueEntry{}}
		for at := (catalog.Sweep{}); err == nil && !at.Done; {
			at, err = cat.Due(ctx, l, catalog.Day(day), time.Duration(c.InDays)*day, at, func(e catalog.Expiry) error {
				p.add(e, c.List)
				return nil
			})
		}
		if err != nil {
			return err
		}
		return c.print(p, p.write)
	}))
}

func (p *lifecyclePreview) write(w io.Writer) {
	if p.Halted != "" {
		fmt.Fprintf(w, "Nothing is removed for now: %s.\n\n", p.Halted)
	}
	if len(p.Totals) == 0 {
		fmt.Fprintln(w, "Nothing is due.")
		return
	}
	fmt.Fprintln(w, "RULE\tWOULD REMOVE\tCOUNT\tSIZE")
	for _, t := range p.Totals {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", strconv.Quote(t.Rule), t.Kind, units.Count(t.Count), units.Bytes(t.Bytes))
	}
	if len(p.First) > 0 {
		fmt.Fprintln(w, "\nKEY\tKIND\tDUE\tID")
	}
	for _, e := range p.First {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", strconv.Quote(e.Key), e.Kind, e.Due.UTC().Format(time.DateOnly), e.ID)
	}
}
