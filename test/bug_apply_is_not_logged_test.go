package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// "Every command that can change a cluster is sent to all its gateways." Given only FILE, apply finds the cluster beside it.
func TestApplyWithOnlyItsFileIsLogged(t *testing.T) {
	bug.Known(t, "apply_is_not_logged")
	if os.Getenv("REGROW_CLUSTER") != "" {
		t.Skip("REGROW_CLUSTER names the cluster")
	}
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m")
	file := filepath.Join(c.Dir, "cluster.yaml")
	text, err := os.ReadFile(file)
	c.Must(err)
	c.Must(os.WriteFile(file, bytes.Replace(text, []byte("grace_period: 1m0s"), []byte("grace_period: 40s"), 1), 0o644))
	out, err := labtest.Regrow(t, "apply", file, "--yes")
	if c.Must(err); !bytes.Contains(out, []byte("Applied version 2")) {
		t.Fatalf("apply said:\n%s", out)
	}
	c.Run("repair", "pause")

	logged := c.Run("log", "commands")
	if !bytes.Contains(logged, []byte("regrow repair pause")) {
		t.Fatalf("no command is logged:\n%s", logged)
	} else if !bytes.Contains(logged, []byte("regrow apply")) {
		t.Errorf("the grace period was shortened, and the log of commands has only:\n%s", logged)
	}
}
