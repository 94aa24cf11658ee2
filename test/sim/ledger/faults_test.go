package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/labtest"
)

const (
	logGroup = "catalog1"
	// longestPause is what the death of etcd's leader, or of a site, costs a catalog in etcd.
	longestPause = 4 * time.Second
)

func logMembers(c *labtest.Cluster) []string {
	return slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, logGroup) })
}

// The lab has ledger-1 and ledger-5 in site b, and one in each other site.
func TestNoRequestFailsWhileAnyTwoLedgersOrTheLogsLeaderDo(t *testing.T) {
	verb := func(harm, mend string, names ...string) func(*testing.T, *labtest.Cluster) func() {
		return func(_ *testing.T, c *labtest.Cluster) func() {
			if len(names) == 0 {
				names = []string{c.Sim.Etcd(logGroup).Leader()}
			}
			c.Lab(harm, names...)
			return func() { c.Lab(mend, names...) }
		}
	}
	faults := []struct {
		name string
		harm func(*testing.T, *labtest.Cluster) (mend func())
	}{
		{"killed", verb("kill", "start", "ledger-2", "ledger-3")},
		{"paused", verb("pause", "resume", "ledger-1", "ledger-4")},
		{"erased", verb("destroy", "start", "ledger-4")},
		{"leader-killed", verb("kill", "start")},
		{"leader-paused", verb("pause", "resume")},
		{"rolled-back", func(t *testing.T, c *labtest.Cluster) func() {
			dir, old := c.Processes("ledger", "c")[0].Dir, filepath.Join(t.TempDir(), "old")
			c.Lab("restart", "ledger-2") // so that the store is on its disk
			c.Lab("kill", "ledger-2")
			time.Sleep(100 * time.Millisecond)
			c.Must(os.CopyFS(old, os.DirFS(dir)))
			c.Lab("start", "ledger-2")
			return func() {
				c.Lab("destroy", "ledger-2")
				c.Must(os.CopyFS(dir, os.DirFS(old)))
				c.Lab("start", "ledger-2")
			}
		}},
	}
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		for _, f := range faults {
			w := witness(t, f.name, c.Clients)
			time.Sleep(time.Second)
			mend := f.harm(t, c)
			time.Sleep(5 * time.Second)
			mend()
			awaitAllLedgers(c)
			time.Sleep(time.Second)
			if failed := w.end(); len(failed) > 0 || w.longest > longestPause {
				t.Errorf("%s: a request took %v, and these failed: %v", f.name, w.longest, failed)
			}
		}
	})
}

func TestTheLogsGroupIsErasedAndRolledBackAndNeedsNoRestore(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		w := witness(t, "all", c.Clients)
		time.Sleep(time.Second)
		rollBack := c.CopyGroup(logGroup)
		for _, harm := range []func(){rollBack, func() { c.Lab("destroy", logMembers(c)...); c.Lab("start", logMembers(c)...) }} {
			time.Sleep(4 * time.Second)
			harm()
			awaitAllLedgers(c)
		}
		time.Sleep(2 * time.Second)
		w.end()
		after := witness(t, "after", c.Clients)
		time.Sleep(2 * time.Second)
		if failed := after.end(); len(failed) > 0 {
			t.Error(failed)
		}
	})
}

// The site has two ledgers, and two members of the log's group.
func TestASiteThatIsCutOffAnswersNothingFromItsLedgers(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		inside, outside := c.At("b")[0], c.At("a", "c", "d")
		c.Must(put(t.Context(), inside, "k", "old", nil))
		w := witness(t, "outside", outside)
		time.Sleep(time.Second)
		c.Lab("cut", "b")
		c.Must(put(t.Context(), outside[0], "k", "new", nil))
		if text, err := get(t.Context(), inside, "k"); err == nil {
			t.Errorf("the site that is cut off reads %q", text)
		}
		if put(t.Context(), inside, "made inside", "x", nil) == nil {
			t.Error("it takes a write")
		}
		c.Lab("join", "b")
		awaitAllLedgers(c)
		if failed := w.end(); len(failed) > 0 {
			t.Error(failed)
		}
		c.Eventually("it serves again", func() error {
			text, err := get(t.Context(), inside, "k")
			if err == nil && text != "new" {
				t.Errorf("it reads %q", text)
			}
			return err
		})
	})
}

func TestClientsLeaveALedgerWhoseDiskHangs(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		w := witness(t, "hung", c.Clients)
		time.Sleep(time.Second)
		c.Sim.Disk("ledger-3").SetHung(true)
		c.Await("the status names it", func(s *report.Status) bool {
			return s.Healthy && strings.Contains(problem(s, report.MemberDown, "ledgers"), "ledger-3: its entries are not applied")
		})
		time.Sleep(2 * time.Second)
		c.Lab("resume", "ledger-3")
		awaitAllLedgers(c)
		if failed := w.end(); len(failed) > 0 || w.longest > longestPause {
			t.Errorf("a request took %v, and these failed: %v", w.longest, failed)
		}
	})
}
