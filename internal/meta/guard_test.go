package meta

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

const testRTT = 30 * time.Millisecond

// longEnough is the time given to a member to do what it must not: its wait, and an election or two.
const longEnough = patience + 2*askTimeout + 3*etcdport.ElectionTimeout

func busyGroup(t *testing.T) (*group, *load) {
	t.Parallel()
	g := startGroup(t, testRTT)
	return g, g.load()
}

// expectRejoin notes these members' ids, and returns a function that checks that they have new ones.
func (g *group) expectRejoin(members ...int) (check func()) {
	before := map[int]uint64{}
	for _, i := range members {
		before[i] = g.id(i)
	}
	return func() {
		g.t.Helper()
		for i, id := range before {
			if g.id(i) == id {
				g.t.Fatalf("member %d serves under its old id", i)
			}
		}
	}
}

func (g *group) expectSilence(members ...int) {
	g.t.Helper()
	for began := time.Now(); time.Since(began) < longEnough; time.Sleep(200 * time.Millisecond) {
		for _, i := range members {
			if g.status(i) != nil {
				g.t.Fatalf("member %d answers clients", i)
			}
		}
	}
}

func TestNewGroupWaitsForAllItsMembers(t *testing.T) {
	t.Parallel()
	g := newGroup(t, testRTT)
	g.start(0, 1, 2, 3)
	g.expectSilence(0, 1, 2, 3)
	g.start(4)
	g.load().verify()
}

func TestHonestRestartKeepsTheDatabase(t *testing.T) {
	g, l := busyGroup(t)
	for _, i := range []int{g.leader(), 1, 4} {
		id := g.id(i)
		g.kill(i)
		l.advance(0, 1, 2, 3)
		g.start(i)
		if g.id(i) != id {
			t.Fatalf("member %d rejoined, at the cost of a whole database, though it had forgotten nothing", i)
		}
	}
	l.verify()
}

func TestErasedSiteRejoins(t *testing.T) {
	g, l := busyGroup(t)
	rejoined := g.expectRejoin(0, 4)
	g.erase(0, 4)
	g.start(0, 4)
	rejoined()
	g.kill(1, 2) // so that the quorum needs both
	l.advance(0, 1, 2, 3)
	g.start(1, 2)
	l.verify()
}

func TestErasedLeaderRejoinsWithASiteCutOff(t *testing.T) {
	g, l := busyGroup(t)
	erased, cut := g.leader(), topology.SiteID(1)
	if erased == 1 {
		cut = 2
	}
	rejoined := g.expectRejoin(erased)
	g.board.Isolate(cut)
	g.erase(erased)
	g.start(erased)
	rejoined()
	l.advance(0, 3)
	g.board.Rejoin(cut)
	l.verify()
}

func TestErasedMajorityFoundsNoRival(t *testing.T) {
	g, l := busyGroup(t)
	g.erase(0, 1, 2)
	g.signal(syscall.SIGSTOP, 3, 4)
	g.start(0, 1, 2)
	g.expectSilence(0, 1, 2)
	g.signal(syscall.SIGCONT, 3, 4)
	g.expectSilence(0, 1, 2)
	if wrong := l.audit(); len(wrong) > 0 {
		t.Fatal(wrong[0])
	}
}

func TestALateFounderRemembersThoseThatRanBeforeIt(t *testing.T) {
	g, ctx := newGroup(t, 0), t.Context()
	founder := func(i int) *member {
		c := Config{Cluster: g.cluster, Self: g.members[i], Dir: g.folder(i), Log: slog.New(slog.DiscardHandler)}
		m := &member{Config: c, group: g.cluster.Groups[0], folder: disk.Folder(c.Dir), caller: &caller{peers: func() []*topology.Process { return nil }}}
		must(0, errors.Join(m.open(), m.found(7, g.members)))
		return m
	}
	vote := guard.Decision{Term: 1}
	early := founder(0)
	must(0, early.resume(ctx, vote, nil)) // its count reaches nobody
	late := founder(1)
	must(0, late.resume(ctx, vote, []guard.Report{must(early.report(ctx, "m1", struct{}{}))}))

	erased := guard.View{Self: guard.Report{Blank: true, Founders: namesOf(g.members)}, Size: 2}
	erased.Peers = append(erased.Peers, must(late.report(ctx, "m0", struct{}{})))
	if guard.Decide(erased).Step == guard.Found {
		t.Fatal("a member that has run and was erased would found the group again, under its old id")
	}
}

