package topology_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestNothingRunsWithTheSitesReordered(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "12", "--rtt", "0")
	file := filepath.Join(c.Dir, "cluster.yaml")
	right, err := os.ReadFile(file)
	c.Must(err)
	a, b, next := bytes.Index(right, []byte("  - name: a\n")), bytes.Index(right, []byte("  - name: b\n")), bytes.Index(right, []byte("  - name: c\n"))
	wrong := filepath.Join(t.TempDir(), "reordered.yaml")
	c.Must(os.WriteFile(wrong, bytes.Join([][]byte{right[:a], right[b:next], right[a:b], right[next:]}, nil), 0o600))
	if out, err := c.Try("apply", wrong, "--yes"); err == nil || !strings.Contains(string(out), "a, b, c, d") {
		t.Errorf("apply: %v\n%s", err, out)
	}

	// What is left is to begin again at version 1, with the same keys.
	keys := pki.Beside(wrong)
	c.Must(os.CopyFS(string(keys), os.DirFS(string(c.PKI()))))
	c.Must(os.Remove(pki.EditionFile(keys)))
	_, err = labtest.Regrow(t, "init", "--cluster", wrong)
	c.Must(err)
	refuses := func(args ...string) {
		t.Helper()
		_, err := labtest.Regrow(t, args...)
		if err == nil || !strings.Contains(err.Error(), "made with the sites a, b, c, d") {
			t.Errorf("%s: got %v", args, err)
		}
	}
	for _, role := range []string{"node", "gateway", "healer", "meta"} {
		p := c.Processes(role, "c")[0]
		c.Lab("kill", p.Name)
		refuses(role, "--name", p.Name, "--dir", p.Dir, "--pki", string(keys))
		c.Lab("start", p.Name)
	}
	refuses("drain", c.Nodes("a")[0], "--cluster", wrong)
}
