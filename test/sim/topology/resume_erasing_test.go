package topology_test

import (
	"regexp"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestErasingIsResumedByTheNewestTopology(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --node-capacity 1GB", func(t *testing.T, c *labtest.Cluster) {
		older := fixture.CopyOperatorsFolder(t, c)()
		was, capacity := older.Cluster().Edition.Version, regexp.MustCompile(`, capacity: \w+`)
		c.Must(applyToSimulated(t, c, func(text string) string { return capacity.ReplaceAllString(text, ", capacity: 2GB") }))
		if _, err := fixture.CaughtUp(t, older).ResumeErasing(t.Context(), ""); err != nil || older.Cluster().Edition.Version == was {
			t.Errorf("it went by version %d: %v", was, err)
		}
	})
}
