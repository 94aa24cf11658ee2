package labtest

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/regrow-archive/regrow/internal/base/random"
)

// seedVariable gives every cluster other placement, ids and data. It is off so that each run of CI tries the same cases.
// `test/run --soak` sets it to look for bugs, and a failure says how to set it again. See journal/seeds.md.
const seedVariable = "REGROW_TEST_SEED"

// RunSeed is the seed of this run of the tests. It is zero, unless the environment has one.
func RunSeed(t *testing.T) uint64 {
	text := os.Getenv(seedVariable)
	seed, err := strconv.ParseUint(text, 10, 64)
	if text != "" && err != nil {
		t.Fatalf("%s must be a whole number: %v", seedVariable, err)
	}
	return seed
}

// Seed follows from the test's name and the run's seed, so nobody picks one that passes.
func Seed(t *testing.T) random.Seed { return random.Named(t.Name(), RunSeed(t)) }

//go:embed seeds.txt
var failedSeeds string

// runSeeds gives the run's seed. An ordinary run also has those with which the test has ever failed.
func runSeeds(t *testing.T) []string {
	seeds := []string{fmt.Sprint(RunSeed(t))}
	for line := range strings.Lines(failedSeeds) {
		if seed, ours := strings.CutPrefix(strings.TrimSpace(line), t.Name()+" "); ours && os.Getenv(seedVariable) == "" {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// runPattern selects this test alone.
func runPattern(t *testing.T) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
}

// sayHowToRepeat logs a command for the top of the repository.
func sayHowToRepeat(t *testing.T, seed string) {
	here, _ := os.Getwd()
	folder, _ := filepath.Rel(repository(), here)
	command := seedVariable + "=" + seed
	for _, name := range []string{"REGROW_TEST_SEEDS", "REGROW_TEST_BUGS"} {
		if value := os.Getenv(name); value != "" && value != "skip" {
			command += " " + name + "=" + value
		}
	}
	command += " go test"
	if Replays() {
		command += " $(test/scheduler/flags)"
	}
	t.Logf("to repeat this: %s -count=1 ./%s -run '%s'", command, folder, strings.ReplaceAll(runPattern(t), "'", `'\''`))
}

// Replays says whether the tests were built with the runtime of test/scheduler, in which a seed decides every message.
func Replays() bool { return strings.HasSuffix(runtime.Version(), " seeded") }

// seedSecrets has this process make the same keys and nonces in every run. The root key decides the numbers of the stripes.
// Go refuses that to a parallel test, for the sake of the others. But no other runs in this process.
func seedSecrets(seed random.Seed) { cryptotest.SetGlobalRandom(new(testing.T), uint64(seed)) }
