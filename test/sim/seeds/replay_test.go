package seeds_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

// replayed makes the test below run one simulation, and not compare several.
const replayed = "REGROW_TEST_REPLAYED"

var fingerprint = regexp.MustCompile(`the network carried [1-9]\d{3,} messages with the fingerprint \w+`)

func TestASeedReplaysEveryMessageOnAnyMachine(t *testing.T) {
	if os.Getenv(replayed) != "" {
		labtest.Simulate(t, "--nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4", loseANodeAndALedgerUnderLoad)
		return
	}
	if !labtest.Replays() {
		t.Skip("Simulations do not replay exactly with Go's ordinary scheduler. See test/scheduler/flags.")
	}
	t.Parallel()
	run := func(seed uint64, settings ...string) string {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", t.Name())
		cmd.Env = append(append(os.Environ(), replayed+"=1", fmt.Sprint("REGROW_TEST_SEED=", seed)), settings...)
		out, err := cmd.CombinedOutput()
		if err != nil || !fingerprint.Match(out) {
			t.Fatalf("with seed %d and %q: %v\n%s", seed, settings, err, out)
		}
		return string(fingerprint.Find(out))
	}
	elsewhere := filepath.Join(t.TempDir(), "a folder with a longer name")
	if err := os.Mkdir(elsewhere, 0o700); err != nil {
		t.Fatal(err)
	}
	seed := labtest.RunSeed(t)
	first := run(seed)
	if again := run(seed, "TMPDIR="+elsewhere, "GOMAXPROCS=1", "GOGC=37", "TZ=Asia/Tokyo"); again != first {
		t.Errorf("in one run %s, and in the next %s", first, again)
	}
	if other := run(seed + 1); other == first {
		t.Errorf("with another seed, too, %s", other)
	}
}

func loseANodeAndALedgerUnderLoad(_ *testing.T, c *labtest.Cluster) {
	c.Fill(4e6, labtest.Mixed)
	traffic := c.Load(c.Clients)
	lost := []string{c.Nodes("b")[0], c.Processes("ledger", "a")[0].Name}
	c.Lab("destroy", lost...)
	c.Lab("start", lost...)
	c.Healed()
	traffic.Stop()
	c.Verify(c.Clients)
}
