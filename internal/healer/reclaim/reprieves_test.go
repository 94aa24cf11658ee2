package reclaim

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

var harmless = protocol.Examination{Finding: protocol.Harmless}

func copyOnce(to *Reprieves, toName string, from *Reprieves, fromName string) {
	to.copyFrom(toName, fromName, func(q *protocol.ReprievesRequest) (*protocol.ReprievesPage, error) {
		return from.Changes(context.Background(), q)
	})
}

func TestTheQueueGivesWhatIsDueAndLooksNoFurther(t *testing.T) {
	r := new(Reprieves)
	defer r.Close()
	reprieveOne(r, protocol.Examination{Finding: protocol.Conflicting})
	first, second := reprieveOne(r, harmless).Ref, reprieveOne(r, harmless).Ref
	r.pass(time.Minute)
	later := reprieveOne(r, harmless).Ref
	want := func(when string, refs ...stripe.Ref) {
		t.Helper()
		if due, _ := r.nextDue(time.Hour, 10); !slices.Equal(due, refs) {
			t.Fatalf("%s, %v are due, want %v", when, due, refs)
		}
	}
	want("at first")
	r.pass(time.Hour - time.Minute)
	want("after a grace period", first, second)
	want("after a failure to erase them", first, second)
	r.end(second)
	r.postpone(first)
	want("while a later one waits")
	r.pass(time.Hour)
	want("in the end", later, first)
	r.end(later)
	r.end(first)
	r.pass(time.Hour)
	if want("after that"); len(r.shelf.queue(0, 10)) != 1 {
		t.Errorf("the queue has more than the suspect: %+v", r.shelf.queue(0, 10))
	}
}

func TestAStandbyTakesEvidenceAndFindingsButCountsTheTimeItself(t *testing.T) {
	leader, standby := new(Reprieves), new(Reprieves)
	defer leader.Close()
	defer standby.Close()
	cleared, released, revived := reprieveOne(leader, harmless), reprieveOne(leader, protocol.Examination{}), reprieveOne(leader, harmless)
	silent := protocol.QuarantinedStripe{Ref: stripe.Ref{ID: kept}}
	leader.begin(silent, bySilence)
	leader.pass(time.Hour)
	copyOnce(standby, "b", leader, "a")
	leader.end(revived.Ref)
	copyOnce(leader, "a", standby, "b") // which must not bring it back
	copyOnce(standby, "b", leader, "a")
	if got := standby.toExamine(protocol.Unexamined, true); !slices.Equal(got, []protocol.QuarantinedStripe{released}) || isDue(standby, cleared) {
		t.Errorf("it would have %v examined, or erase at once", got)
	}
	standby.pass(time.Hour)
	if unwanted := []stripe.Ref{revived.Ref, silent.Ref}; !isDue(standby, cleared) || len(standby.among(unwanted)) > 0 || isDue(leader, revived) {
		t.Errorf("it has %v, or lacks the finding", standby.among(unwanted))
	}

	emptied := new(Reprieves)
	defer emptied.Close()
	if copyOnce(emptied, "a", standby, "b"); !emptied.harmless(cleared.Ref) {
		t.Error("a healer that has lost its folder gets nothing back")
	}
}

func TestAReprieveThatCannotBeReadIsNoEvidence(t *testing.T) {
	r := new(Reprieves)
	defer r.Close()
	s := reprieveOne(r, harmless)
	if err := r.shelf.db.Delete(appendRef([]byte{harmlessSpace}, s.Ref), nil); err != nil {
		t.Fatal(err)
	}
	if page, _ := r.Changes(t.Context(), &protocol.ReprievesRequest{Except: 1}); len(page.Changes) > 0 {
		t.Errorf("a standby is told %+v", page.Changes)
	}
}

func TestTheReprievesOfAnEarlierReleaseAreKept(t *testing.T) {
	dir, s := t.TempDir(), protocol.QuarantinedStripe{Ref: stripe.Ref{ID: kept, Volume: 7}, Length: 64}
	saved := savedReprieves{
		Cluster: "test", Led: time.Hour, Findings: []protocol.Finding{protocol.Harmless}, Shown: []bool{false},
		Stripes: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(appendRef(nil, s.Ref), s.Length), 0),
	}
	if err := os.WriteFile(filepath.Join(dir, reprievesFile), reprievesFormat.EncodeFile(saved), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		r, err := OpenReprieves(dir, "test")
		if left, _ := r.some(2); err != nil || !isDue(r, s) || !slices.Equal(left, []protocol.QuarantinedStripe{s}) {
			t.Errorf("there are %v: %v", left, err)
		}
		if err := r.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestReprievesGoOnInMemoryIfTheirFolderFails(t *testing.T) {
	dir := t.TempDir()
	r, _ := OpenReprieves(dir, "test")
	defer r.Close()
	if err := os.WriteFile(filepath.Join(dir, shelfFolder), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	s := reprieveOne(r, harmless)
	if r.pass(time.Hour); !isDue(r, s) || r.save(time.Hour) == nil {
		t.Error("it has none, or tells nobody")
	}
}

func TestReprievesGoBackToAFolderThatWorksAgain(t *testing.T) {
	dir := t.TempDir()
	r, _ := OpenReprieves(dir, "test")
	if err := os.WriteFile(filepath.Join(dir, shelfFolder), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	s := reprieveOne(r, harmless)
	r.pass(time.Hour)
	_ = r.save(time.Hour) // which tells of the fault
	if err := errors.Join(r.save(time.Hour), r.reshelve(time.Now()), r.save(time.Hour)); err != nil || !isDue(r, s) {
		t.Fatalf("it is lost on the way: %v", err)
	}
	r, err := restarted(r, dir, "test")
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if _, all := r.some(2); all != 1 || !isDue(r, s) {
		t.Errorf("a restart finds %d, or their time is lost", all)
	}
}

// Repair suspects the stripes that it gives up.
func TestAStripeIsSuspectedWhileTheReprievesWaitForTheirDisk(t *testing.T) {
	r := &Reclaimer{Config: Config{Reprieves: new(Reprieves)}}
	r.Reprieves.mu.Lock()
	if r.suspect(stripe.Ref{ID: kept, Volume: 7}); len(r.suspects) != 1 {
		t.Errorf("the suspects are %v", r.suspects)
	}
}

// BenchmarkReprieves takes each through its life, on a disk that has all the others, and through a standby's.
func BenchmarkReprieves(b *testing.B) {
	dir := b.TempDir()
	leader, _ := OpenReprieves(dir, "test")
	standby, _ := OpenReprieves(b.TempDir(), "test")
	defer leader.Close()
	defer standby.Close()
	for i := range b.N {
		s := protocol.QuarantinedStripe{Ref: stripe.Ref{ID: stripe.NewBlob(0, time.UnixMilli(int64(i))).Stripe(0), Volume: 1}, Length: 16 << 10}
		leader.begin(s, byRecord)
		leader.examined(s.Ref, harmless)
		if i%copyPage == 0 {
			copyOnce(standby, "b", leader, "a")
		}
	}
	if err := leader.shelf.db.Flush(b.Context()); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(leader.shelf.db.Metrics().Total().TablesSize)/float64(b.N), "disk-B/op")
	leader.pass(time.Hour)
	for more := true; more; {
		var due []stripe.Ref
		due, more = leader.nextDue(time.Hour, perRound)
		for _, ref := range due {
			leader.end(ref)
		}
		copyOnce(standby, "b", leader, "a")
	}
	if left := leader.shelf.Reprieves + standby.shelf.Reprieves; left > 0 {
		b.Errorf("%d are left", left)
	}
}
