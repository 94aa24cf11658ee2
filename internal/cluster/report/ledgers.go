package report

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrUndone is what a ledger says that has found segments of a history which a restore has left behind.
var ErrUndone = errors.New("nodes have returned with acknowledged changes that the catalog lacks")

// ledgerProblems is Problems for the ledgers.
func (g Group) ledgerProblems() (problems []Problem) {
	add := func(kind Kind, severity Severity, action, format string, args ...any) {
		text := "The ledgers " + fmt.Sprintf(format, args...)
		problems = append(problems, Problem{Kind: kind, Severity: severity, Subject: g.Name, Text: text, Action: action})
	}
	const (
		start = "Start those that are down with `regrow ledger`, or mend their network. One with an empty folder catches up by itself."
		grow  = "Delete objects, or give the ledgers larger SSDs one by one, raise `capacity` under `ledgers` in the cluster file, and `regrow apply` it."
	)
	up := fmt.Sprintf("%d of the %d answer", g.MembersUp, g.Members)
	if len(g.Down) > 0 {
		up += ". Down: " + strings.Join(g.Down, ", ")
	}
	for _, why := range g.Troubles {
		up += ". " + why
	}
	switch {
	case g.Members == 0:
		add(NoQuorum, Error, "Add `ledgers` to the cluster file, and run `regrow migrate`.", "are not in the topology, so the catalog is still in etcd, and no client is served.")
	case !g.Quorum:
		add(NoQuorum, Error, start, "cannot commit: %s.", up)
	case g.Fenced || g.Behind != "":
		add(Behind, Error, "See `regrow restore --help`.", "keep the catalog closed, or free nothing: %s.", g.Behind)
	case g.Refusal != "":
		add(NotWritable, Error, "Read their logs, and check their disks.", "take no writes: %s.", g.Refusal)
	case g.Crowded:
		add(QuotaFull, Error, grow, "are nearly full, and refuse new objects. Reads, deletes and repair go on.")
	}
	if g.Quorum && len(g.Down)+len(g.Troubles) > 0 {
		still := "commit"
		if !g.Writable() {
			still = "have a majority"
		}
		add(MemberDown, Warning, start, "still %s, and %s.", still, up)
	}
	if i := slices.IndexFunc(g.Untidy, func(why string) bool { return strings.Contains(why, ErrUndone.Error()) }); i >= 0 {
		add(LogUndone, Error, "Run `regrow restore --lost-objects` within the grace period, and repeat any delete, revocation or lock from just before "+
			"the ledgers were lost. Then restart that ledger, which ends this.", "went on from old disks in a restore. %s.", g.Untidy[i])
	} else if len(g.Untidy) > 0 {
		add(LogUntidy, Warning, "Start the nodes, gateways and healers that are down, or mend their network, within the hour.",
			"fail to keep their log in the archive short and whole. %s.", strings.Join(g.Untidy, ". "))
	}
	if !g.Crowded && g.Quota > 0 && 100*g.Used >= quotaWarning*g.Quota {
		add(QuotaLow, Warning, grow, "are filling up: %s has used %d%% of its room. When most are at 90%%, new objects are refused.",
			g.Fullest, 100*g.Used/g.Quota)
	}
	return problems
}
