package s3_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Only the lab's folder is changed, and the console is stopped once it has run for a while.
func TestTheDocumentedLinesWorkWithDebiansCLI(t *testing.T) {
	t.Parallel()
	for _, document := range []string{"README.md", "docs/lab.md"} {
		t.Run(document, func(t *testing.T) {
			labtest.Reserve(t)
			home := t.TempDir()
			dir := filepath.Join(home, "lab")
			if err := os.Symlink(labtest.Binary(t), filepath.Join(home, "regrow")); err != nil {
				t.Fatal(err)
			}
			defer labtest.Regrow(t, "lab", "down", "--dir", dir)
			script := strings.ReplaceAll(fixture.LabLines(t, document), "/tmp/lab", dir)
			script = regexp.MustCompile(`\./regrow console .*`).ReplaceAllString(script, `timeout 5 $0 || [ $$? = 124 ]`)
			cmd := exec.CommandContext(t.Context(), "bash", "-ec", script)
			cmd.Dir = home
			// A line that forgot the endpoint must fail here, and not reach AWS.
			cmd.Env = []string{"HOME=" + home, "PATH=" + home + ":/usr/bin:/bin", "HTTPS_PROXY=http://127.0.0.1:1", "AWS_MAX_ATTEMPTS=1"}
			if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "make_bucket: images") {
				t.Fatalf("%v:\n%s", err, out)
			}
		})
	}
}