// Three members go back in time and on without the others, whose logs are then of a history that is lost.
func TestMembersThatAreAheadOfTheirGroupRejoin(t *testing.T) {
	g, lost := busyGroup(t)
	rejoined := g.expectRejoin(3, 4)
	g.kill(everyone...)
	rollBacks := []func(){g.copyOf(0, ""), g.copyOf(1, ""), g.copyOf(2, "")}
	for range 3 { // each start raises the terms and the counts
		g.start(everyone...)
		g.awaitServing(everyone...)
		lost.advance(0, 1, 2, 3)
		g.kill(everyone...)
	}
	lost.stop()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	g.start(0, 1, 2)
	g.awaitServing(0, 1, 2)
	g.await("the old keys are deleted", func() bool {
		_, err := g.dialMember(0).Delete(t.Context(), "", clientv3.WithPrefix())
		return err == nil
	})
	l := g.load()
	g.start(3, 4)
	rejoined()
	ids := []uint64{g.id(0), g.id(1)}
	g.kill(0, 1)
	l.advance(0, 1, 2, 3)
	g.start(0, 1)
	if !slices.Equal(ids, []uint64{g.id(0), g.id(1)}) {
		t.Error("sound members were taken for old copies")
	}
	l.verify()
}

func TestTwoOldCopiesRejoin(t *testing.T) {
	g, l := busyGroup(t)
	rejoined := g.expectRejoin(1, 2)
	g.stop(1)
	stoppedCopy := g.copyOf(1, "")
	g.start(1)
	g.awaitServing(1)
	runningCopy := g.copyOf(2, "")
	count := must(disk.Folder(g.folder(2)).ReadMemberState()).Count
	g.await("its peers hear a higher count", func() bool {
		return must(disk.Folder(g.folder(3)).ReadMemberState()).Heard["m2"] > count
	})

	g.kill(everyone...) // so that no leader remembers anything: only the counts tell
	stoppedCopy()
	runningCopy()
	g.start(everyone...)
	rejoined()
	l.verify()
}

// Rolling back etcd's files and not the state file makes a copy that is too fresh for the count to show.
const freshCopy = "member"

func TestLeaderCatchesAFreshCopy(t *testing.T) {
	g, l := busyGroup(t)
	follower := (g.leader() + 1) % 5
	rejoined := g.expectRejoin(follower)
	rollBack := g.copyOf(follower, freshCopy)
	l.advance(0, 1, 2, 3)
	must(g.dialMember(follower).Put(t.Context(), "seen by the follower", ""))
	rollBack()
	g.start(follower)
	rejoined()
	l.verify()
}

// forgetfulVoter leaves acknowledged writes on members 1 and 4 alone, since 0 has forgotten them and 2 and 3
// never had them. Then 4 is absent, and 1 is heard only by 0. If 0 votes for 2 or 3, the writes are lost.
func forgetfulVoter(t *testing.T, unguarded bool) (wrong []string) {
	g, l := busyGroup(t)
	g.kill(2, 3)
	rollBack := g.copyOf(0, freshCopy)
	l.advance(0, 1, 2, 3)
	g.kill(everyone...)
	rollBack()
	for _, site := range []topology.SiteID{2, 3} {
		g.board.SetCut(1, site, true)
		g.board.SetCut(site, 1, true)
	}
	g.unguarded = unguarded
	g.start(1, 2, 3, 0)
	if unguarded {
		g.await("a member without the writes is elected", func() bool { return g.status(2).GetLeader() != 0 })
		g.kill(everyone...) // such a leader may have crashed on meeting member 1, whose log contradicts its own
		g.start(0, 2, 3)
		return l.audit(0)
	}
	time.Sleep(longEnough)
	g.board.EndFaults()
	l.advance(0, 1, 2, 3)
	return l.audit(0, 1, 2, 3)
}

func TestFreshCopyVotesOnlyForTheBestLog(t *testing.T) {
	if wrong := forgetfulVoter(t, false); len(wrong) > 0 {
		t.Fatalf("%d wrong answers, the first: %s", len(wrong), wrong[0])
	}
}

