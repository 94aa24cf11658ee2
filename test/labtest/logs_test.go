package labtest

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheLogsOfALabAreMergedByTime(t *testing.T) {
	c := &Cluster{t: t, Dir: t.TempDir()}
	c.Must(os.Mkdir(filepath.Join(c.Dir, "logs"), 0o700))
	for name, text := range map[string]string{"a.log": "time=1 a\ntime=3 a\ntime=5 a\n", "b.log": "time=2 b\ntime=4 b\n"} {
		c.Must(os.WriteFile(filepath.Join(c.Dir, "logs", name), []byte(text), 0o600))
	}
	if got, want := c.lastLines(3), "time=3 a\ntime=4 b\ntime=5 a"; got != want {
		t.Errorf("the last lines are %q, want %q", got, want)
	}
}
