package keys

import (
	"os"
	"testing"
)

// Run checks every answer that it times.
func TestASmallRun(t *testing.T) {
	dir := t.TempDir()
	r, err := Run(t.Context(), Options{
		Keys: 3000, Groups: 2, Samples: 1, Project: 30_000, Dir: dir, Progress: func(string, int, int) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Empty) != len(r.Loaded) || r.DiskPerKey < 100 || r.Projection.Groups != 20 {
		t.Fatalf("%+v", r)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Fatalf("%d files were left behind", len(left))
	}
}
