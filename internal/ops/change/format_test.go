package change

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/release"
)

func TestTheFormatRisesOnlyWhenEveryLiveProcessKnowsIt(t *testing.T) {
	next := report.Runs{Topology: 1, Formats: release.Formats{Oldest: 1, Newest: 2}}
	old := report.Runs{Topology: 1, Formats: release.Formats{Oldest: 1, Newest: 1}}
	firstNode := func(runs report.Runs, state string) func(*report.Site) {
		return func(s *report.Site) {
			s.Nodes[0].State, s.Nodes[0].Dead = state, state == "dead"
			s.Running = append(s.Running, report.Running{Runs: runs, Names: []string{s.Nodes[0].Name}})
		}
	}
	for name, c := range map[string]struct {
		edit  func(*report.Site)
		waits bool
	}{
		"all are upgraded":                {func(*report.Site) {}, false},
		"a node is not":                   {firstNode(old, "up"), true},
		"a node is away":                  {firstNode(report.Runs{}, "maintenance"), true},
		"a node is dead":                  {firstNode(report.Runs{}, "dead"), false},
		"a site is not upgraded":          {func(s *report.Site) { s.Running[0].Runs = old }, true},
		"a site has an earlier topology":  {func(s *report.Site) { s.Running[0].Topology-- }, true},
		"a site's healer does not answer": {func(s *report.Site) { *s = report.Site{} }, true},
	} {
		propose(t, func(p *Proposal) {
			p.Was.Edition.Version = 1
			for _, site := range p.Status.Sites {
				site.Running[0].Runs = next
			}
			c.edit(&p.Status.Sites[1])
			got := NotReadyFor(2, p.Was, &p.Status)
			if (len(got) > 0) != c.waits || slices.Contains(got, p.Was.Sites[1].Nodes[0].Name) != c.waits {
				t.Errorf("if %s, it waits for %v", name, got)
			}
		})
	}
}
