package bug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const outcome = "REGROW_TEST_MARKED"

// TestMarked is the subject of the next test, and does nothing without it.
func TestMarked(t *testing.T) {
	if os.Getenv(outcome) == "" {
		return
	}
	Known(t, "example")
	switch os.Getenv(outcome) {
	case "fails":
		t.Fatal("the bug showed")
	case "skips":
		t.SkipNow()
	}
}

func TestAMarkedTestRunsAndIsReported(t *testing.T) {
	for _, c := range []struct {
		mode, outcome, says string
		fails               bool
	}{
		{"", "fails", "the bug showed", false},
		{"", "passes", "PASSED", false},
		{"", "skips", "no verdict", true},
		{"1", "fails", "the bug showed", true},
		{"1", "passes", "--- PASS", false},
		{"skip", "fails", "left out", false},
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run", "^TestMarked$")
		cmd.Env = append(os.Environ(), mode+"="+c.mode, outcome+"="+c.outcome)
		out, err := cmd.CombinedOutput()
		if (err != nil) != c.fails || !strings.Contains(string(out), c.says) {
			t.Errorf("%+v: %v\n%s", c, err, out)
		}
	}
}
