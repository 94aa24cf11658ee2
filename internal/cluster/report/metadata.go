package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Group is one etcd group: the cluster map's, or one of the catalog's. The ledgers are reported as one too.
type Group struct {
	Name      string   `json:"group"`
	External  bool     `json:"external,omitempty"`
	Members   int      `json:"members"` // of an external group, the endpoints in the cluster file
	MembersUp int      `json:"members_up"`
	Leader    string   `json:"leader,omitempty"`
	Up        []string `json:"up,omitempty"`
	Down      []string `json:"down,omitempty"`
	Hung      []string `json:"hung,omitempty"` // those of Down that run, on a disk that does not answer
	Objects   int64    `json:"objects"`        // exact up to about 50,000, and then estimated from a sample
	Used      int64    `json:"used_bytes"`     // by the largest member, since any one that is full stops the group
	Quota     int64    `json:"quota_bytes"`    // 0 if no member tells
	Quorum    bool     `json:"quorum"`
	Full      bool     `json:"full,omitempty"`
	Crowded   bool     `json:"past_soft_limit,omitempty"` // so gateways add nothing to it
	Refusal   string   `json:"writes_refused,omitempty"`  // why, if they are
	Behind    string   `json:"behind,omitempty"`          // the evidence, if it has gone back in time or was erased
	Fenced    bool     `json:"fenced,omitempty"`          // for that reason
	Paused    bool     `json:"paused,omitempty"`          // it is fenced only while a restore runs

	Late map[string]time.Duration `json:"-"` // those of Up whose commits are late. Only its Problems are told

	Ledgers  bool     `json:"ledgers,omitempty"`    // its members are, and its Objects are exact
	Log      bool     `json:"orders_log,omitempty"` // it holds no objects, and only orders the ledgers' log
	Troubles []string `json:"troubles,omitempty"`   // why each ledger that runs cannot commit
	Untidy   []string `json:"untidy,omitempty"`     // why some cannot merge the log in the archive, or store a checkpoint
	Voters   []string `json:"voters,omitempty"`     // as those that can commit say. One that has left the topology is a number
	Fullest  string   `json:"fullest,omitempty"`    // the ledger that Used and Quota are of
}

// The kinds of problem that a group can have.
const (
	NoQuorum    Kind = "no-quorum"
	QuotaFull   Kind = "quota-full"
	NotWritable Kind = "not-writable"
	Behind      Kind = "metadata-behind"
	MemberDown  Kind = "member-down"
	MemberHung  Kind = "member-hung"
	ServerLate  Kind = "server-late"
	QuotaLow    Kind = "quota-low"
	LogUntidy   Kind = "log-untidy"
	LogUndone   Kind = "log-undone"
)

// quotaWarning is the percentage of its quota from which a group is warned of.
const quotaWarning = 80

// Writable says whether the group took a write.
func (g Group) Writable() bool { return g.Quorum && g.Refusal == "" && !g.Fenced }

// Has says that a member is up. One that was seated since the gateway started is in neither list.
func (g Group) Has(member string) bool { return slices.Contains(g.Up, member) }

// Problems gives what stops the group now, or else what will if nothing is done.
func (g Group) Problems() (problems []Problem) {
	if g.Ledgers {
		return g.ledgerProblems()
	}
	add := func(kind Kind, severity Severity, action, format string, args ...any) {
		text := "Metadata group " + g.Name + " " + fmt.Sprintf(format, args...)
		problems = append(problems, Problem{Kind: kind, Severity: severity, Subject: g.Name, Text: text, Action: action})
	}
	start := "Start them with `regrow meta`, or mend their network. A member with an empty folder rejoins by itself."
	shrink := "Raise `quota` under `etcd` in the cluster file, `regrow apply` it, and restart the members one by one. " +
		"They compact, defragment and take writes again by themselves."
	restore := "Run `regrow restore`. Nothing needs to be stopped first."
	lost := " If most will not be back soon, run `regrow reform " + g.Name + "`."
	if g.External {
		lost = " If most are lost for good, see `regrow restore --help`."
		start = "Find out why with `etcdctl endpoint status`, and start them."
		shrink = "Run `etcdctl compact` and `etcdctl defrag`, or raise its quota. If it is full, then run `etcdctl alarm disarm`."
	}
	up := fmt.Sprintf("%d of its %d members answer", g.MembersUp, g.Members)
	if len(g.Down) > 0 {
		up += ". Down: " + strings.Join(g.Down, ", ")
	}
	switch {
	case !g.Quorum:
		add(NoQuorum, Error, start+lost, "has no quorum: %s.", up)
	case g.Paused:
		add(Behind, Error, "Wait, or stop that `regrow restore`. The group then opens by itself.", "is closed while a restore looks through it.")
	case g.Fenced:
		add(Behind, Error, restore, "was erased or has gone back in time: %s. It is fenced, and nothing is freed.", g.Behind)
	case g.Behind != "":
		add(Behind, Error, restore, "may have gone back in time: %s. It still answers, but nothing is freed.", g.Behind)
	case g.Full:
		add(QuotaFull, Error, shrink, "has reached its quota, and refuses writes.")
	case g.Refusal != "":
		add(NotWritable, Error, "Read its members' logs, and check their disks. If it was erased, see `regrow restore --help`.",
			"takes no writes: %s.", g.Refusal)
	}
	if len(g.Hung) > 0 {
		add(MemberHung, Error, "Mend the disk, or start the member on an empty folder on another one.",
			"has a member whose disk does not answer: %s.", strings.Join(g.Hung, ", "))
	}
	if g.Quorum && len(g.Down) > len(g.Hung) {
		add(MemberDown, Warning, start, "still has its quorum, but only %s.", up)
	}
	if !g.Full && g.Quota > 0 && 100*g.Used >= quotaWarning*g.Quota {
		add(QuotaLow, Warning, shrink, "has used %d%% of its quota.", 100*g.Used/g.Quota)
	}
	return append(problems, g.lateProblems()...)
}

// lateProblems blames a few late members one by one. Followers depose a leader that makes most of them late, so if that lasts,
// no single member is to blame.
func (g Group) lateProblems() (problems []Problem) {
	if 2*len(g.Late) > g.MembersUp {
		return []Problem{{
			Kind: ServerLate, Severity: Warning, Subject: g.Name,
			Text:   fmt.Sprintf("Metadata group %s commits late at most of its members. %s leads it.", g.Name, cmp.Or(g.Leader, "None that answers")),
			Action: "A late leader is replaced within seconds. If this lasts, check the links between the sites, and the members' disks and processors.",
		}}
	}
	for name, by := range g.Late {
		problems = append(problems, Problem{
			Kind: ServerLate, Severity: Warning, Subject: name,
			Text:   fmt.Sprintf("%s, of metadata group %s, commits %v late.", name, g.Name, by),
			Action: "Check the network, the processors and the disk of its machine.",
		})
	}
	return problems
}
