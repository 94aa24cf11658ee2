package meta

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

func (g *group) reform() (string, error) {
	return Reform(g.t.Context(), g.cluster, g.cluster.Groups[0], must(pki.Load(pki.Beside(g.file()), "admin")))
}

func (g *group) awaitReform() {
	g.await("the group is re-formed", func() bool { _, err := g.reform(); return err == nil })
}

func (g *group) wantKeys(member int, keys ...string) {
	g.t.Helper()
	for _, key := range keys {
		if r, err := g.dialMember(member).Get(g.t.Context(), key); err != nil || len(r.Kvs) != 1 {
			g.t.Fatalf("member %d lacks %s, or %v", member, key, err)
		}
	}
}

func TestAnOldMajorityNeverServesOnceItHasHeard(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	if _, err := g.reform(); !errors.Is(err, ErrViable) {
		t.Fatal(err)
	}
	must(g.dialMember(0).Put(t.Context(), "last", ""))
	g.kill(everyone...) // before member 0 has it in its database
	g.start(0)
	g.awaitReform()
	g.start(1)
	g.awaitServing(0, 1)
	must(g.dialMember(0).Put(t.Context(), "after", ""))

	old := []int{2, 3, 4}
	awaitComplaints := func(n int) {
		for _, i := range old {
			g.await("it waits", func() bool { return strings.Count(g.log(i), "its group has been re-formed, so it needs") == n })
			if strings.Count(g.log(i), "msg=serving") > 1 {
				t.Fatalf("member %d has served again", i)
			}
		}
	}
	g.kill(0, 1)
	g.start(1)
	g.await("member 1 answers", func() bool { return strings.Contains(g.log(1), "only 1 of the 2") })
	g.start(old...)
	awaitComplaints(1)
	g.kill(everyone...)
	g.start(old...)
	awaitComplaints(2)

	g.start(0, 1)
	g.awaitServing(everyone...)
	g.kill(0, 1)
	g.await("the others have a leader", func() bool { _, err := g.dialMember(2).Put(t.Context(), "probe", ""); return err == nil })
	g.wantKeys(2, "last", "after", fencedKey)
}

// The member's folder is put back as a crash would have left it just after the state file was written.
func TestAReformationIsFinishedAfterACrash(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	must(g.dialMember(0).Put(t.Context(), "last", ""))
	g.kill(1, 2, 3, 4)
	g.awaitReform()
	g.kill(0)
	member, staged := filepath.Join(g.folder(0), "member"), filepath.Join(g.folder(0), "reformed")
	if aside := must(filepath.Glob(filepath.Join(g.folder(0), "history-*"))); len(aside) == 1 && os.Mkdir(staged, 0o700) == nil {
		must(0, errors.Join(os.Rename(member, filepath.Join(staged, "member")), os.Rename(aside[0], member)))
	}
	g.start(0)
	g.awaitServing(0)
	g.wantKeys(0, "last", fencedKey)
}

// Nobody has heard from the three, and every peer answers them. As founders they would be a majority with an empty log.
func TestMembersThatAreSeatedWithNoLeaderFoundNothing(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	must(g.dialMember(0).Put(t.Context(), "last", ""))
	g.kill(everyone...)
	for _, p := range g.members[2:] {
		rename := strings.NewReplacer(p.Name, "new"+p.Name).Replace
		p.Name, p.Addr, p.PeerAddr = rename(p.Name), rename(p.Addr), rename(p.PeerAddr)
	}
	must(pki.Init(pki.Beside(g.file()), g.cluster.Index(), false))
	g.start(everyone...)
	g.awaitReform()
	g.awaitServing(everyone...)
	for i := 2; i < 5; i++ {
		if g.wantKeys(i, "last"); strings.Contains(g.log(i), "founding") {
			t.Errorf("member %d took itself for a founder", i)
		}
	}
}

func TestAFolderThatWasReformedDoesNotOverthrowALaterFounding(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	g.kill(1, 2, 3, 4)
	g.awaitReform()
	g.awaitServing(0)
	putBack := g.copyOf(0, "")
	g.erase(everyone...)
	g.start(everyone...)
	g.awaitServing(everyone...)
	must(g.dialMember(1).Put(t.Context(), "live", ""))
	putBack()
	g.start(0)
	g.awaitServing(everyone...)
	if g.wantKeys(0, "live"); strings.Contains(g.log(1), "retired") {
		t.Error("a sound member retired")
	}
}
