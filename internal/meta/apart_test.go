package meta

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// apartEnv marks a process that runs one test.
const apartEnv = "META_TEST_APART"

func testFlag(name string) any { return flag.Lookup("test." + name).Value.(flag.Getter).Get() }

// plainTests says whether the flags ask for whole tests and nothing else.
func plainTests() bool {
	return testFlag("list") == "" && testFlag("bench") == "" && testFlag("fuzz") == "" && !strings.Contains(testFlag("run").(string), "/")
}

// runApart gives each test a process, with as many at once as would otherwise share one. Under the race detector,
// the links and clients of thirty groups in one process held each other up for seconds.
func runApart() error {
	self := must(os.Executable())
	names, err := exec.Command(self, "-test.list", cmp.Or(testFlag("run").(string), ".")).Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	flags := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(f string) bool { return strings.HasPrefix(f, "-test.testlogfile=") })
	var tests errgroup.Group
	tests.SetLimit(testFlag("parallel").(int))
	listed := strings.Fields(string(names))
	for _, name := range listed {
		if name != runsAlone && !strings.HasPrefix(name, "Benchmark") {
			tests.Go(func() error { return runOne(self, flags, name) })
		}
	}
	err = tests.Wait()
	if slices.Contains(listed, runsAlone) {
		err = errors.Join(err, runOne(self, flags, runsAlone))
	}
	return err
}

// runsAlone is the test that allows no election, although its members have the usual timeout.
const runsAlone = "TestRollingRestartFailsNoCall"

func runOne(self string, flags []string, name string) error {
	runtime.LockOSThread() // the child dies with this thread
	cmd := exec.Command(self, append(slices.Clip(flags), "-test.run=^"+name+"$")...)
	cmd.Env = append(os.Environ(), apartEnv+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.CombinedOutput()
	os.Stdout.Write(out)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
