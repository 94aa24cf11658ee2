package meta

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// apartEnv marks a process that runs one test.
const apartEnv = "META_TEST_APART"

func testFlag(name string) any { return flag.Lookup("test." + name).Value.(flag.Getter).Get() }

// runApart gives each test a process, with as many at once as would otherwise share one. A test's process carries
// its group's links, and under the race detector thirty groups in one held up each other's packets for seconds.
func runApart() error {
	self := must(os.Executable())
	pattern, _, _ := strings.Cut(testFlag("run").(string), "/")
	names, err := exec.Command(self, "-test.list", cmp.Or(pattern, ".")).Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	flags := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(f string) bool { return strings.HasPrefix(f, "-test.testlogfile=") })
	var tests errgroup.Group
	tests.SetLimit(testFlag("parallel").(int))
	for name := range strings.FieldsSeq(string(names)) {
		if strings.HasPrefix(name, "Benchmark") {
			continue
		}
		tests.Go(func() error {
			cmd := exec.Command(self, append(slices.Clip(flags), "-test.run=^"+name+"$")...)
			cmd.Env = append(os.Environ(), apartEnv+"=1")
			out, err := cmd.CombinedOutput()
			os.Stdout.Write(out)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return tests.Wait()
}
