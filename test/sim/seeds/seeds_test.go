package seeds_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// planted makes the test below fail, with a message that depends on placement and on the gateways' choices.
const planted = "REGROW_TEST_PLANTED"

var failure = regexp.MustCompile(`(?s)planted: ([^\n]+).*to repeat this: ([^\n]+)`)

func TestAFailureIsRepeatedByTheCommandThatItPrints(t *testing.T) {
	if os.Getenv(planted) != "" {
		labtest.Simulate(t, "--nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4", failWithLayout)
		return
	}
	fail := func(command string) (message, repeat string) {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", command, os.Args[0])
		cmd.Env = append(os.Environ(), planted+"=1")
		out, _ := cmd.CombinedOutput()
		found := failure.FindStringSubmatch(string(out))
		if found == nil {
			t.Fatalf("%s did not fail as planted:\n%s", command, out)
		}
		return found[1], found[2]
	}
	withSeed := func(seed uint64) string { return fmt.Sprintf(`REGROW_TEST_SEED=%d "$0" -test.run %s`, seed, t.Name()) }
	first, repeat := fail(withSeed(labtest.RunSeed(t) + 1))
	if again, _ := fail("cd ../../.. && " + repeat); again != first {
		t.Errorf("%s gives\n%s, and not\n%s", repeat, again, first)
	}
	if other, _ := fail(withSeed(labtest.RunSeed(t) + 2)); other == first {
		t.Errorf("another seed gives the same: %s", other)
	}
}

func failWithLayout(t *testing.T, c *labtest.Cluster) {
	var layout []any
	for i, o := range c.Fresh(4e6, load.Sizes{Large: 1e6}) {
		c.Must(c.Clients[i%len(c.Clients)].Put(t.Context(), o))
		fixture.EditCatalog(c, func(all *catalog.Catalog) error {
			stored, err := all.Lookup(t.Context(), labtest.Bucket, o.Key)
			if err == nil {
				layout = append(layout, c.Map().Volumes[stored.Extents[0].Volume].Nodes)
			}
			return err
		})
	}
	t.Error("planted:", layout)
}