func TestWithoutTheGuardAFreshCopyLosesWrites(t *testing.T) {
	wrong := forgetfulVoter(t, true)
	if len(wrong) == 0 {
		t.Fatal("nothing was lost, so the same steps prove nothing about the guard")
	}
	t.Logf("%d wrong answers, the last: %s", len(wrong), wrong[len(wrong)-1])
}

func TestEverythingKilled(t *testing.T) {
	g, l := busyGroup(t)
	for range 3 {
		g.kill(everyone...)
		g.start(everyone...)
		l.advance(0, 1, 2, 3)
	}
	l.verify()
}

func TestEverythingKilledAndASiteStaysAway(t *testing.T) {
	g, l := busyGroup(t)
	g.kill(everyone...)
	g.start(1, 2, 3)
	l.advance(0, 1, 2, 3)
	g.start(0, 4)
	l.verify()
}

func TestRestartInASiteThatIsCutOff(t *testing.T) {
	g, l := busyGroup(t)
	g.board.Isolate(0)
	g.kill(0)
	g.erase(4)
	g.start(0, 4)
	g.expectSilence(0, 4)
	l.advance(1, 2, 3)
	g.board.Rejoin(0)
	l.verify()
}

func TestAllErasedFoundsAnEmptyGroup(t *testing.T) {
	g, l := busyGroup(t)
	l.stop()
	oldHistory := g.copyOf(2, "")
	g.erase(everyone...)
	g.start(everyone...)
	g.awaitServing(everyone...)
	if all := must(g.dial(0).Get(t.Context(), "", clientv3.WithPrefix())); all.Count != 0 {
		t.Fatalf("the new group has %d keys", all.Count)
	}

	l = g.load()
	oldHistory()
	g.start(2)
	l.verify()
	if kept := must(filepath.Glob(filepath.Join(g.folder(2), "history-*"))); len(kept) != 1 {
		t.Fatalf("the earlier group's files were not kept: %v", kept)
	}
}

const canary = "a value that a flipped bit will change"

// flip changes a bit wherever the text occurs in the files, in place.
func (g *group) flip(i int, pattern, text string) (flipped bool) {
	for _, path := range must(filepath.Glob(filepath.Join(g.folder(i), pattern))) {
		data, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
		for at := bytes.Index(data, []byte(text)); at >= 0; at = bytes.Index(data, []byte(text)) {
			data[at] ^= 1
			must(file.WriteAt(data[at:at+1], int64(at)))
			flipped = true
		}
		file.Close()
	}
	return flipped
}

func TestFlippedBitsInAStoppedMember(t *testing.T) {
	g, l := busyGroup(t)
	must(g.dial(0).Put(t.Context(), "canary", canary))
	for i, damage := range [][2]string{{"member/snap/db", canary}, {"member/wal/*.wal", canary}, {"ledger", "test"}} {
		must(g.dialMember(i).Get(t.Context(), "canary"))
		rejoined := g.expectRejoin(i)
		g.stop(i)
		if !g.flip(i, damage[0], damage[1]) {
			t.Fatalf("found nothing to flip in %s", damage[0])
		}
		g.start(i)
		rejoined()
		if got := must(g.dialMember(i).Get(t.Context(), "canary")); string(got.Kvs[0].Value) != canary {
			t.Fatalf("after a flip in %s, read %q", damage[0], got.Kvs[0].Value)
		}
	}
	l.verify()
}

