// Package model checks the models in this folder exhaustively with spin.
package model

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A world bounds the search. Each safeguard is taken out in a world that is safe with it.
type world struct {
	name, file, bounds string
	needs              []string
}

func repairs(name string, healers, seals, restarts, takeovers int, needs []string) world {
	bounds := fmt.Sprintf("-DHEALERS=%d -DSEALS=%d -DRESTARTS=%d -DTAKEOVERS=%d", healers, seals, restarts, takeovers)
	return world{name, "protocol.pml", bounds, needs}
}

func ledgers(name, bounds string, needs ...string) world {
	return world{name, "ledger.pml", "-D" + strings.Join(strings.Fields(bounds), " -D"), needs}
}

func logs(name, bounds string, needs ...string) world {
	w := ledgers(name, bounds, needs...)
	w.file = "archive.pml"
	return w
}

var worlds = []world{
	repairs("one site repairs", 1, 3, 2, 0, []string{
		"SEAL", "SWAP_GUARD", "TOMBSTONE", "SETTLE", "QUORUM", "DROP_GUARD", "DOUBT_NUMBERS", "GAP",
	}),
	repairs("a standby takes over", 1, 2, 1, 1, []string{"TERM_GUARD", "WAIT_TO_RECORD"}),
	repairs("every site repairs", 3, 3, 0, 0, []string{"WITNESS_GUARD", "NAMES"}),
	repairs("two sites repair and a disk is old", 2, 3, 1, 0, nil),
	{"a spare makes up for a holder", "spares.pml", "", []string{"VOUCHING", "PROMISED_WITNESSES", "DIGEST", "GAP_FOR_STALE"}},
	{"a share passes to another site", "takeover.pml", "-DSEALS=2", []string{"SEALING_THE_REST", "SAME_TAKEOVER", "SPARING_TARGETS", "RETURN_GUARD"}},
	{"a stolen healer wants a share", "consent.pml", "-DSEALS=3", []string{"CONSENT", "HOLDERS_CONSENT", "NAMED_CONSENT", "FRESH_INTENT"}},
	{"gateways open volumes", "opening.pml", "-DVOLUMES=3", []string{"SAME_COUNTER", "SAME_EDITION", "GATEWAYS_OPEN", "RESERVING"}},
	{"a group goes back", "rollback.pml", "-DTOKENS=2 -DROLLBACKS=1 -DERASING=1", []string{
		"RANDOM", "TWO_SITES", "LATER_TOKEN", "SAME_HISTORY", "COMPARE", "NODES_FIRST", "UNBURY",
	}},
	{"it goes back again", "rollback.pml", "-DTOKENS=2 -DROLLBACKS=2 -DERASING=1", nil},
	{"the map goes back", "rollback.pml", "-DTOKENS=2 -DROLLBACKS=1 -DERASING=0", nil},
	{"a healer is stolen", "rollback.pml", "-DTOKENS=2 -DROLLBACKS=1 -DERASING=1 -DTHIEF", []string{"SECONDING", "GATEWAYS_TOKENS"}},
	{"etcd splits under the ledgers", "ledger_watch.pml", "-DPUTS=4", []string{"MARKER", "NEW_MARKER", "PUTTING_ONCE"}},
	{"the log of three ledgers forks", "ledger_fork.pml", "-DLEDGERS=3", []string{"SAME_BRANCH", "STAY_ON_BRANCH"}},
	{"the log of four ledgers forks", "ledger_fork.pml", "-DLEDGERS=4", []string{"MORE_THAN_TWO"}},
	ledgers("three epochs", "LEDGERS=3 EPOCHS=3 LENGTH=2 CANDIDATES=1 RESTARTS=0 FORGETFUL=0 CHANGES=0",
		"VOUCH_MAJORITY", "EPOCH_MAJORITY", "PROMISE", "LATEST_LOG", "EPOCH_ORDER"),
	ledgers("a ledger's disk is old", "LEDGERS=3 EPOCHS=2 LENGTH=3 CANDIDATES=3 RESTARTS=1 FORGETFUL=1 CHANGES=0",
		"VOUCH_LATER", "PROMISE_LATER", "EVERY_MEMBER", "CATCH_UP", "OWN_ENTRY", "SESSIONS"),
	ledgers("a standby ledger takes over", "LEDGERS=4 EPOCHS=2 LENGTH=3 CANDIDATES=11 RESTARTS=0 FORGETFUL=0 CHANGES=1", "JOINT", "STABLE_JOINT"),
	logs("a partial segment returns", "FILES=3 ENTRIES=3 STARTS=3 OLD=0 DAMAGED=0 LOADS=0",
		"EVERY_HOLDER", "ONE_VOLUME", "EVERY_VOLUME", "DURABLE_START", "STORING_AGAIN", "GENERATION_FIRST", "CLAIM",
		"YIELDING", "SAFE_GENERATION"),
	logs("an old disk is a witness", "FILES=2 ENTRIES=3 STARTS=3 OLD=1 DAMAGED=0 LOADS=0", "TWO_WITNESSES"),
	logs("two old disks are witnesses", "FILES=2 ENTRIES=2 STARTS=2 OLD=2 DAMAGED=0 LOADS=0", "ALL_WITNESSES"),
	logs("the end of the log rots", "FILES=2 ENTRIES=2 STARTS=2 OLD=0 DAMAGED=3 LOADS=0", "DAMAGE_FLAG"),
	logs("a second backup is loaded", "FILES=4 ENTRIES=2 STARTS=3 OLD=0 DAMAGED=0 LOADS=2", "MAP_TOKEN"),
	logs("a gateway outlives old disks", "FILES=2 ENTRIES=2 STARTS=2 OLD=3 DAMAGED=0 LOADS=0 REMEMBERING", "GATEWAYS_MEMORY"),
	logs("a gateway outlives a dead history", "FILES=3 ENTRIES=3 STARTS=2 OLD=0 DAMAGED=0 LOADS=1 REMEMBERING"),
	{"repair meets two old holders of the log", "swap.pml", "-DOLD=2 -DERASED=0", []string{"VERIFIED_WITNESS", "RECORD", "LATER_END", "SAME_EPOCH"}},
	{"repair meets one old holder of the log", "swap.pml", "-DOLD=1 -DERASED=1", []string{"HEIRS"}},
	{"a replaced ledger goes on storing", "tokens.pml", "-DSEGMENTS=3", []string{
		"BARRIER", "DRAWING", "DRAWING_FIRST", "LISTING_FIRST", "EVERY_TOKEN", "THE_VOLUME", "MEMORY",
	}},
}

