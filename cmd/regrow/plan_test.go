package main

import (
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
)

func TestPlanTakesTheClusterThatTheEnvironmentNames(t *testing.T) {
	const small = "../../internal/cluster/topology/testdata/small.yaml"
	planned := func(variable string, args ...string) (nodes int, _ error) {
		t.Setenv(clusterVariable, variable)
		var c planCmd
		if _, err := kong.Must(&c).Parse(args); err != nil {
			return 0, err
		}
		cluster, err := c.load()
		if err != nil {
			return 0, err
		}
		return len(cluster.Sites[0].Nodes), nil
	}
	absent := filepath.Join(t.TempDir(), "absent.yaml")
	want, err := planned(absent, "--cluster", small)
	if err != nil {
		t.Fatalf("the flag must win: %v", err)
	}
	if got, err := planned(small); got != want || err != nil {
		t.Errorf("it plans %d nodes a site, and the file has %d: %v", got, want, err)
	}
	if _, err := planned(absent); err == nil {
		t.Error("it plans something else for a file that is missing")
	}
	if got, err := planned(""); got == want || err != nil {
		t.Errorf("with no file it plans %d nodes a site, and not the example: %v", got, err)
	}
}
