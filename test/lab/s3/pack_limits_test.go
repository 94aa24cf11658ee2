package s3_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A change of the code takes effect with no restart. A narrow code has larger fragments for the same stripe, so packs of
// parts must shrink with it, or no node takes them.
func TestUploadsInPartsGoOnAfterTheCodeIsNarrowed(t *testing.T) {
	c := labtest.Start(t, "--sites=3", "--nodes-per-site=10", "--racks-per-site=5", "--gateways-per-site=1", "--profile=rs",
		"--node-memory=512MB", "--rtt=0", "--link=0")
	file := filepath.Join(c.Dir, "cluster.yaml")
	text, err := os.ReadFile(file)
	c.Must(err)
	text = regexp.MustCompile(`fragments_per_site: \d+`).ReplaceAll(text, []byte("fragments_per_site: 3"))
	c.Must(os.WriteFile(file, text, 0o600))
	c.Run("apply", file, "--yes")
	c.Await("all run the new version, and none waits for a restart", fixture.AllRun(2))
	c.Eventually("a whole object is written", func() error {
		return c.Clients[0].Put(t.Context(), load.Object{Key: "whole", Size: 64 << 20})
	})

	// On a starved machine the parts may not come together, so there are several uploads.
	for _, key := range []string{"a", "b", "c"} {
		o := load.Object{Key: key, Size: 64 << 20, Parts: load.Together}
		if err := c.Clients[0].Put(t.Context(), o); err != nil {
			t.Fatalf("an upload in parts fails, with no fault in the cluster: %v", err)
		}
		c.Must(c.Clients[1].Get(t.Context(), o))
	}
}
