package report

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/regrow-archive/regrow/internal/release"
)

// Runs is what a process says that it runs. The zero value is that of one which has not been heard from.
type Runs struct {
	Version  string `json:"version,omitempty"` // of regrow
	Commit   string `json:"commit,omitempty"`
	Topology uint64 `json:"topology"`
	Restart  string `json:"restart_for,omitempty"` // the settings that wait for its next start

	DiskHangs bool `json:"disk_hangs,omitempty" cbor:"h,omitempty"` // of a healer or a gateway

	Formats release.Formats `json:"formats,omitzero" cbor:"f,omitzero"` // at which the program can work
}

// Running is the processes of a site that run the same.
type Running struct {
	Runs
	Count int      `json:"count"`
	Names []string `json:"names,omitempty"` // left out of the one group that runs just what the site's leading healer has
}

// Hears says that one of the site's processes has lately checked in with its healer.
func (s Site) Hears(name string) bool {
	silent := func(r Running) bool { return r.Topology == 0 && slices.Contains(r.Names, name) }
	return len(s.Running) > 0 && !slices.ContainsFunc(s.Running, silent)
}

// Usual gives what the site's leading healer runs, and with it every process that no group names.
func (s Site) Usual() Runs {
	if i := slices.IndexFunc(s.Running, func(r Running) bool { return len(r.Names) == 0 }); i >= 0 {
		return s.Running[i].Runs
	}
	return Runs{}
}

// The kinds of problem that a change of the topology can leave.
const (
	TopologyLag   Kind = "topology-lag"
	RestartNeeded Kind = "restart-needed"
	NotApplied    Kind = "not-applied"
)

// JudgeRunning sets the topology's version, which is at least known, and adds the sites' problems with it.
func (s *Status) JudgeRunning(known uint64) {
	s.Topology = known
	for _, site := range s.Sites {
		for _, r := range site.Running {
			s.Topology = max(s.Topology, r.Topology)
		}
	}
	var lagging, waiting, settings []string
	for _, site := range s.Sites {
		for _, r := range site.Running {
			switch lags := r.Topology != 0 && r.Topology < s.Topology; {
			case lags && len(r.Names) == 0:
				lagging = append(lagging, "all of site "+site.Name)
			case lags:
				lagging = append(lagging, r.Names...)
			case r.Restart != "":
				waiting, settings = append(waiting, r.Names...), append(settings, strings.Split(r.Restart, ", ")...)
			}
		}
	}
	if len(lagging) > 0 {
		s.Add(Problem{
			Kind: TopologyLag, Severity: Warning,
			Text:   fmt.Sprintf("The topology is at version %d, but an older one is run by %s.", s.Topology, Some(lagging)),
			Action: "That should pass in seconds. If not, their logs say why they cannot take it.",
		})
	}
	if slices.Sort(settings); len(waiting) > 0 {
		s.Add(Problem{
			Kind: RestartNeeded, Severity: Warning,
			Text:   fmt.Sprintf("A change of %s waits for a restart of %s.", strings.Join(slices.Compact(settings), ", "), Some(waiting)),
			Action: "Restart them one at a time. `regrow status --json` names them all.",
		})
	}
}

// HungDisks names the site's healers and gateways whose disks hang.
func (s Site) HungDisks() (problems []Problem) {
	for _, r := range s.Running {
		if !r.DiskHangs {
			continue
		}
		for _, name := range r.Names {
			problems = append(problems, Problem{
				Kind: "disk-hangs", Severity: Warning, Subject: name,
				Text: fmt.Sprintf("The disk of %s does not answer.", name),
				Action: "Mend or replace the disk, and restart the process if it stays stuck. Until then a gateway stores no access log, and a healer " +
					"frees no room, so it leaves the lead to one whose disk is sound.",
			})
		}
	}
	return problems
}

// JudgeUnheard names the ledgers and etcd members that serve, but have not checked in. No other problem would show them.
func (s *Status) JudgeUnheard() {
	var unheard []string
	for _, g := range s.Metadata {
		for _, name := range g.Up {
			if slices.ContainsFunc(s.Sites, func(site Site) bool { return len(site.Running) > 0 && !site.Hears(name) }) {
				unheard = append(unheard, name)
			}
		}
	}
	if len(unheard) > 0 && s.Topology > 1 { // nobody can be behind the first
		s.Add(Problem{
			Kind: TopologyLag, Severity: Warning,
			Text:   fmt.Sprintf("The topology is at version %d, and no healer has heard which is run by %s.", s.Topology, Some(unheard)),
			Action: "That should pass in seconds. If not, check that they reach their site's healers, or copy pki/trust to their machines and restart them.",
		})
	}
}

// Unapplied is the problem of an operator's cluster file that is not what the cluster runs.
func Unapplied(file string, version uint64) Problem {
	return Problem{
		Kind: NotApplied, Severity: Warning,
		Text:   fmt.Sprintf("%s differs from version %d of the topology, which the cluster runs.", file, version),
		Action: fmt.Sprintf("`regrow apply %s --dry-run` shows how. If someone else has applied a change, `regrow topology > %[1]s` fetches it.", file),
	}
}

// Some lists names, and only the first few of many.
func Some(names []string) string {
	const most = 6
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most-1], ", "), len(names)-most+1)
}

// mostSaid is the bytes of one text of another process that may go into a status.
const mostSaid = 512

// Plain makes what another process has said fit for a status: short, and with nothing that a terminal would obey.
func Plain(said string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, said[:min(len(said), mostSaid)])
}

// Plain does that for each text.
func (r Runs) Plain() Runs {
	r.Version, r.Commit, r.Restart = Plain(r.Version), Plain(r.Commit), Plain(r.Restart)
	return r
}
