package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/forecast"
)

func TestTheStarterFilesLedgersHoldTenBillionObjects(t *testing.T) {
	text := strings.Replace(string(deploy.ClusterFile), "small_objects: 140000000", "small_objects: 10000000000", 1)
	for capacity, fits := range map[string]bool{"4TB": true, "2TB": false} {
		c, err := topology.Parse("cluster.yaml", []byte(strings.Replace(text, "capacity: 4TB", "capacity: "+capacity, 1)))
		if err != nil {
			t.Fatal(err)
		}
		f, err := forecast.Make(c)
		if err != nil {
			t.Fatal(err)
		}
		warned := slices.ContainsFunc(f.Warnings, func(w string) bool { return strings.Contains(w, "ledger's capacity") })
		if l := f.Ledgers; warned == fits || l.Count != 5 || l.Objects < 10e9 || fits && l.MostObjects < 2*10e9 {
			t.Errorf("with %s: %+v, and %q", capacity, l, f.Warnings)
		}
	}
}