func TestFlippedBitInARunningLeader(t *testing.T) {
	g, l := busyGroup(t)
	leader := g.leader()
	client := g.dial(g.members[leader].Site)
	must(client.Put(t.Context(), "canary", canary))
	l.advance(0, 1, 2, 3)
	raw := must(etcdclient.DialMember(g.cluster, g.members[leader], 0, g.admin()))
	defer raw.Close()
	var id uint64
	g.await("the member serves the flipped value", func() bool {
		id = g.id(leader)                 // it may have found the last flip first, and must be left to rejoin
		g.signal(syscall.SIGSTOP, leader) // bbolt moves pages, so the flip would miss, or strike something else
		time.Sleep(50 * time.Millisecond)
		g.flip(leader, "member/snap/db", canary)
		g.signal(syscall.SIGCONT, leader)
		got, err := pb.NewKVClient(raw).Range(t.Context(), &pb.RangeRequest{Key: []byte("test/map/canary")})
		time.Sleep(2 * heartbeat)
		return err == nil && !bytes.Contains(got.Kvs[0].Value, []byte(canary))
	})
	g.await("the member has rejoined", func() bool {
		if got := must(client.Get(t.Context(), "canary")); string(got.Kvs[0].Value) != canary {
			t.Fatalf("read %q", got.Kvs[0].Value)
		}
		return g.id(leader) != id
	})
	must(g.dialMember(leader).Get(t.Context(), "canary"))
	l.verify()
}

func TestRotInTheLogIsFoundBeforeARestartNeedsIt(t *testing.T) {
	g, l := busyGroup(t)
	must(g.dial(0).Put(t.Context(), "canary", canary))
	for _, rotten := range [][]int{{0, 1}, {2}} {
		ids := map[int]uint64{}
		for _, i := range rotten {
			ids[i] = g.id(i)
			g.await("the value is in the log", func() bool { return g.flip(i, "member/wal/*.wal", canary) })
		}
		for i, id := range ids {
			g.await("the member has rejoined", func() bool { return g.id(i) != id })
		}
	}
	g.kill(everyone...)
	g.start(everyone...)
	l.verify()
}

func TestCrashedMemberDoesNotTrustItsDatabase(t *testing.T) {
	g, l := busyGroup(t)
	rejoined := g.expectRejoin(3)
	g.end(syscall.SIGABRT, 3)
	g.start(3)
	rejoined()

	g.end(syscall.SIGABRT, everyone...) // a common cause must not leave all of them waiting for a leader
	g.start(everyone...)
	l.verify()
}

func TestAnotherMembersFolderIsRefused(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	must(g.dial(0).Put(context.Background(), "k", "v"))
	g.kill(1)
	g.erase(2)
	must(0, os.Rename(g.folder(1), g.folder(2)))
	g.start(2)
	g.await("it exits", g.processes[2].gone)
	if !strings.Contains(g.log(2), "belongs to m1") {
		t.Fatal("it did not say whose folder it is")
	}
}

func TestMemberMovesToAnotherAddress(t *testing.T) {
	g, l := busyGroup(t)
	rejoined := g.expectRejoin(2)
	g.stop(2)
	moved, edited := *g.members[2], *g.cluster
	moved.PeerAddr = g.cluster.Process("node").Addr // a port in its site that the links know
	edited.Groups = []*topology.Group{{Name: "map", Members: slices.Replace(slices.Clone(g.members), 2, 3, &moved)}}
	g.cluster = edited.Index()
	for _, i := range []int{0, 1, 3, 4, 2} {
		g.stop(i)
		g.start(i)
		g.awaitServing(i)
	}
	rejoined()
	l.verify()
}

// What two members alone still have, after the other three went back in time, may be the only copy of an S3 key.
func TestAMemberThatIsAheadOfItsGroupKeepsItsFiles(t *testing.T) {
	t.Parallel()
	const ahead = 3
	g := startGroup(t, 0)
	g.stop(everyone...)
	rollBacks := []func(){g.copyOf(0, ""), g.copyOf(1, ""), g.copyOf(2, "")}
	g.start(everyone...)
	g.awaitServing(everyone...)
	rejoined, client := g.expectRejoin(ahead), g.dialMember(ahead)
	for range 10 { // the log learns that an entry is committed with a later one
		g.await("a write is taken", func() bool { _, err := client.Put(t.Context(), "canary", canary); return err == nil })
	}
	g.kill(everyone...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	g.start(0, 1, 2)
	g.awaitServing(0, 1, 2)
	g.start(ahead)
	rejoined()
	hasCanary := func(path string) bool { return bytes.Contains(must(os.ReadFile(path)), []byte(canary)) }
	if !slices.ContainsFunc(must(filepath.Glob(filepath.Join(g.folder(ahead), "history-*/wal/*.wal"))), hasCanary) {
		t.Error("the last copy of an acknowledged write is erased")
	}
}
