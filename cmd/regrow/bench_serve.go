package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type benchServeCmd struct {
	Preset     string        `default:"ranges" enum:"large,ranges,mix,sizes" help:"The traffic: large, ranges, mix or sizes."`
	Duration   time.Duration `default:"20s" help:"How long the open-loop traffic is measured."`
	Warmup     time.Duration `default:"5s" help:"How long it runs before that."`
	Workers    int           `default:"32" help:"Requests at once when flat out; four times that if small."`
	Data       *units.Size   `help:"How much to store first (default: the preset's)." placeholder:"SIZE"`
	ObjectSize *units.Size   `help:"The size of a large object (default: the preset's)." placeholder:"SIZE"`
	ReadRate   *float64      `help:"Reads a second (default: the preset's)." placeholder:"N"`
	WriteRate  *float64      `help:"Writes a second (default: the preset's)." placeholder:"N"`
	Zipf       *float64      `help:"The skew of the keys read; 0 is none (default: the preset's)." placeholder:"S"`
	// Record lets `bench verify` judge a power cut. It is off because it leaves the data behind. See journal/real-machines.md.
	Record string `help:"Keep what was written, and save every request here for bench verify." placeholder:"FILE"`
	// Reuse saves filling a large store for each run, by how much was not measured. It is off because it needs such a store. See
	// journal/real-machines.md.
	Reuse bool `help:"Send only new traffic, to the data that a run with --record and the same --seed and sizes left."`
	seedFlag

	endpointFlags
	lab.Options
	outputFlags
}

const bySize = "sizes"

// endpointFlags name S3 servers.
type endpointFlags struct {
	// Endpoint measures a real cluster, or another S3 server. It is off because a lab needs no setting up. See
	// journal/real-machines.md.
	Endpoint  []string `help:"An S3 server; repeat it for several. HTTPS trusts $$SSL_CERT_FILE." placeholder:"URL"`
	Bucket    string   `default:"regrow-bench" help:"The bucket there; bench serve makes it if need be."`
	AccessKey string   `env:"AWS_ACCESS_KEY_ID" help:"The key for it."`
	SecretKey string   `env:"AWS_SECRET_ACCESS_KEY" help:"The secret for it."`
	Region    string   `env:"AWS_REGION,AWS_DEFAULT_REGION" default:"us-east-1" help:"Its region."`
}

