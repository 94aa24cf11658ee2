package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// Level is how much attention a cluster needs.
type Level string

// The levels.
const (
	Good    Level = "good"
	Warning Level = "warning"
	Danger  Level = "danger"
)

// Verdict is the state of a cluster in a few words, and the facts behind them.
type Verdict struct {
	Level    Level
	Headline string
	Facts    []string
}

// Judge sums a status up. Only a status that calls itself healthy can be Good.
func Judge(s *report.Status) Verdict {
	v := Verdict{Level: Warning, Facts: slices.Concat(siteFacts(s), dataFacts(s))}
	margin, stripes := LowestMargin(s)
	unreachable := Reporting(s) < len(s.Sites)
	switch out := sitesOut(s); {
	case out > 1:
		v.Level, v.Headline = Danger, fmt.Sprint(out, " sites are out")
	case !metadataWorks(s):
		v.Level, v.Headline = Danger, "Metadata is out of service"
	case len(s.Check.Unreadable) > 0:
		v.Level, v.Headline = Danger, "Some objects cannot be read"
	case stripes > 0 && margin < 0:
		v.Level, v.Headline = Danger, "Some data may be unreadable"
	case stripes > 0 && margin <= report.ThinMargin:
		v.Level, v.Headline = Danger, "Some data is at risk"
	case s.WritesRefused != "" && len(s.CutLinks()) == 0:
		v.Level, v.Headline = Danger, "Writes are refused"
	case slices.ContainsFunc(s.Problems, severe):
		v.Level, v.Headline = Danger, "Not healthy"
	case unreachable:
		v.Headline = "A site is out"
	case len(s.CutLinks()) > 0:
		v.Headline = "A link is cut"
	case slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.Overloaded }):
		v.Headline = "Overloaded"
	case s.Healthy && len(s.Problems) > 0:
		v.Headline = "Healthy, with " + units.Plural(len(s.Problems), "warning")
	case s.Healthy:
		v.Level, v.Headline = Good, "Healthy"
	case s.Repair.BytesPerSecond > 0:
		v.Headline = "Healing"
	default:
		v.Headline = "Degraded"
	}
	return v
}

// Verdict is Judge for the present. An old status says nothing of that.
func (s Sample) Verdict() Verdict {
	if s.Err != nil || s.Status == nil {
		return Verdict{Danger, "No answer", []string{"Nothing is known of how the cluster is now."}}
	}
	if s.Late && s.Status.Healthy {
		return Verdict{Warning, "Waiting for an answer", []string{"The cluster is slower to answer than it was. It may no longer be as shown."}}
	}
	return Judge(s.Status)
}

func sitesOut(s *report.Status) (n int) {
	for _, site := range s.Sites {
		if !site.Reachable && !s.Connected(site.Name) {
			n++
		}
	}
	return n
}

func metadataWorks(s *report.Status) bool {
	return !slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return !g.Writable() })
}

type facts []string

func (f *facts) add(format string, args ...any) { *f = append(*f, fmt.Sprintf(format, args...)) }

func siteFacts(s *report.Status) (f facts) {
	leaderless := len(s.Metadata) > 0 && !s.Metadata[0].Quorum && Reporting(s) == 0
	for _, site := range s.Sites {
		switch silent := site.NodeCount - site.Answering; {
		case leaderless && s.Connected(site.Name):
		case !site.Reachable:
			f.add("Site %s %s.", site.Name, Silence(s, site.Name))
		case silent > 0:
			f.add("Site %s has no answer from %s.", site.Name, units.Plural(silent, "node"))
		}
	}
	if leaderless {
		f.add("No healer can lead without the map's quorum, so nothing is known of the nodes.")
	}
	for _, l := range s.CutLinks() {
		f.add("The link between %s and %s is cut.", l.From, l.To)
	}
	return f
}

