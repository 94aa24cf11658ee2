//go:build planted

// The tag shows that the tests catch each planted bug: all 50 at 986c76e, with one test replaced. It is off because it builds and runs a test anew for each.
// Use it after changing those tests. See journal/simulator.md.

package planted

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

func TestEveryBugIsCaught(t *testing.T) {
	for _, b := range slices.Concat(bugs, timingBugs, schedulingBugs) {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			source, err := filepath.Abs(filepath.Join(root, b.file))
			planted, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
			text, _ := json.Marshal(map[string]any{"Replace": map[string]string{source: planted}})
			err = errors.Join(err, os.WriteFile(planted, []byte(b.plant(t)), 0o600), os.WriteFile(overlay, text, 0o600))
			if err != nil {
				t.Fatal(err)
			}
			cmd := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-run", b.test, b.folder(t))
			// In the environment, the overlay also reaches the binary that a test builds for its lab.
			cmd.Dir = root
			cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay, "TMPDIR="+dir)
			out, err := cmd.CombinedOutput()
			at := regexp.MustCompile(b.says).FindIndex(out)
			if err == nil || at == nil {
				t.Fatalf("%s did not fail with %q:\n%s", b.test, b.says, out)
			}
			t.Logf("%s: %.600s", b.test, out[at[0]:])
		})
	}
}
