package topology

import (
	"strings"
	"testing"
	"time"
)

func TestOtherSpellingsGiveTheSameCluster(t *testing.T) {
	want := mustParse(t, small)
	for _, c := range [][2]string{
		{"version: 1", "\ufeff---\nversion: 1.0"},
		{"\n", " \r\n"},
		{"rate: 1Gbit", "rate: 1 Gbps"},
		{"15TB", "15 000 GB"},
		{"links:", "timing: {grace_period: 7d, dead_after: 15 min, audit_every: 1 day}\nlinks:"},
		{small, small + "---\n# nothing more\n"},
	} {
		if !strings.Contains(small, c[0]) {
			t.Fatalf("the sample has no %q", c[0])
		}
		if differences := Compare(want, mustParse(t, strings.ReplaceAll(small, c[0], c[1]))); len(differences) > 0 {
			t.Errorf("with %q: %+v", c[1], differences)
		}
	}
}

// The values are those that release 0.1.1 reads.
func TestASignedTopologyKeepsItsMeaning(t *testing.T) {
	rate := func(c *Cluster) any { return c.Links[1][0].Rate }
	for _, c := range []struct {
		old, new string
		of       func(*Cluster) any
		want     any
	}{
		{"rate: 1Gbit", "rate: 2,5Gbit", rate, int64(3125e6)},
		{"rate: 1Gbit", "rate: 40G", rate, int64(40e9)},
		{"rate: 1Gbit", "rate: 40", rate, int64(40)},
		{"links:", "node_memory: 1,5GB\nlinks:", func(c *Cluster) any { return c.NodeMemory }, int64(15e9)},
		{"links:", "cache: 0.5\nlinks:", func(c *Cluster) any { return c.CacheBytes }, int64(0)},
		{"links:", "hour_worth: 0x1p4\nlinks:", func(c *Cluster) any { return c.HourWorth }, 16.0},
		{"links:", "region: us east\nlinks:", func(c *Cluster) any { return c.Region }, "us east"},
		{"2GiB}", "15}", func(c *Cluster) any { return c.Process("c-n1").Capacity }, int64(15)},
		{"10.2.1.{1..12}", "10.2.1.{251..262}", func(c *Cluster) any { return c.Process("b-n12").Addr }, "10.2.1.262:7400"},
		{small, small + "---\ntiming: {dead_after: 1h}\n", func(c *Cluster) any { return c.Timing.DeadAfter }, 15 * time.Minute},
	} {
		text := strings.Replace(small, c.old, c.new, 1)
		if _, err := Parse("c.yaml", []byte(text)); err == nil {
			t.Errorf("%q is accepted when typed", c.new)
		}
		if signed, err := (Edition{Text: text}).Parse(); err != nil {
			t.Errorf("with %q: %v", c.new, err)
		} else if got := c.of(signed); got != c.want {
			t.Errorf("with %q: got %v, want %v", c.new, got, c.want)
		}
	}
}

func agree[T comparable](t *testing.T, q quantity[T], text string) {
	now, refusedNow := q.typed(text)
	before, refusedBefore := q.signed(text)
	if refusedNow == nil && refusedBefore == nil && now != before {
		t.Errorf("%q meant %v, and now means %v", text, before, now)
	}
}

func FuzzNoSpellingChangesItsMeaning(f *testing.F) {
	for _, text := range []string{"9.6PB", "1,500,000 kB", "1.5 Mbit/s", "1,234.5Gibit", "1h0.5m", "1_000", "010", "1e-3", "15Tb", "1Ebit"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		agree(t, sizes, text)
		agree(t, speeds, text)
		agree(t, durations, text)
		agree(t, numbers, text)
		agree(t, integers, text)
	})
}
