package topology_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Every volume has a fragment on each of a site's twelve nodes, so two sites that lose three or more cannot repair themselves.
func TestShorterWordsAreKeptAndSurviveWhatTheStatusSays(t *testing.T) {
	t.Parallel()
	for word, tolerance := range map[int]int{5: 8, 2: 6} {
		t.Run(fmt.Sprint(word), func(t *testing.T) {
			flags := fmt.Sprint("--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --fragments-per-word ", word)
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(16e6, load.Sizes{Large: 1e6})
				c.Must(applyToSimulated(t, c, func(text string) string {
					return strings.Replace(text, fmt.Sprint("fragments_per_word: ", word), "fragments_per_word: 10", 1)
				}))
				s := c.Await("a stripe of one long word", func(s *report.Status) bool {
					c.Fill(1e6, load.Sizes{Large: 1e6})
					return s.Healthy && s.StripesByMargin[10] > 0
				})
				if s.ToleratedFailures != tolerance || s.StripesByMargin[tolerance] < 16 {
					t.Fatalf("it tolerates %d failures, with the margins %v", s.ToleratedFailures, s.StripesByMargin)
				}

				erased := slices.Concat(c.Nodes("a")[:tolerance/2], c.Nodes("b")[:tolerance/2])
				c.Lab("destroy", erased...)
				c.AwaitState("dead", erased...)
				c.Verify(c.Clients)
				c.Must(c.Clients.GetEnds(t.Context(), c.Stored, 5000, labtest.Batch).Err())
				if s := c.Status(); s.StripesByMargin[0] < 16 || s.StripesByMargin[-1] > 0 {
					t.Errorf("all can be read, and the stripes by margin are %v", s.StripesByMargin)
				}

				c.Lab("start", erased...)
				c.Healed()
				c.Lab("kill", append(c.Nodes("c"), c.Nodes("d")[:2]...)...) // so that every read needs what was rebuilt
				c.Verify(c.At("a"))
			})
		})
	}
}

const shortWords = "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --fragments-per-word 2"

func TestTheStatusKeepsToTheToleranceOfStoredWordsUnderAnotherProfile(t *testing.T) {
	labtest.Simulate(t, shortWords, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(8e6, load.Sizes{Large: 1e6})
		c.Must(applyToSimulated(t, c, strings.NewReplacer("fragments_per_word: 2\n", "", `profile: "local"`, `profile: "mbr"`).Replace))
		if s := c.Await("the new profile", func(s *report.Status) bool { return s.Healthy && s.Profile == "mbr" }); s.ToleratedFailures > 6 {
			t.Errorf("it tolerates %d failures, with the margins %v", s.ToleratedFailures, s.StripesByMargin)
		}
	})
}

func TestShorterWordsAreRestoredFromTheirFragments(t *testing.T) {
	labtest.Simulate(t, shortWords+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(12e6, load.Sizes{Large: 1e6, SmallShare: 0.5})
		c.Lab("kill", fixture.GatewaysAndHealers(c)...)
		fixture.EraseMembers(c, "")
		erased := append(c.Nodes("a")[:3], c.Nodes("b")[:3]...)
		c.Lab("destroy", erased...)
		c.Lab("start", erased...)
		fixture.RestoreMetadata(c, "--no-backup")
		c.Lab("start", fixture.GatewaysAndHealers(c)...)
		c.Healed()
		c.VerifyAtTolerance("a")
	})
}
