package labtest

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// ownCores has the cores of each test that holds a lab's place. Linux may share a core out by session, and each process of a lab
// is one. So a busy lab would starve whatever ran on the same cores.
var ownCores sync.Map

// busyCores names a file in which test/run lists, with commas, the cores of the unit tests. It removes that when they have ended.
var busyCores = os.Getenv("REGROW_TEST_BUSY_CORES")

// allowedCores numbers those on which this process may run.
func allowedCores(t *testing.T) (cores []string) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		t.Fatal(err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}

// shareOut divides the cores evenly. Two shares overlap only if there are more of them than cores.
func shareOut(cores []string, count int) (shares [][]string) {
	for i := range count {
		first := i * len(cores) / count
		shares = append(shares, cores[first:max((i+1)*len(cores)/count, first+1)])
	}
	return shares
}

func takenByOthers(cores []string) bool {
	list, _ := os.ReadFile(busyCores) // with no file, none is
	busy := strings.Split(strings.TrimSpace(string(list)), ",")
	return slices.ContainsFunc(cores, func(core string) bool { return slices.Contains(busy, core) })
}

// OnOwnCores confines a command, and all that it starts, to the cores of the test's lab.
func OnOwnCores(t *testing.T, command []string) []string {
	cores, reserved := ownCores.Load(t)
	if !reserved {
		return command
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(cores.([]string), ",")}, command...)
}
