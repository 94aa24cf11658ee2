package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/gateway/s3"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/importer"
)

const importProgressEvery = 5 * time.Second

type importCmd struct {
	Source   string `arg:"" name:"s3://bucket[/prefix]" help:"What to copy."`
	From     string `required:"" placeholder:"URL" help:"The source's S3 endpoint."`
	To       string `required:"" placeholder:"BUCKET" help:"The bucket here. It is made if need be, and gets versioning if the source has that."`
	Region   string `default:"us-east-1" help:"The source's region, if it does not name that itself."`
	Endpoint string `placeholder:"URL" help:"This cluster's S3 endpoint, if the gateways' own addresses or certificates will not do."`

	// TakeSource is off because it undoes what clients did. Give it, with a prefix, for keys that a run has named. See journal/import.md.
	TakeSource bool `help:"Also copy what clients have deleted here, and replace the tags and locks that they have set with the source's."`
	// ReadTwice is off because it cannot find damage at the source. Give it for a store that fails every proof. See journal/import.md.
	ReadTwice bool `help:"Read each object twice and compare, for a source whose ETags only look like MD5s."`
	clusterFlags
}

func (*importCmd) Help() string {
	return "The source's key is taken from REGROW_SOURCE_ACCESS_KEY and REGROW_SOURCE_SECRET_KEY, with REGROW_SOURCE_SESSION_TOKEN if it is " +
		"temporary, and from nowhere else. The source is only read. The command can be stopped and run again, and undoes nothing that a " +
		"client has done here. If it exits with 0, every version, date, tag and lock of the source is here, or its key is named.\n\n" + example("regrow import s3://imagery --from https://minio.example.org:9000 --to imagery")
}

func (c *importCmd) job(getenv func(string) string) (*importer.Job, error) {
	setting := func(name string) string { return strings.TrimSpace(getenv("REGROW_SOURCE_" + name)) }
	key := aws.Credentials{AccessKeyID: setting("ACCESS_KEY"), SecretAccessKey: setting("SECRET_KEY"), SessionToken: setting("SESSION_TOKEN")}
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(c.Source, "s3://"), "/")
	to := strings.TrimSuffix(strings.TrimPrefix(c.To, "s3://"), "/")
	from, err := url.Parse(c.From)
	switch {
	case err != nil || from.Scheme != "https" && from.Scheme != "http" || from.Host == "" || from.RawQuery != "":
		return nil, errors.New("--from is no URL; write it like https://minio.example.org:9000")
	case from.User != nil || key.AccessKeyID == "" || key.SecretAccessKey == "":
		return nil, errors.New("put the source's key in REGROW_SOURCE_ACCESS_KEY and REGROW_SOURCE_SECRET_KEY")
	case strings.Trim(from.Path, "/") != "":
		return nil, fmt.Errorf("--from names only the server; write %s://%s", from.Scheme, from.Host)
	case bucket == "" || strings.Contains(bucket, ":"):
		return nil, fmt.Errorf("%q names no bucket; write it as s3://BUCKET or s3://BUCKET/PREFIX", c.Source)
	case strings.HasSuffix(prefix, "*"):
		return nil, fmt.Errorf("a prefix is not a pattern; write %s", shellWord(strings.TrimRight(c.Source, "*")))
	case !s3.ValidBucketName(to):
		return nil, fmt.Errorf("--to: %q cannot name a bucket; use 3 to 63 of a-z, 0-9, '.' and '-'. Keys keep their whole names", to)
	}
	source := &importer.Source{URL: from, Bucket: bucket, Region: c.Region, Key: key, ReadTwice: c.ReadTwice}
	unlisted := func(line string) { fmt.Fprintln(os.Stderr, line) }
	return &importer.Job{Source: source, Prefix: prefix, Bucket: to, TakeSource: c.TakeSource, Unlisted: unlisted}, checkEndpoint(c.Endpoint)
}

func (c *importCmd) Run(ctx context.Context) error {
	j, err := c.job(os.Getenv)
	if err != nil {
		return err
	}
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	gateways := cluster.S3(c.Endpoint)
	defer gateways.Close()
	j.Gateways = gateways.InTurn
	if err := j.Source.Open(ctx); err != nil {
		return err
	}
	defer j.Source.Close()
	fmt.Fprintf(os.Stderr, "Copying %s to %s\n", c.Source, j.Bucket)
	running, stop := context.WithCancel(ctx)
	go showImport(running, j)
	stopped := cluster.WithCatalog(ctx, func(cat *catalog.Catalog) error { return j.Run(ctx, cat) })
	stop()
	report, _ := j.Report()
	err = c.print(report, func(w io.Writer) { summarizeImport(w, report) })
	switch {
	case stopped != nil:
		return fmt.Errorf("stopped before the end (%w); once that is dealt with, run it again", cmp.Or(context.Cause(ctx), aboutBucket(j.Bucket, stopped)))
	case report.Failed > 0:
		first := report.Failures[0]
		return fmt.Errorf("%s could not be imported, such as %q (%s); once that is dealt with, run it again", units.Plural(report.Failed, "key"), first.Key, first.Error)
	}
	return err
}

func showImport(ctx context.Context, j *importer.Job) {
	for before := int64(0); pace.Sleep(ctx, importProgressEvery) == nil; {
		r, sent := j.Report()
		fmt.Fprintf(os.Stderr, "%s copied, %s at %s; %s here already, %s failed\n", units.Plural(r.Versions+r.Markers, "version"), units.Bytes(sent),
			units.Rate(float64(sent-before)/importProgressEvery.Seconds()), units.Plural(r.Unchanged+r.NewerHere, "key"), units.Count(r.Failed))
		before = sent
	}
}

func summarizeImport(w io.Writer, r importer.Report) {
	for _, line := range r.Lines() {
		fmt.Fprintln(w, line)
	}
	row(w, "copied", fmt.Sprintf("%s of %s in all, and %s", units.Plural(r.Versions, "version"), units.Bytes(r.Bytes), units.Plural(r.Markers, "delete marker")))
	row(w, "here already", units.Plural(r.Unchanged, "key"))
	for _, line := range []struct {
		name  string
		count int64
		thing string
		note  string
	}{
		{"read twice", r.ReadTwice, "version", "the source's ETag could not prove them, and theirs differ from it"},
		{"amended", r.Amended, "version", "given the tags and locks that the source has set since"},
		{"newer here", r.NewerHere, "key", "left as a client has changed or deleted them"},
		{"gone from the source", r.Gone, "key", "they, or a version or a hold, were imported earlier and are kept"},
		{"other date", r.Redated, "key", "a version shows another date than the source's, so that no key's date goes back"},
		{"failed", r.Failed, "key", "some of their versions, tags or locks are not here"},
	} {
		if line.count > 0 {
			row(w, line.name, fmt.Sprintf("%s (%s)", units.Plural(line.count, line.thing), line.note))
		}
	}
}
