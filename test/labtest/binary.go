// Package labtest runs whole clusters, and drives them through S3 and the command line. Each test has its own.
//
// Start gives a lab of real processes. Such a test asserts bytes and right answers, never speed: a wait ends when its
// condition holds, and its limit only catches a cluster that is stuck. Simulate gives the same cluster in virtual time,
// for a test that asserts an order, a rate or a timeout. docs/testing.md has more.
//
// The environment changes how they run:
//
//	REGROW_TEST_RACE=1   build the binary under test with the race detector
//	REGROW_TEST_REAL=1   give simulated tests real processes; those that use Cluster.Sim then fail
//	REGROW_TEST_LABS=n   run n labs at once; the default follows the number of cores
//	REGROW_TEST_NEXT=f   upgrade to the program in this file
//	REGROW_TEST_KEEP=1   keep the folder, with all logs, of a lab whose test failed
package labtest

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/release"
)

// The cores that a cluster keeps busy. A lab is about a hundred processes, which mostly wait, but must not wait for a core.
// It takes up to two with no clients at all.
const labCores, simulationCores = 6, 2

var (
	binDir string
	// cores is shared out to the clusters that run at once.
	cores = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	// nextSimulation keeps all simulations but one out of the queue for them.
	nextSimulation sync.Mutex
)

// Main is the TestMain of a package that starts labs.
func Main(m *testing.M) {
	// Unless -parallel is given, cores is the only limit. Tests that wait for it would otherwise keep others from it.
	flag.Set("test.parallel", "1000")
	var err error
	if binDir, err = os.MkdirTemp("", "regrow-bin-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(binDir)
	m.Run()
}

// Raced says that the labs' processes have the race detector, and so take several times their memory and time.
// REGROW_TEST_RACE finds races in whole clusters. It is off because all of them should then take 32 cores about an hour. Use it after
// changing how goroutines share data. See journal/virtual-time.md and docs/testing.md.
func Raced() bool { return os.Getenv("REGROW_TEST_RACE") != "" }

// Binary builds regrow once, and gives its path.
func Binary(t *testing.T) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// NextBinary gives the program to upgrade to. Unless the environment names one, it is this source as a later release,
// which knows one more format.
func NextBinary(t *testing.T) string {
	t.Helper()
	Binary(t) // so that only linking is left
	// REGROW_TEST_NEXT tries an upgrade between two true builds. It is off because it needs the second. Set it before a release. There
	// is no gain to measure. See journal/releases.md.
	path, err := os.Getenv("REGROW_TEST_NEXT"), error(nil)
	if path == "" {
		const set = "-X github.com/regrow-archive/regrow/internal/release."
		next := release.Formats{Oldest: release.Supported.Newest, Newest: release.Supported.Newest + 1}
		path, err = compile("regrow-next", "-ldflags", set+"Version=99.0.0 "+set+"supported="+next.String())
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var build = sync.OnceValues(func() (string, error) { return compile("regrow") })

func compile(name string, flags ...string) (string, error) {
	// The test cache tracks the folders that a test reads, and knows nothing of what a subprocess builds.
	_, here, _, _ := runtime.Caller(0)
	root := filepath.Join(here, "../../..")
	for _, dir := range []string{"cmd", "code", "internal"} {
		visit := func(_ string, _ fs.DirEntry, err error) error { return err }
		if err := filepath.WalkDir(filepath.Join(root, dir), visit); err != nil {
			return "", err
		}
	}
	path := filepath.Join(binDir, name)
	args := append([]string{"build", "-o", path}, flags...)
	if Raced() {
		args = append(args, "-race")
	}
	if out, err := exec.Command("go", append(args, root+"/cmd/regrow")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building regrow: %w\n%s", err, out)
	}
	return path, nil
}

// Reserve makes the test parallel, and waits until there is room for one more lab.
func Reserve(t *testing.T) {
	t.Parallel()
	// REGROW_TEST_LABS is off because the cores usually say how many labs fit. Set it on a shared machine. No gain was measured. No
	// journal entry covers it; see docs/testing.md.
	if labs, _ := strconv.Atoi(os.Getenv("REGROW_TEST_LABS")); labs > 0 {
		reserve(t, max(runtime.GOMAXPROCS(0)/labs, 1))
	} else {
		reserve(t, withDetector(labCores))
	}
}

// reserveSimulation lets the labs go first. They are the longest tests, and one that began last would run alone.
func reserveSimulation(t *testing.T) {
	t.Parallel()
	nextSimulation.Lock()
	defer nextSimulation.Unlock()
	reserve(t, withDetector(simulationCores))
}

func withDetector(cores int) int {
	if Raced() {
		return min(3*cores, 12) // a lab then keeps up to 13 cores busy, and one simulation took 14 GB
	}
	return cores
}

func reserve(t *testing.T, want int) {
	n := int64(min(want, runtime.GOMAXPROCS(0)))
	if err := cores.Acquire(t.Context(), n); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cores.Release(n) })
}
