package labtest

import (
	"crypto/rand"
	_ "embed"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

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
	settings := seedVariable + "=" + seed
	if histories := os.Getenv("REGROW_TEST_SEEDS"); histories != "" {
		settings += " REGROW_TEST_SEEDS=" + histories
	}
	t.Logf("to repeat this: %s go test -count=1 ./%s -run '%s'", settings, folder, strings.ReplaceAll(runPattern(t), "'", `'\''`))
}

// seedSecrets has this process make the same S3 keys in every run. The root key decides the numbers of the stripes.
func seedSecrets(seed random.Seed) { rand.Reader = seededReader{seed.Rand()} }

type seededReader struct{ *mathrand.Rand }

func (r seededReader) Read(b []byte) (int, error) {
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return len(b), nil
}
