package report

import (
	"fmt"

	"github.com/regrow-archive/regrow/internal/base/units"
)

// Site is the report of the site with this name. It is empty for one that has retired, or that the status does not know.
func (s *Status) Site(name string) Site {
	for _, site := range s.Sites {
		if site.Name == name {
			return site
		}
	}
	return Site{}
}

// DrainProblems says how far a draining site has come.
func (s Site) DrainProblems() []Problem {
	if !s.Draining {
		return nil
	}
	return []Problem{{
		Kind: "site-draining", Severity: Warning, Subject: s.Name,
		Text:   fmt.Sprintf("Site %s is draining, and has its share of %s left to move.", s.Name, units.Plural(s.Volumes, "volume")),
		Action: fmt.Sprintf("`regrow drain %s` waits for that and retires it. With --cancel it stays.", s.Name),
	}}
}