// -large also shows that these worlds are safe. It is off because they take some minutes. Give it after a change to
// ledger.pml. Their counterexamples are always looked for. See journal/ledger-consensus.md.
var large = flag.Bool("large", false, "search the largest worlds too")

var largeWorlds = []world{
	ledgers("three epochs and an old disk", "LEDGERS=3 EPOCHS=3 LENGTH=2 CANDIDATES=3 RESTARTS=1 FORGETFUL=1 CHANGES=0", "PASSING_ON"),
	ledgers("an old disk among four", "LEDGERS=4 EPOCHS=2 LENGTH=3 CANDIDATES=8 RESTARTS=1 FORGETFUL=4 CHANGES=0"),
	ledgers("two old disks in turn", "LEDGERS=3 EPOCHS=2 LENGTH=3 CANDIDATES=1 RESTARTS=2 FORGETFUL=7 CHANGES=0"),
	ledgers("three epochs among four", "LEDGERS=4 EPOCHS=3 LENGTH=2 CANDIDATES=1 RESTARTS=0 FORGETFUL=0 CHANGES=0"),
	ledgers("an old disk during a takeover", "LEDGERS=4 EPOCHS=2 LENGTH=3 CANDIDATES=8 RESTARTS=1 FORGETFUL=2 CHANGES=1"),
	ledgers("four voters trust one old disk",
		"LEDGERS=4 EPOCHS=2 LENGTH=2 CANDIDATES=3 RESTARTS=1 FORGETFUL=1 CHANGES=0 WITHOUT_VOUCH_LATER WITHOUT_PROMISE_LATER"),
}

var states = regexp.MustCompile(`\d+ states, stored`)

func TestTheProtocolIsSafe(t *testing.T) {
	t.Parallel()
	chosen := worlds
	if *large {
		chosen = slices.Concat(worlds, largeWorlds)
	}
	for _, w := range chosen {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			out := w.search(t)
			cutShort := strings.Contains(out, "not completed") || strings.Contains(out, "depth too small")
			if cutShort || !strings.Contains(out, "errors: 0") {
				t.Fatal(out)
			}
			t.Log(states.FindString(out))
		})
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	t.Parallel()
	for _, w := range slices.Concat(worlds, largeWorlds) {
		for _, safeguard := range w.needs {
			t.Run(safeguard, func(t *testing.T) {
				t.Parallel()
				if out := w.search(t, "-DWITHOUT_"+safeguard); !strings.Contains(out, "assertion violated") {
					t.Fatalf("the check does not miss it:\n%s", out)
				}
			})
		}
	}
}

// search returns the verifier's report.
func (w world) search(t *testing.T, flags ...string) string {
	dir := t.TempDir()
	source, err := os.ReadFile(w.file)
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, w.file), source, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	run := func(program string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v (test/run installs what the tests need)\n%s", program, err, out)
		}
		return string(out)
	}
	run("spin", append(append(flags, strings.Fields(w.bounds)...), "-a", w.file)...)
	run("cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048", "-o", "pan", "pan.c")
	return run(filepath.Join(dir, "pan"), "-m10000", "-w23")
}
