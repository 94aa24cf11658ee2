package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/explain"
)

type explainCmd struct {
	Object string `arg:"" name:"bucket/key" help:"The object. For an old version, add ?versionId=ID."`
	All    bool   `help:"List the fragments of every volume, not only of the one most at risk."`
	clusterFlags
}

func (*explainCmd) Help() string {
	return "The margin is how many more fragments, of any, can be lost. Each repair is planned as if that fragment " +
		"were lost now. The JSON names every helper.\n\n" + example("regrow explain imagery/2027/tile-0042.tif")
}

func (c *explainCmd) Run(ctx context.Context) error {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(c.Object, "s3://"), "/")
	if key == "" {
		return fmt.Errorf("%q names no key; write it as BUCKET/KEY", c.Object)
	}
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	o, err := cluster.Explain(ctx, bucket, key)
	switch {
	case errors.Is(err, catalog.ErrNoSuchBucket):
		return fmt.Errorf("there is no bucket %s; `regrow bucket list` shows those that there are", bucket)
	case errors.Is(err, catalog.ErrNoSuchKey):
		return fmt.Errorf("%s has no key %q; `aws --endpoint-url URL s3 ls s3://%[1]s/` shows those that it has", bucket, key)
	case errors.Is(err, catalog.ErrNoSuchVersion):
		return fmt.Errorf("%s has no version %q; `aws --endpoint-url URL s3api list-object-versions --bucket %[1]s` shows those that it has", bucket, key)
	case err != nil:
		return err
	}
	return c.print(o, func(w io.Writer) { c.printObject(w, o) })
}

func (c *explainCmd) printObject(w io.Writer, o *explain.Object) {
	fmt.Fprintf(w, "%s/%s: %s, ETag %s\n", o.Bucket, cell(o.Key), units.Bytes(o.Size), o.ETag)
	if len(o.Volumes) == 0 {
		fmt.Fprintln(w, "It is empty, so the catalog has all of it.")
		return
	}
	if o.Read {
		fmt.Fprintln(w, "The nodes have just read their fragments of it.")
	} else {
		fmt.Fprintln(w, "The nodes have just looked its fragments up. `regrow check --read` reads them.")
	}
	switch margin := o.Volumes[0].Margin; {
	case !o.Readable:
		fmt.Fprint(w, "It cannot be read, unless nodes that are away come back with its fragments.\n\n")
	case margin >= 0:
		fmt.Fprintf(w, "Margin %d: it is sure to survive that many more lost fragments.\n\n", margin)
	default:
		fmt.Fprint(w, "No margin: the next loss may make it unreadable.\n\n")
	}
	row(w, "VOLUME", "PROFILE", "SITES", "STRIPES", "ON EACH NODE", "MISSING", "MARGIN")
	for _, v := range o.Volumes {
		row(w, fmt.Sprint(v.ID), v.Profile, strings.Join(v.Sites, " "), units.Count(len(v.Stripes)),
			units.Bytes(v.FragmentBytes), fmt.Sprint(v.Missing, " of ", len(v.Fragments)), fmt.Sprint(v.Margin))
	}
	for i, v := range o.Volumes {
		if i > 0 && !c.All {
			fmt.Fprintln(w, "\nAdd --all for the other volumes.")
			return
		}
		printFragments(w, v)
	}
}

func printFragments(w io.Writer, v explain.Volume) {
	fmt.Fprintf(w, "\nVolume %d, and what rebuilding each fragment takes:\n\n", v.ID)
	row(w, "#", "SITE", "RACK", "NODE", "STATE", "HELPERS", "IN SITES", "OVER LINKS", "A TB COSTS")
	for _, f := range v.Fragments {
		cells := []string{fmt.Sprint(f.Position), f.Site, f.Rack, f.Node, f.State}
		if f.Lacks > 0 {
			cells[len(cells)-1] += fmt.Sprintf(", lacks %d of %d", f.Lacks, len(v.Stripes))
		}
		r := f.Repair
		if r == nil {
			row(w, append(cells, "too few are left", "", "", "")...)
			continue
		}
		var helpers []string
		for _, s := range r.From {
			helpers = append(helpers, fmt.Sprint(len(s.Helpers), " in ", s.Site))
		}
		row(w, append(cells, strings.Join(helpers, ", "), units.Bytes(r.SameSiteBytes), units.Bytes(r.CrossSiteBytes),
			units.Dollars(r.Dollars/float64(v.FragmentBytes)*1e12))...)
	}
}
