package consensus

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each of these weakens one rule, by an edit that only the compiler sees. Random histories catch some. The others need
// so long a chain of events that a test spells it out.
var planted = []struct{ name, file, rule, weaker, test string }{
	{"no marker", "watch.go", "!marked && !isMarker", "false", "RandomHistories"},
	{"an old marker serves", "watch.go", " && p.ID.Count > w.opened.Count", "", "RandomHistories"},
	{"gaps in a watch", "watch.go", "version != last.Version+1", "version <= last.Version", "RandomHistories"},
	{"events match by version", "watch.go", "e.Event == m.log.end.Event", "e.Version == m.log.end.Event.Version", "RandomHistories"},
	{"data outside its epoch", "watch.go", "p.Epoch != m.end().Epoch", "false", "RandomHistories"},
	{"half of the voters make an entry stable", "stable.go", "members.majority(", "members.half(", "RandomHistories"},
	{"any branch may open an epoch", "epoch.go", " && !m.forksFrom(p.state.End)", "", "TheLongerBranch"},
	{"fetching from the longer branch", "fetch.go", "fork >= 0", "fork < -1", "TheLongerBranch"},
	{"recovering on any branch", "recover.go", " && !m.forksFrom(*p.firstEnd)", "", "TheWrongBranch"},
	{"vouching after a promise", "peer.go", " && s.Promised == s.End.Epoch", "", "RandomHistories"},
	{"promises are not saved", "machine.go", "promised: saved.Promised", "promised: saved.Stable.Epoch", "APromiseHolds"},
	{"the longest log wins", "entry.go", "cmp.Compare(p.Epoch, q.Epoch), ", "", "RandomHistories"},
	{"epochs are shared", "entry.go", " + Epoch(by)", "", "RandomHistories"},
	{"any log may open an epoch", "epoch.go", " && !m.end().Before(p.state.End)", "", "RandomHistories"},
	{"fetching from an earlier log", "fetch.go", "return m.end().Before(other.End)", "return true", "ALateSupply"},
	{"all that is fetched is stable", "fetch.go", "min(s.State.Stable.Index, last.Index)", "last.Index", "RandomHistories"},
	{"hashes are not compared", "stable.go", "m.log.holds(claim)", "claim.Index <= m.end().Index", "RandomHistories"},
	{"vouching while recovering", "peer.go", "!s.Recovering && ", "", "APromiseHolds"},
	{"promising while recovering", "epoch.go", " && !p.state.Recovering", "", "AnOldDisk"},
	{"recovering from all but one", "recover.go", "== len(all)", ">= len(all)-1", "AnOldDisk"},
	{"recovering without catching up", "recover.go", " && !m.end().Before(*p.firstEnd)", "", "AnOldDisk"},
	{"recovering by any entry", "recover.go", "e.Event.Proposal.Boot == m.config.Boot", "true", "AnOldDisk"},
	{"an opening goes on in its epoch", "recover.go", "m.promise(floor.last())", "", "AnOpening"},
	{"no sessions", "peer.go", "r.Echo != p.ours", "false", "AVouchDoesNot"},
	{"vouches outlive a restart", "peer.go", "*p = peer{", "*p = peer{vouched: p.vouched, ", "AVouchDoesNot"},
	{"asking once", "epoch.go", "p.ours, p.echoed = m.nonce(), false", "", "AQuorumOfPromises"},
	{"no joint quorum", "members.go", " && (!m.changing() || enough(m.Next))", "", "OldVotersOpen"},
	{"a change ends before it is stable", "members.go", "now.changing() && m.log.membersAreStable()", "now.changing()", "OldAndNewVoters"},
	{"a change replaces any members", "watch.go", " && p.Members.Index == m.members().Index", "", "ALateChange"},
	{"any report answers a poll", "peer.go", "add(r.Answers,", "add(m.polls,", "NoPollMisses"},
	{"answering while recovering", "poll.go", "s.Recovering || ", "", "NoPollMisses"},
	{"an answer need not be stable", "poll.go", "<= m.log.stable.Index", "<= m.end().Index", "NoPollMisses"},
	{"a ledger answers its own poll", "poll.go", "covered[id] >= poll", "true", "NoPollMisses"},
}

var brokenPromise = regexp.MustCompile(`.*broken promise.*`)

func TestEachWeakenedRuleBreaksAPromise(t *testing.T) {
	t.Parallel()
	for _, p := range planted {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(p.file)
			if err != nil || strings.Count(string(source), p.rule) != 1 {
				t.Fatalf("%s should have %q once (%v)", p.file, p.rule, err)
			}
			weakened := writeTemp(t, []byte(strings.Replace(string(source), p.rule, p.weaker, 1)))
			overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{p.file: weakened}})
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeTemp(t, overlay), "-vet=off", "-run", p.test).CombinedOutput()
			if !brokenPromise.Match(out) {
				t.Fatalf("the tests do not miss it:\n%s", out)
			}
			t.Logf("%s", brokenPromise.Find(out))
		})
	}
}

func writeTemp(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
