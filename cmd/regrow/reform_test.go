package main

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestReformVouchesOnlyForTheGroupsThatItLookedAt(t *testing.T) {
	own := &topology.Group{Name: "map", Endpoints: []string{"http://etcd:2379"}}
	run := &topology.Group{Name: "catalog1", Members: make([]*topology.Process, 3)}
	for _, c := range []struct {
		groups      []*topology.Group
		named       []string
		says, never string
	}{
		{[]*topology.Group{run}, nil, "Every group has a majority", "own etcd"},
		{[]*topology.Group{own}, nil, "Your own etcd has map", "re-formed"},
		{[]*topology.Group{own, run}, nil, "a majority in catalog1,", "Every group"},
		{[]*topology.Group{own, run}, []string{"catalog1"}, "a majority in catalog1,", "map"},
	} {
		if got := describeUnreformed(c.groups, c.named, false); !strings.Contains(got, c.says) || strings.Contains(got, c.never) {
			t.Errorf("it says %q, want %q and not %q", got, c.says, c.never)
		}
	}
}