func (f endpointFlags) clients() (clients load.Clients, err error) {
	if f.AccessKey == "" || f.SecretKey == "" {
		return nil, errors.New("--endpoint needs a key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	creds := load.Credentials{AccessKey: f.AccessKey, SecretKey: f.SecretKey, Region: f.Region}
	for _, endpoint := range f.Endpoint {
		clients = append(clients, load.NewClient(endpoint, f.Bucket, creds))
	}
	return clients, nil
}

// connect also makes the bucket. A key may be allowed to use one but not to make it.
func (f endpointFlags) connect(ctx context.Context) (load.Clients, error) {
	clients, err := f.clients()
	if err != nil {
		return nil, err
	}
	if err := clients[0].CreateBucket(ctx); err != nil && load.StatusOf(err) == 0 {
		return nil, fmt.Errorf("%w; check --endpoint", err)
	}
	return clients, nil
}

func (*benchServeCmd) Help() string {
	return `Writes data as fast as it can, sends open-loop traffic, and reads everything back as fast as it can.
Every byte is verified. It uses the --endpoint servers or the running lab in --dir, and deletes what it
wrote there. With neither, it starts a lab of its own. The presets send, each second:

    large    4 whole reads and 2 writes of 60 MB
    ranges   400 reads of 64 KiB to 1 MiB, Zipf 1.1
    mix      9,000 reads of small objects and ranges, and 2,000 writes under 64 KiB

The preset sizes only writes and reads back, objects of 16 kB to 1 GB in turn, and shows the processor time of each.

` + example("regrow bench serve --preset large --link 0 --rtt 0", "regrow bench serve --cache 200MB",
		"regrow bench serve --preset mix --endpoint http://s3.example:9000 --json")
}

func (c *benchServeCmd) Validate() error {
	if c.Record != "" && len(c.Endpoint) == 0 {
		return errors.New("--record needs --endpoint")
	}
	if c.Reuse && (len(c.Endpoint) == 0 || c.Seed == 0) {
		return errors.New("--reuse needs --endpoint, and the --seed of the run that wrote the data")
	}
	shaped := c.Data != nil || c.ObjectSize != nil || cmp.Or(c.ReadRate, c.WriteRate, c.Zipf) != nil
	if c.Preset == bySize && (shaped || c.Record != "" || c.Reuse) {
		return errors.New("--preset sizes has its own data and rates, and takes neither --record nor --reuse")
	}
	if c.Data != nil && *c.Data <= 0 || c.ObjectSize != nil && *c.ObjectSize <= 0 {
		return errors.New("--data and --object-size must be above 0")
	}
	return nil
}

func (c *benchServeCmd) Run(ctx context.Context) (err error) {
	s := bench.Presets[c.Preset]
	s.Seed, s.Workers, s.Warmup, s.Length, s.Reuse = c.seed(), c.Workers, c.Warmup, c.Duration, c.Reuse
	override(&s.Data, (*int64)(c.Data))
	override(&s.Sizes.Large, (*int64)(c.ObjectSize))
	override(&s.Mix.Sizes.Large, (*int64)(c.ObjectSize))
	override(&s.Mix.ReadRate, c.ReadRate)
	override(&s.Mix.WriteRate, c.WriteRate)
	override(&s.Mix.Zipf, c.Zipf)
	if c.Record != "" {
		// An earlier record may be all that is known of what a server holds.
		file, refused := os.OpenFile(c.Record, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if refused != nil {
			return fmt.Errorf("%w; give --record a new file", refused)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		s.Record = file
	}

	var b bars
	defer b.abandon()
	s.Clean = c.Record == "" && (len(c.Endpoint) > 0 || c.Dir != "")
	if c.Preset == bySize {
		return c.runSizes(ctx, s, &b)
	}
	var served *bench.Served
	err = c.withServers(ctx, c.Options, &b, func(clients load.Clients, cluster *bench.Cluster) (err error) {
		served, err = bench.Serve(ctx, clients, cluster, s, b.show)
		return err
	})
	if err != nil {
		return err
	}
	b.end()
	return errors.Join(c.print(served, func(w io.Writer) { printServed(w, served) }),
		wrongAnswers(served.Wrong, served.ExampleFailure))
}

// withServers gives work a nil cluster if they are not a lab's.
func (f endpointFlags) withServers(ctx context.Context, o lab.Options, b *bars, work func(load.Clients, *bench.Cluster) error) error {
	if len(f.Endpoint) > 0 {
		clients, err := f.connect(ctx)
		if err != nil {
			return err
		}
		return work(clients, nil)
	}
	if o.Dir == "" {
		return withLab(ctx, o, b, func(cluster *bench.Cluster) error { return work(cluster.Clients, cluster) })
	}
	l, err := lab.Open(o.Dir)
	if err != nil {
		return err
	}
	cluster, err := bench.Connect(ctx, l, f.Bucket)
	if err != nil {
		return err
	}
	return work(cluster.Clients, cluster)
}

func (c *benchServeCmd) runSizes(ctx context.Context, s bench.Service, b *bars) error {
	var r *bench.BySize
	err := c.withServers(ctx, c.Options, b, func(clients load.Clients, cluster *bench.Cluster) (err error) {
		r, err = bench.ServeSizes(ctx, clients, cluster, s, b.show)
		return err
	})
	if err != nil {
		return err
	}
	b.end()
	return errors.Join(c.print(r, func(w io.Writer) { printSizes(w, r) }), wrongAnswers(r.Wrong, r.ExampleFailure))
}

func printSizes(w io.Writer, r *bench.BySize) {
	fmt.Fprintln(w, "\n\tAT ONCE\tA SECOND\tTHROUGHPUT\tP50\tP99\tPROCESSOR")
	for _, s := range r.Steps {
		processor := "-"
		if s.CPUSeconds > 0 && s.Bytes > 0 {
			processor = fmt.Sprintf("%.1f ms each, %.1f s a GB", 1e3*s.CPUSeconds/float64(s.Requests), 1e9*s.CPUSeconds/float64(s.Bytes))
		}
		fmt.Fprintf(w, "%s %s\t%d\t%.1f\t%s\t%.1f ms\t%.1f ms\t%s\n",
			s.Op, units.Bytes(s.Size), s.Workers, s.PerSecond, units.Rate(s.GBPerSecond*1e9), s.P50, s.P99, processor)
	}
	fmt.Fprintf(w, "\nSeed %d. %d requests failed and %d answers were wrong. %s\n", r.Seed, r.Failed, r.Wrong, r.ExampleFailure)
}

func printServed(w io.Writer, s *bench.Served) {
	fmt.Fprintln(w, "\n\tREQUESTS\tA SECOND\tTHROUGHPUT\tP50\tP99\tFIRST BYTE P50, P99\tFAILED\tWRONG\tCROSS-SITE PER BYTE")
	row := func(name string, r load.Summary, crossSite *float64) {
		if r.Requests == 0 {
			return
		}
		firstByte, cross := "-", "-"
		if r.FirstByteP99 > 0 {
			firstByte = fmt.Sprintf("%.1f, %.1f ms", r.FirstByteP50, r.FirstByteP99)
		}
		if crossSite != nil {
			cross = fmt.Sprintf("%.3f", *crossSite)
		}
		fmt.Fprintf(w, "%s\t%d\t%.0f\t%s\t%.1f ms\t%.1f ms\t%s\t%d\t%d\t%s\n", name, r.Requests, r.PerSecond,
			units.Rate(r.GBPerSecond*1e9), r.P50, r.P99, firstByte, r.Failed, r.Wrong, cross)
	}
	row("PUT, flat out", s.Put.Summary, s.Put.CrossSite)
	row("GET, flat out", s.Get.Summary, s.Get.CrossSite)
	row("reads, open-loop", s.Reads, s.CrossSite)
	row("writes, open-loop", s.Writes, s.CrossSite)
	fmt.Fprintln(w, "\n"+latencyColumns)
	for _, step := range s.Timeline {
		fmt.Fprintln(w, latencyRow(step))
	}
	fmt.Fprintf(w, "\nSeed %d. In the whole run, %d requests failed and %d answers were wrong. %s\n",
		s.Seed, s.Failed, s.Wrong, s.ExampleFailure)
	printUsage(w, s.Roles)
}
