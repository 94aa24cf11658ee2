package topology

import (
	"crypto/rand"
	_ "embed"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/deploy"
)

//go:embed testdata/small.yaml
var small string

func mustParse(t testing.TB, text string) *Cluster {
	t.Helper()
	c, err := Parse("c.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestParse(t *testing.T) {
	c := mustParse(t, small)
	for _, want := range []Process{
		{Name: "a-n09", Role: Node, Addr: "host2.a:7002", ID: NodeIDOf("a-n09"), Rack: "r1", Capacity: 15e12},
		{Name: "b-n12", Role: Node, Site: 1, Addr: "10.2.1.12:7400", ID: NodeIDOf("b-n12"), Rack: "r1", Capacity: 15e12, DiskRate: 200e6},
		{Name: "a-gw2", Role: Gateway, Addr: "10.1.0.2:7401", S3Addr: "0.0.0.0:9000"},
		{Name: "cat2-c", Role: Meta, Site: 2, Addr: "10.3.2.2:2379", PeerAddr: "10.3.2.2:2380"},
	} {
		if got := c.Process(want.Name); got == nil || *got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if c.Node(NodeIDOf("c-n3")) != c.Site("c").Nodes[2] || c.Node(0) != nil {
		t.Error("Node does not find nodes by id")
	}
	if g := c.Groups; len(g) != 3 || len(g[0].Endpoints) != 1 || g[2].Name != "cat2" || g[2].Members[1].Name != "cat2-b" {
		t.Errorf("wrong groups: %+v", g)
	}
	if l := c.Links; l[0][2] != (Link{125e6, 0.09}) || l[2][0] != (Link{125e6, 0.02}) || l[1][1] != (Link{}) {
		t.Errorf("wrong links: %v", l)
	}
}

func TestAScheduleOfBackupsStillParses(t *testing.T) {
	mustParse(t, small+"\nbackups: {every: 24h, keep: 7, dir: /mnt/backups}\n")
}

func TestTheExampleStatesTheRealDefaults(t *testing.T) {
	var bare []string
	for line := range strings.Lines(string(deploy.ClusterFile)) {
		if !strings.Contains(line, "(default)") {
			bare = append(bare, line)
		}
	}
	settings := func(c *Cluster) string {
		return fmt.Sprint(c.Region, c.Profile, c.PerSite, c.Extra, c.Links, c.Timing, c.RepairShare, c.ScrubRate)
	}
	stated, implied := mustParse(t, string(deploy.ClusterFile)), mustParse(t, strings.Join(bare, ""))
	if settings(stated) != settings(implied) {
		t.Errorf("stated:  %s\nimplied: %s", settings(stated), settings(implied))
	}
	if days := float64(15e12/implied.ScrubRate) / (24 * 3600); days < 11 || days > 13 {
		t.Errorf("the scrub takes %.1f days for 15 TB", days)
	}
	if want := (Timing{15 * time.Minute, 15 * time.Minute, time.Hour, 6 * time.Hour, 7 * 24 * time.Hour, 24 * time.Hour, 24 * time.Hour}); implied.Timing != want {
		t.Errorf("timing is %v, want %v", implied.Timing, want)
	}
}

// collidingNames finds two names with one node id, which takes about 80,000 tries.
func collidingNames() (string, string) {
	seen := map[NodeID]string{}
	for {
		name := "n" + strings.ToLower(rand.Text())
		if other, ok := seen[NodeIDOf(name)]; ok {
			return other, name
		}
		seen[NodeIDOf(name)] = name
	}
}

func TestErrorsNameTheLineAndTheFix(t *testing.T) {
	first, second := collidingNames()
	collision := fmt.Sprintf(`2GiB}, {name: %s, addr: "x:1", capacity: 1GB}, {name: %s, addr: "x:2", capacity: 1GB}`, first, second)
	for _, c := range []struct{ old, new, where, says string }{
		{"version: 1", "version: 2\nfuture: x", ":1:", "upgrade regrow"},
		{"version: 1", "", ":2:", "add one, such as version: 1"},
		{"profile: mbr", "profil: mbr", ":3:", `unknown setting "profil"`},
		{"profile: mbr", "profile: raid", ":3:", "hybrid"},
		{"profile: mbr", "profile: MBR", ":3: no profile is called", "choose one of"},
		{"profile: mbr", "name: again", ":3:", "set twice"},
		{"profile: mbr", "repair_share: 50", ":3:", "such as 0.5"},
		{"profile: mbr", "timing: {dead_after: 15}", ":3:", "such as 30s"},
		{"rate: 1Gbit", "rate: 1Gb", ":5:", "bits or bytes"},
		{"to: c,", "to: z,", ":7:", `no site named "z"`},
		{"0.09", "NaN", ":7:", "does not begin with a number"},
		{"{7001..7012}", "{7001..7013}", ":14:", "equally long"},
		{"- name: b\n", "- name: a\n", ":15:", "two sites"},
		{"name: b-gw", "name: a-gw2", ":17:", "on line 10"},
		{"name: b-gw", "name: admin", ":17:", "kept for operators"},
		{"name: b-gw", "name: ../up", ":17:", "cannot be a name"},
		{`"10.2.0.1:7402"`, `"10.2.0.1:9000"`, ":18:", "because b-gw (line 17) does"},
		{`"10.2.0.1:7402"`, `"10.2.0.1"`, ":18:", "write host:port"},
		{`"10.2.0.1:7402"`, `"0.0.0.0:7402"`, ":18:", "cannot dial"},
		{"10.2.1.{1..12}", "10.2.1.1", ":21:", "ranges of the same length"},
		{`"c-n{1..12}", addr: "10.3.1.{1..12}`, `"c-n{1..9}", addr: "10.3.1.{1..9}`, ":22:", "has 9 nodes"},
		{`"c-n{1..12}", addr: "10.3.1.{1..12}`, `"c-n{1..999999}", addr: "h{1..999999}`, ":27:", "more than 20000"},
		{`healers: [{name: c-healer, addr: "[fd00::3]:7402"}]`, "", ":22:", "no healer"},
		{"2GiB}", "lots}", ":27:", "like 15TB"},
		{"2GiB}", collision, ":27:", "same node id"},
		{"https://etcd", "etcd", ":30:", "not an endpoint"},
		{"site: c,", "site: b,", ":32:", "would not survive"},
		{`"cat{1..2}"`, `"cat{1..3}"`, ":34:", "range of the groups' name"},
		{"version: 1", "version: 0.2", ":1:", "so write 1"},
		{"rate: 1Gbit", "rate: 2,5Gbit", ":5:", "as 2.5Gbit"},
		{"rate: 1Gbit", "rate: 40G", ":5:", "write 40Gbit or 40GB"},
		{"profile: mbr", "node_memory: 1,5GB", ":3:", "as 1.5GB"},
		{"profile: mbr", "repair_share: 50%", ":3:", "0.5 for 50%"},
		{"profile: mbr", "region: us east", ":3:", "cannot sign"},
		{"profile: mbr", "---\nprofile: mbr", ":3:", "second YAML document"},
		{"profile: mbr", "# Z\xfcrich", "c.yaml:", "UTF-8"},
		{"0.09", "0,09", ":7:", "the comma in 0,09 ends the value of price_per_gb"},
		{"2GiB}", "1,5TB}", ":27:", "the comma in 1,5TB ends the value of capacity"},
		{"2GiB}", "15}", ":27:", "has no unit"},
		{"2GiB}", "15kB}", ":27:", "holds nothing"},
		{"10.2.1.{1..12}", "10.2.1.{251..262}", ":21:", "10.2.1.256 is not an IP address"},
		{"10.2.1.{1..12}", "10.2.1.{01..12}", ":21:", "no leading zeros"},
		{"10.2.1.{1..12}", "10.2.{1..12}", ":21:", "four numbers"},
		{"10.2.1.{1..12}", "10.2.1.{1-12}", ":21:", "braces that are no range"},
		{"links:", "links: [", ":5:", "check the indentation"},
		{"    proxy:", "   proxy:", ":16:", "check the indentation"},
		{"    proxy:", "     proxy:", ":16:", "check the indentation"},
		{"    proxy:", "\tproxy:", ":16:", "no tabs"},
		{"  catalog:", " catalog:", ":31:", "check the indentation"},
		{"    - {name: c-ledger", "   - {name: c-ledger", ":42:", "check the indentation"},
		{`"10.2.0.1:7402"}]`, `"10.2.0.1:7402"}`, ":18:", "did not find expected ',' or ']'"},
		{"capacity: *disk", "capacity: *dsk", ":21:", "unknown anchor"},
		{"capacity: *disk", "<<: *disk", ":21:", "must name other settings"},
		{"capacity: *disk", "<<: {capacity: 1TB}, <<: {metrics: x}", ":21:", "set twice"},
	} {
		_, err := Parse("c.yaml", []byte(strings.Replace(small, c.old, c.new, 1)))
		message, _, _ := strings.Cut(fmt.Sprint(err), "\n")
		if !strings.Contains(message, c.where) || !strings.Contains(message, c.says) {
			t.Errorf("with %s: got %q, want %s and %q", c.new, message, c.where, c.says)
		}
	}
}

func TestAliasesCannotBlowUp(t *testing.T) {
	many := func(s string) string { return strings.Repeat(s+",", 2000) }
	text := "version: 1\nname: x\nsites: [&s {name: a, racks: [&r {name: r, nodes: [&n {name: n}," +
		many("*n") + "]}," + many("*r") + "]}" + strings.Repeat(",*s", MaxSites-1) + "]"
	if _, err := Parse("c.yaml", []byte(text)); err == nil || strings.Count(err.Error(), "\n") >= maxProblems {
		t.Errorf("got %v", err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(small))
	f.Add([]byte("version: 1\nname: &a [*a]\nsites: [~, 1, {}]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse("c.yaml", text)
		if err != nil {
			if !strings.HasPrefix(err.Error(), "c.yaml:") {
				t.Fatalf("the error does not name the file: %v", err)
			}
			return
		}
		if len(c.Sites) < 3 || len(c.Links) != len(c.Sites) || len(c.Groups) < 2 || c.Name == "" {
			t.Fatalf("took an incomplete cluster: %+v", c)
		}
		for _, p := range c.Processes() {
			if c.Process(p.Name) != p || !nameSyntax.MatchString(p.Name) || p.Addr == "" || int(p.Site) >= len(c.Sites) ||
				p.Role == Node && (c.Node(p.ID) != p || p.Capacity <= 0 || p.Rack == "") {
				t.Fatalf("took a bad process: %+v", p)
			}
		}
	})
}

func BenchmarkParse1200Nodes(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		mustParse(b, string(deploy.ClusterFile))
	}
}

func TestAddsKeys(t *testing.T) {
	const was = "a: 1\nlist: [{b: c}]\n"
	for is, want := range map[string]bool{"list: [{b: 2}, {a: x}] # d: 1": false, "a: 1\nc: 1": true, "list: [{b: {d: 1}}]": true} {
		if AddsKeys(was, is) != want {
			t.Errorf("%q: want %t", is, want)
		}
	}
}

func TestAMergeKeyStandsForTheSettingsThatItNames(t *testing.T) {
	merged := strings.NewReplacer(
		`[{name: "a-n{08`, `[&node {name: "a-n{08`,
		`[{name: "b-n{1..12}"`, `[&fast {<<: *node, name: "b-n{1..12}"`, "capacity: *disk, ", "",
		`capacity: 2GiB}`, `<<: [{capacity: 2GiB}, *fast]}`,
	).Replace(small)
	spelt := strings.Replace(small, "capacity: 2GiB}", "capacity: 2GiB, disk_rate: 200MB}", 1)
	if differences := Compare(mustParse(t, spelt), mustParse(t, merged)); len(differences) > 0 {
		t.Errorf("it differs from the file that spells them out: %+v", differences)
	}
	if !AddsKeys(spelt, merged) {
		t.Error("it could be applied while a release runs that cannot read it")
	}
	if _, err := Parse("c.yaml", []byte("&all {<<: *all}")); err == nil {
		t.Error("a mapping that is merged into itself is taken")
	}
}

func TestALinksRateWithNoUnitIsDoubted(t *testing.T) {
	for rate, want := range map[string]string{
		"40000000000": "[c.yaml:5: the rate 40000000000 has no unit, so it is taken for bytes: 40 GB/s, or 320 Gbit/s. " +
			"If you mean bits, write 40000000000bit]",
		"40000000000B": "[]", "40Gbit": "[]", "0": "[]",
	} {
		if got := fmt.Sprint(Doubts("c.yaml", []byte(strings.Replace(small, "1Gbit", rate, 1)))); got != want {
			t.Errorf("%s: got %s", rate, got)
		}
	}
}
