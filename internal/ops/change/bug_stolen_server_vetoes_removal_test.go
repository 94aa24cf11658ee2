package change

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A site's report is written by its leading healer, and passed on by a gateway. Here a thief runs that healer, and the change
// removes it to revoke its certificate. Another healer of the site is running.
func TestAStolenHealerCannotPreventItsRemoval(t *testing.T) {
	bug.Known(t, "stolen_server_vetoes_removal")
	for lie, tell := range map[string]func(*report.Site){
		"nothing but the truth":              func(*report.Site) {},
		"its site runs an earlier release":   func(s *report.Site) { s.Running[0].Version = "0.0.1" },
		"the other healer has not been seen": func(s *report.Site) { s.Running = append(s.Running, report.Running{Names: []string{"second"}}) },
	} {
		r := propose(t, func(p *Proposal) {
			replaceHealer(p)
			p.Status.Sites[0].Healer = "a-healer"
			tell(&p.Status.Sites[0])
		})
		if len(r.Refusals) > 0 {
			t.Errorf("the thief says %q, and its removal is refused: %q", lie, r.Refusals)
		}
	}
}
