package metrics

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/test/reference"
)

func exportAsGateway(p *Process) {
	two := &topology.Cluster{Sites: []*topology.Site{{Name: "a"}, {ID: 1, Name: "b"}}}
	p.Links(func() *topology.Cluster { return two }, 0, func(topology.SiteID) (int64, int64) { return 0, 0 })
	p.S3()("GetObject", 200, time.Millisecond)
	p.Admission(func() admission.State { return admission.State{} })
	p.Unlogged(func() int64 { return 0 })
	p.Cache(func() report.Cache { return report.Cache{} })
}

// exportAsConsole has a status in which every figure is known, since the others are left out.
func exportAsConsole(p *Process) {
	status := &report.Status{
		Contents: new(report.Contents), Room: new(report.Room),
		StripesByMargin: map[int]int64{10: 1},
		Backlogs:        []report.Backlog{{Name: "pack"}},
		Metadata:        []report.Group{{Name: "map", Quorum: true, Used: 1}},
		Sites:           []report.Site{{Name: "a", Reachable: true, Running: []report.Running{{Runs: report.Runs{Version: "1", Commit: "c"}}}}},
		Links:           []report.Link{{From: "a", To: "b", State: report.LinkUp, Rate: 2, RepairBudget: 1}},
	}
	p.Cluster("t", func() monitor.Sample { return monitor.Sample{Status: status} })
	link := bill.Item{From: "a", To: "b", Causes: map[bill.Cause]bill.Sum{"any": {}}}
	p.Bill("t", func() *bill.Statement { return &bill.Statement{Links: []bill.Item{link}} })
}

func TestTheReferenceHasEveryMetric(t *testing.T) {
	p, page, listed := gateway(), "", map[string]bool{}
	whose := []string{"cluster", "site", "process", "role"}
	for _, section := range []struct {
		title  string
		export func(*Process)
		common []string // labels
	}{
		{"Every process", func(*Process) {}, whose},
		{"Gateways", exportAsGateway, whose},
		{"Ledgers", func(p *Process) { p.Ledger(func() Ledger { return Ledger{} }) }, whose},
		{"The whole cluster, from the console", exportAsConsole, whose[:1]},
	} {
		section.export(p)
		families, err := p.registry.Gather() // sorted by name
		if err != nil {
			t.Fatal(err)
		}
		page += "\n## " + section.title + "\n" + reference.Header("metric", "type", "labels", "meaning")
		for _, family := range families {
			name := family.GetName()
			if listed[name] || !strings.HasPrefix(name, "regrow_") {
				continue
			}
			listed[name] = true
			var labels []string
			for _, label := range family.Metric[0].Label {
				if !slices.Contains(section.common, label.GetName()) {
					labels = append(labels, reference.Code(label.GetName()))
				}
			}
			page += reference.Row(reference.Code(name), strings.ToLower(family.GetType().String()), strings.Join(labels, ", "), family.GetHelp())
		}
	}
	wantEveryNameInTheSource(t, page)
	reference.Check(t, "../../../docs/metrics.md", page)
}

var nameInSource = regexp.MustCompile(`(?:gauge\(|counter\(|NewDesc\(|Name: |Value, )"(\w+)",`)

func wantEveryNameInTheSource(t *testing.T, page string) {
	paths, _ := filepath.Glob("*.go")
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range nameInSource.FindAllStringSubmatch(string(source), -1) {
			if !strings.Contains(page, found[1]+"` |") {
				t.Errorf("%s has the metric %s; have this test export it", path, found[1])
			}
		}
	}
}
