package labtest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/sim"
)

const (
	// Bucket is the one that Start creates.
	Bucket = "archive"
	// stuckAfter ends any one wait. It is far above what a loaded two-core machine needs.
	stuckAfter = 3 * time.Minute
)

// Cluster is a running lab. Its methods fail the test on any error, unless they return one.
type Cluster struct {
	t       *testing.T
	Dir     string
	Sim     *sim.Cluster // nil for real processes
	Sites   []string
	Clients load.Clients  // one for each gateway, in the order of File.Gateways
	Stored  []load.Object // every acknowledged object
	Program string        // that runs the commands, if not this source
	batches uint64        // seeds each fill and each traffic, so that all data is fresh
	polls   int           // status calls so far
}

// File is lab.json.
type File struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Region    string
	Gateways  []struct{ Site, URL string }
	Processes []Process
}

// Process is one entry of lab.json.
type Process struct {
	Name, Role, Site, Rack, Addr, Dir, Metrics string
	PID                                        int
}

// Start makes the test parallel and runs `regrow lab up` with these flags. The lab has one empty bucket.
func Start(t *testing.T, flags ...string) *Cluster {
	t.Helper()
	c := Prepare(t)
	c.Up(flags...)
	return c
}

// Prepare is the first half of Start. It gives an empty folder.
func Prepare(t *testing.T) *Cluster {
	t.Helper()
	Reserve(t)
	c := newCluster(t)
	t.Cleanup(c.stop)
	return c
}

// Up is the second half.
func (c *Cluster) Up(flags ...string) {
	c.t.Helper()
	c.Lab("up", unpackedUnlessAsked(flags)...)
	c.connect()
}

func newCluster(t *testing.T) *Cluster {
	dir, err := os.MkdirTemp("", "regrow-test-")
	if err != nil {
		t.Fatal(err)
	}
	return &Cluster{t: t, Dir: dir}
}

// Folder gives an empty folder to a command that starts and stops a lab of its own. If the test fails, that lab's logs are shown.
func Folder(t *testing.T) string {
	c := newCluster(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(c.excerptOfLogs())
		}
		removeUnlessKept(t, c.Dir)
	})
	return c.Dir
}

func (c *Cluster) makeClients() {
	f := c.File()
	creds := load.Credentials{AccessKey: f.AccessKey, SecretKey: f.SecretKey, Region: f.Region}
	for _, g := range f.Gateways {
		client := load.NewClient(g.URL, Bucket, creds)
		if c.Sim != nil {
			client.DialWith(c.Sim.DialS3(g.Site))
		}
		c.Clients = append(c.Clients, client)
		if !slices.Contains(c.Sites, g.Site) {
			c.Sites = append(c.Sites, g.Site)
		}
	}
}

// connect makes the clients and their bucket.
func (c *Cluster) connect() {
	c.makeClients()
	// A gateway would store a verdict on the bucket, and tests begin with nodes that hold nothing.
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	err = operator.WithCatalog(c.t.Context(), func(all *catalog.Catalog) error { return all.CreateBucket(c.t.Context(), Bucket, false) })
	if !errors.Is(err, catalog.ErrBucketExists) {
		c.Must(err)
	}
}

func (c *Cluster) stop() {
	c.Clients.Close()
	if c.t.Failed() {
		c.logStatus()
	}
	excerpt := c.excerptOfLogs() // before stopping fills them with more
	if _, err := c.Try("lab", "down"); err != nil {
		c.t.Error(err)
	}
	for name, text := range c.logs {
		if at := crashLine.FindIndex(text); at != nil {
			c.t.Errorf("%s crashed:\n%s", name, text[at[0]:min(len(text), at[0]+4000)])
		}
	}
	if c.t.Failed() {
		c.t.Log(excerpt)
	}
	removeUnlessKept(c.t, c.Dir)
}

func removeUnlessKept(t *testing.T, dir string) {
	// REGROW_TEST_KEEP keeps every process's log. It is off because the folders are large, and often in memory. Set it to look into a
	// failure. See docs/testing.md.
	if t.Failed() && os.Getenv("REGROW_TEST_KEEP") != "" {
		t.Logf("kept %s", dir)
	} else if err := os.RemoveAll(dir); err != nil {
		t.Error(err)
	}
}

// Must fails the test on an error.
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Regrow runs the binary, and gives its standard output.
func Regrow(t *testing.T, args ...string) ([]byte, error) {
	t.Helper()
	return runProgram(t, Binary(t), args...)
}

func runProgram(t *testing.T, path string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*stuckAfter)
	defer cancel()
	var stderr bytes.Buffer
	command := OnOwnCores(t, append([]string{path}, args...))
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stderr = &stderr
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, time.Minute
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("regrow %s: %w\n%s", strings.Join(args, " "), err, &stderr)
	}
	return out, err
}

// Try runs a command on this lab, which may fail.
func (c *Cluster) Try(args ...string) ([]byte, error) {
	c.t.Helper()
	if c.Sim != nil {
		return c.simulate(args)
	}
	return runProgram(c.t, cmp.Or(c.Program, Binary(c.t)), slices.Concat(args, []string{"--dir", c.Dir})...)
}

// Run runs a command on this lab.
func (c *Cluster) Run(args ...string) []byte {
	c.t.Helper()
	out, err := c.Try(args...)
	c.Must(err)
	return out
}

// Lab runs a `regrow lab` command, as in c.Lab("destroy", names...).
func (c *Cluster) Lab(verb string, args ...string) {
	c.t.Helper()
	c.Note("lab %s %s", verb, strings.Join(args, " "))
	c.Run(append([]string{"lab", verb}, args...)...)
}

// Note logs a step with the time, to be read beside the processes' logs.
func (c *Cluster) Note(format string, args ...any) {
	c.t.Helper()
	c.t.Logf("%s %.200s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// File reads lab.json.
func (c *Cluster) File() (f File) {
	c.t.Helper()
	data, err := c.info()
	c.Must(err)
	c.Must(json.Unmarshal(data, &f))
	return f
}

func (c *Cluster) info() ([]byte, error) {
	if c.Sim == nil {
		return os.ReadFile(filepath.Join(c.Dir, "lab.json"))
	}
	info, err := c.Sim.Info()
	if err != nil {
		return nil, err
	}
	return json.Marshal(info)
}

// Processes lists those of one role in one site. An empty role or site stands for all.
func (c *Cluster) Processes(role, site string) []Process {
	c.t.Helper()
	return slices.DeleteFunc(c.File().Processes, func(p Process) bool {
		return role != "" && p.Role != role || site != "" && p.Site != site
	})
}

// Nodes names a site's storage nodes.
func (c *Cluster) Nodes(site string) []string { return Names(c.Processes("node", site)) }

// Rack names the nodes of a site's nth rack.
func (c *Cluster) Rack(site string, n int) []string {
	nodes := c.Processes("node", site)
	var racks []string
	for _, p := range nodes {
		if !slices.Contains(racks, p.Rack) {
			racks = append(racks, p.Rack)
		}
	}
	return Names(slices.DeleteFunc(nodes, func(p Process) bool { return p.Rack != racks[n] }))
}

// Names gives the processes' names.
func Names(processes []Process) []string {
	names := make([]string, len(processes))
	for i, p := range processes {
		names[i] = p.Name
	}
	return names
}

// At gives the clients of these sites' gateways.
func (c *Cluster) At(sites ...string) (clients load.Clients) {
	for i, g := range c.File().Gateways {
		if slices.Contains(sites, g.Site) {
			clients = append(clients, c.Clients[i])
		}
	}
	return clients
}
