package gateway

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// latePeers gives protocol.Reached.Late. A late site's gateways are not named besides.
func (g *Gateway) latePeers() map[string]time.Duration {
	late, health := make(map[string]time.Duration), g.relay.Health()
	for _, group := range g.Groups {
		maps.Copy(late, group.Late())
	}
	for _, site := range g.Cluster().Sites {
		if by := health.Delay(site.ID); by > 0 {
			late[site.Name] = by
			continue
		}
		for _, p := range site.Gateways {
			if by := g.relay.GatewayDelay(p.Name); by > 0 {
				late[p.Name] = by
			}
		}
	}
	if len(late) == 0 {
		return nil
	}
	return late
}

// lateProblems names what any gateway finds late, and from which sites. If that is only one, the link may be to blame.
func (s *survey) lateProblems() (problems []report.Problem) {
	delays, from := make(map[string]time.Duration), make(map[string][]string)
	for gateway, r := range s.reach {
		for name, by := range r.Late {
			delays[name], from[name] = max(delays[name], by), append(from[name], s.cluster.Sites[gateway.Site].Name)
		}
	}
	for name, by := range delays {
		slices.Sort(from[name])
		seen := fmt.Sprintf("answers up to %v late, as seen from %s.", by.Round(10*time.Millisecond), report.Some(slices.Compact(from[name])))
		if s.cluster.Site(name) != nil {
			problems = append(problems, report.Problem{
				Kind: "site-late", Severity: report.Warning, Subject: name,
				Text:   fmt.Sprintf("Site %s %s Reads and writes go round it if enough other sites are left, which sends more between sites.", name, seen),
				Action: "Check its network, its links to those sites, its disks, and the load of its machines.",
			})
		} else if p := s.cluster.Process(name); p != nil && delays[s.cluster.Sites[p.Site].Name] == 0 {
			problems = append(problems, report.Problem{
				Kind: report.ServerLate, Severity: report.Warning, Subject: name,
				Text:   fmt.Sprintf("%s %s Others do its work.", name, seen),
				Action: "Check the network, the processors and the disk of its machine.",
			})
		}
	}
	return problems
}
