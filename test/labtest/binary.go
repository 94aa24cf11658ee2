// Package labtest runs whole clusters, and drives them through S3 and the command line. Each test has its own.
//
// Start gives a lab of real processes. Such a test asserts bytes and right answers, never speed: a wait ends when its
// condition holds, and its limit only catches a cluster that is stuck. Simulate gives the same cluster in virtual time,
// for a test that asserts an order, a rate or a timeout. docs/testing.md has more.
//
// The environment changes how they run:
//
//	REGROW_TEST_SEED=n   give every cluster other placement, ids and data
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
	"sync"
	"testing"

	"github.com/regrow-archive/regrow/internal/release"
)

var binDir string

// Main is the TestMain of a package that starts labs.
func Main(m *testing.M) {
	// Unless -parallel is given, the places are the only limit. Tests that wait for one would otherwise keep others from theirs.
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
	// REGROW_TEST_NEXT tries an upgrade between two true builds. It is off because it needs the second. Set it before a release. See
	// journal/releases.md.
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
	root := repository()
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

func repository() string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(here, "../../..")
}
