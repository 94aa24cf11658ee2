package topology

import (
	"slices"
	"strings"
	"testing"
)

func TestMistakesInTheLedgersAreNamed(t *testing.T) {
	for want, change := range map[string][2]string{
		"2 of the 3 ledgers are in site a": {"b-ledger, site: b", "b-ledger, site: a"},
		"catalog":                          {`, catalog: "10.2.9.1:2"`, ""},
		"b-ledger cannot listen":           {"10.2.9.1:2", "10.2.9.1:1"},
		"such as 4TB":                      {"capacity: 4TB", "capacity: 4MB"},
		"use 256MiB or more":               {"capacity: 4TB", "capacity: 4TB\n  memory: 32MB"},
		"give the same number":             {`a-ledger, site: a, addr: "10.1.9.1:1", catalog: "10.1.9.1:2"`, `"a-ledger{1..257}", site: a, addr: "h:{1..257}", catalog: "i:{1..257}"`},
	} {
		if _, err := Parse("c.yaml", []byte(strings.Replace(small, change[0], change[1], 1))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", change[1], err, want)
		}
	}
}

// New ledgers would show an empty catalog, and every stripe would look like garbage.
func TestARunningClusterCannotGainOrLoseItsLedgers(t *testing.T) {
	old, _, _ := strings.Cut(small, "ledgers:")
	if _, err := Parse("c.yaml", []byte(old)); err == nil || !strings.Contains(err.Error(), "regrow migrate") {
		t.Errorf("a file without them gives %v", err)
	}
	in, err := Edition{}.Next(old).Parse() // as an earlier release signed it
	if err != nil {
		t.Fatal(err)
	}
	on := mustParse(t, small)
	for _, d := range [][]Difference{Compare(in, on), Compare(on, in)} {
		if !slices.ContainsFunc(d, func(d Difference) bool { return d.Fixed }) {
			t.Errorf("%+v", d)
		}
	}
	if in.Stamp().Check(on) != nil || on.Ledgers.Memory != DefaultLedgerMemory {
		t.Errorf("%+v", on.Ledgers)
	}
}

// No status reports a spare group, so `regrow maintenance` would always find it short of a majority.
func TestOnlyTheMapTheLogAndTheLedgersNeedAMajority(t *testing.T) {
	c := mustParse(t, small)
	q := c.Quorums()
	if len(q) != 3 || q[0].Name != MapGroup || q[1] != c.LogGroup() || q[2].Name != LedgersGroup {
		t.Errorf("the quorums are %+v", q)
	}
	if spare := c.SpareGroups(); len(spare) == 0 || len(spare) != len(c.Groups)-2 || spare[0].Name == LedgersGroup {
		t.Errorf("the spare groups are %+v", spare)
	}
	c.Ledgers = Ledgers{}
	if !slices.Equal(c.Quorums(), c.Groups) || len(c.SpareGroups()) > 0 {
		t.Errorf("before the migration, the quorums are %+v", c.Quorums())
	}
}
