// Mutate shows what the tests would not notice, in the code that decides what is durable, installed, swapped or erased.
// It forces each condition false, and drops each sync, one at a time. It prints the survivors and a score.
//
//	go run ./internal/testbed/mutate                  # from the repository's root
//	go run ./internal/testbed/mutate -j 4 healer/core
//
// No file changes: the compiler is given an overlay, which holds all of a package's mutants. So each test binary
// is built once, and the environment says which mutant is alive in a run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A target is some of a package's files, and the tests that are to notice, the quickest first.
type target struct {
	pkg    string   // under internal
	files  []string // none is all
	suites []suite
}

type suite struct{ dir, run string }

var (
	scripts    = suite{"internal/healer/core", "."}
	simulation = suite{"internal/testbed/simulate", "TestTheCoreWithstandsFaults"}
)

var targets = []target{
	{"healer/core", nil, []suite{scripts, simulation}},
	{"healer/schedule", nil, []suite{scripts, {"internal/healer/schedule", "."}, simulation}},
	{"cluster/volume", nil, []suite{{"internal/cluster/volume", "."}, scripts, simulation}},
	{"node/store", nil, []suite{{"internal/node/store", "."}}},
	{"node", []string{"node.go", "rebuild.go"}, []suite{{"internal/node", "."}}},
	{"gateway/object", []string{"place.go"}, []suite{{"internal/gateway/object", "."}}},
	{"healer/reclaim", nil, []suite{{"internal/healer/reclaim", "."}}},
}

func main() {
	jobs := flag.Int("j", runtime.NumCPU()/2+1, "tests to run at once")
	// -quick saves the slower suites, which can take minutes for each mutant. It is off because more mutants then survive. Use it
	// while you write a package's own tests. See journal/mutation.md.
	quick := flag.Bool("quick", false, "run only each package's first suite")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, flag.Args(), *jobs, *quick); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, names []string, jobs int, quick bool) error {
	for _, name := range names {
		if !slices.ContainsFunc(targets, func(t target) bool { return t.pkg == name }) {
			return fmt.Errorf("%s is not among the targets in internal/testbed/mutate/main.go", name)
		}
	}
	for _, t := range targets {
		if len(names) > 0 && !slices.Contains(names, t.pkg) {
			continue
		}
		if quick {
			t.suites = t.suites[:1]
		}
		if err := t.score(ctx, jobs); err != nil {
			return fmt.Errorf("%s: %w", t.pkg, err)
		}
	}
	return nil
}

func (t target) score(ctx context.Context, jobs int) error {
	work, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	mutants, overlay, err := writeOverlay(filepath.Join("internal", t.pkg), t.files, work)
	if err != nil {
		return err
	}
	caught, ranOut := make([]bool, len(mutants)), make([]bool, len(mutants))
	for i, s := range t.suites {
		b, err := build(ctx, s, overlay, filepath.Join(work, strconv.Itoa(i)))
		if err != nil {
			return err
		}
		var runs errgroup.Group
		runs.SetLimit(jobs)
		for n := range mutants {
			if !caught[n] && b.reaches(n) {
				runs.Go(func() error {
					caught[n], ranOut[n] = b.catches(ctx, n)
					return ctx.Err()
				})
			}
		}
		if err := runs.Wait(); err != nil {
			return err
		}
	}
	var score, endless int
	for n, m := range mutants {
		switch {
		case !caught[n]:
			fmt.Println(m)
		case ranOut[n]:
			score, endless = score+1, endless+1
		default:
			score++
		}
	}
	fmt.Printf("%s: %d of %d mutants are caught, %d of them by a time limit\n\n", t.pkg, score, len(mutants), endless)
	return nil
}

// A binary is a suite with every mutant in it.
type binary struct {
	suite
	work      string
	cpu, wall time.Duration // the limits of a run
}

// build also runs the suite with no mutant alive, to see that it passes, how long it takes, and which mutants it reaches.
func build(ctx context.Context, s suite, overlay, work string) (*binary, error) {
	b := &binary{suite: s, work: work, cpu: time.Hour, wall: time.Hour}
	out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", filepath.Join(work, "test"), "./"+s.dir).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("build %s: %w\n%s", s.dir, err, out)
	}
	cmd, began := b.command(ctx, reachedVariable+"="+work), time.Now()
	if out, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s fails with no mutant: %w\n%s", s.dir, err, out)
	}
	b.cpu = 3*(cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()) + 2*time.Second
	b.wall = 5*time.Since(began) + 30*time.Second
	return b, nil
}

func (b *binary) reaches(n int) bool {
	_, err := os.Stat(filepath.Join(b.work, strconv.Itoa(n)))
	return err == nil
}

func (b *binary) catches(ctx context.Context, n int) (caught, ranOut bool) {
	ctx, cancel := context.WithTimeout(ctx, b.wall)
	defer cancel()
	err := b.command(ctx, aliveVariable+"="+strconv.Itoa(n)).Run()
	exit, failed := errors.AsType[*exec.ExitError](err)
	return failed, failed && !exit.Exited()
}

// command bounds processor time and memory, since a mutant may loop, and fill memory as it does.
func (b *binary) command(ctx context.Context, variable string) *exec.Cmd {
	limits := fmt.Sprintf(`ulimit -t %.0f -d %d && exec "$@"`, b.cpu.Seconds(), 16<<20)
	cmd := exec.CommandContext(ctx, "bash", "-c", limits, "-", filepath.Join(b.work, "test"), "-test.failfast", "-test.run", b.run)
	cmd.Dir, cmd.Env = b.dir, append(os.Environ(), variable, "TMPDIR="+b.work, "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}