func dataFacts(s *report.Status) (f facts) {
	if damaged := Damaged(s); damaged > 0 {
		f.add("Fragments of %s are missing or out of reach.", units.Plural(damaged, "stripe"))
	} else if s.Healthy {
		f.add("Every stripe has all its fragments.")
	}
	switch {
	case slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return g.Ledgers && !g.Quorum }):
		f.add("The ledgers cannot commit, so writes fail, and reads may.")
	case len(s.CutLinks()) > 0: // so the sites' clients fare differently
		for _, site := range s.Sites {
			if site.WritesRefused != "" {
				f.add("Writes are refused in site %s.", site.Name)
			}
		}
	case s.WritesRefused != "":
		f.add("Writes are refused: %s.", strings.TrimSuffix(s.WritesRefused, "."))
	case sitesOut(s) > 0 && servesAll(s):
		f.add("Clients of the other sites can still read, and their writes go to %s.", units.Plural(s.WriteSites, "site"))
	}
	if s.ThreeSiteBytes > 0 {
		f.add("%s is stored on three sites.", units.Bytes(s.ThreeSiteBytes))
	}
	return f
}

func severe(p report.Problem) bool { return p.Severity == report.Error }

// servesAll says that every stripe is known to be within reach, and that no request is known to fail.
func servesAll(s *report.Status) bool {
	margin, _ := LowestMargin(s)
	withinReach := !s.Uncounted && margin >= 0 && len(s.CutLinks()) == 0
	return withinReach && !slices.ContainsFunc(s.Problems, severe)
}

// Unknown stands for the status of a cluster that gives none.
func Unknown(why error) *report.Status {
	s := new(report.Status)
	s.Add(report.Problem{
		Kind: report.NoAnswer, Severity: report.Error, Text: fmt.Sprintf("The status cannot be had: %v.", why),
		Action: "Run `regrow status` from another site, or start a gateway with `regrow gateway`.",
	})
	return s
}

// GroupState says in a few words whether a metadata group works.
func GroupState(g report.Group) string {
	switch {
	case !g.Quorum:
		return "no quorum"
	case g.Full:
		return "full"
	case !g.Writable():
		return "takes no writes"
	case g.Log:
		return "orders the ledgers' log"
	}
	return "takes writes"
}

// DiskTime writes where a disk's time goes, as in "30% clients, 65% repair".
func DiskTime(u report.DiskUse) string {
	return units.Percent(float64(u.Clients)) + " clients, " + units.Percent(float64(u.Repair)) + " repair"
}

// LowestMargin returns the margin of the most endangered stripes, and how many they are.
func LowestMargin(s *report.Status) (margin int, stripes int64) {
	for _, m := range slices.Sorted(maps.Keys(s.StripesByMargin)) {
		if n := s.StripesByMargin[m]; n > 0 {
			return m, n
		}
	}
	return 0, 0
}

// Damaged counts the stripes that lack a fragment.
func Damaged(s *report.Status) (stripes int64) {
	for missing, n := range s.StripesByMissing {
		if missing > 0 {
			stripes += n
		}
	}
	return stripes
}

// Census writes counts of nodes by state, as in "260 up, 40 dead".
func Census(states map[string]int) string {
	var parts []string
	for _, state := range slices.SortedFunc(maps.Keys(states), func(a, b string) int {
		return cmp.Or(cmp.Compare(slices.Index(health.Words, a), slices.Index(health.Words, b)), cmp.Compare(a, b))
	}) {
		if n := states[state]; n > 0 {
			parts = append(parts, units.Count(n)+" "+state)
		}
	}
	return strings.Join(parts, ", ")
}

// Rack is the nodes of one power domain.
type Rack struct {
	Name  string
	Nodes []report.Node
}

// Racks groups a site's nodes, keeping their order.
func Racks(site report.Site) (racks []Rack) {
	for _, n := range site.Nodes {
		i := slices.IndexFunc(racks, func(r Rack) bool { return r.Name == n.Rack })
		if i < 0 {
			i, racks = len(racks), append(racks, Rack{Name: n.Rack})
		}
		racks[i].Nodes = append(racks[i].Nodes, n)
	}
	return racks
}

// Hurt reports whether any of the rack's nodes does not answer.
func (r Rack) Hurt() bool {
	return slices.ContainsFunc(r.Nodes, func(n report.Node) bool { return n.Absent })
}

// Rebuilt reports whether a node is gone, and the map needs it no more.
func Rebuilt(n report.Node) bool { return n.Gone() && n.Slots == 0 }
