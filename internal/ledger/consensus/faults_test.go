package consensus

import (
	"errors"
	"slices"
	"testing"
)

// serving gives a world whose ledgers all follow the first epoch.
func serving(t *testing.T, sites, standbys int) *world {
	w := newWorld(t, sites, standbys)
	w.name = t.Name()
	w.allServe()
	return w
}

func (w *world) three() (a, b, c *ledger) { return w.ledgers[0], w.ledgers[1], w.ledgers[2] }

func (w *world) four() (a, b, c, d *ledger) {
	return w.ledgers[0], w.ledgers[1], w.ledgers[2], w.ledgers[3]
}

func (w *world) run(ticks int) { w.within(ticks, func() bool { return false }) }

func (w *world) mustServe(some ...*ledger) {
	w.t.Helper()
	for _, l := range some {
		if !w.serves(l, 100) {
			w.t.Fatalf("ledger %v does not serve: %+v", l.id, l.Status())
		}
	}
}

func (w *world) mustWait(some ...*ledger) {
	w.t.Helper()
	for _, l := range some {
		if w.serves(l, 100) {
			w.t.Errorf("ledger %v serves", l.id)
		}
	}
}

// allServe mends the network, and gives all ledgers the last one's etcd.
func (w *world) allServe() {
	w.t.Helper()
	clear(w.cut)
	moveTo(w.ledgers[len(w.ledgers)-1].etcd, w.running()...)
	w.mustServe(w.running()...)
	w.run(3)
}

func (w *world) restartOn(l *ledger, old disk) {
	l.disk, l.forgot = old.clone(), true
	w.start(l)
}

// intercept takes the packets from one ledger to another, or to etcd, out of the network.
func (w *world) intercept(from, to *ledger) (taken []packet) {
	w.t.Helper()
	w.packets = slices.DeleteFunc(w.packets, func(p packet) bool {
		if p.from == from && p.to == to {
			taken = append(taken, p)
		}
		return p.from == from && p.to == to
	})
	if len(taken) == 0 {
		w.t.Fatal("nothing was on its way")
	}
	return taken
}

func deafen(deaf bool, some ...*ledger) {
	for _, l := range some {
		l.deaf = deaf
	}
}

func TestLosingEtcdAndASiteCostsUnderTwoSeconds(t *testing.T) {
	for _, sites := range []int{3, 4} {
		for lost := range sites {
			w := serving(t, sites, 0)
			w.ledgers[lost].stop()
			moveTo(new(history), w.running()...)
			before := w.last.Epoch
			if !w.within(20, func() bool { return w.last.Epoch > before }) {
				t.Errorf("no new epoch without site %d of %d", lost, sites)
			}
			w.mustServe(w.running()...)
		}
	}
}

func TestRestartsInTurnNeedNoNewEpoch(t *testing.T) {
	w := serving(t, 5, 0)
	w.ledgers[3].stop()
	epochs := len(w.opened)
	for _, l := range w.running() {
		w.restartOn(l, disk{perFetch: 8})
		if !w.within(20, func() bool { return l.following() && !l.recovering }) {
			t.Fatalf("%+v", l.Status())
		}
	}
	w.mustServe(w.running()...)
	if len(w.opened) != epochs {
		t.Error("there was one")
	}
}

func TestAVoterWithoutAWatchStillVouches(t *testing.T) {
	w := serving(t, 3, 0)
	a, b, c := w.three()
	c.stop()
	w.run(2 * deadAfter)
	b.deaf = true
	w.run(2 * deadAfter)
	w.mustServe(a, b)
}

func TestLedgersThatFollowFetchNothing(t *testing.T) {
	w := serving(t, 4, 1)
	late, fetches := w.ledgers[1], w.ledgers[1].fetches
	for hop := range 300 {
		w.propose(w.ledgers[hop%5])
		late.deaf = hop%3 > 0
		if hop%3 == 2 {
			w.tick(late)
		}
		w.hop()
	}
	if late.fetches != fetches || len(w.committed) < 290 {
		t.Errorf("%d fetches for %d entries", late.fetches-fetches, len(w.committed))
	}
}

func TestAnOldDiskCannotOutvoteTheOnlyOtherCopy(t *testing.T) {
	w := serving(t, 3, 0)
	a, b, c := w.three()
	old := b.disk.clone()
	w.mustServe(c) // so that c has a stable entry which the old disk lacks, but which is not the last
	w.isolate(a, b)
	deafen(true, c)
	w.mustServe(a)

	clear(w.cut)
	w.isolate(a)
	w.restartOn(b, old)
	moveTo(new(history), b, c)
	deafen(false, c)
	w.mustWait(b, c)
	c.beginCampaign()
	w.mustWait(b, c)
	w.allServe()
}

func TestAStartWithASiteAwayWaitsForTrust(t *testing.T) {
	w := serving(t, 4, 0)
	w.ledgers[0].stop()
	for _, l := range w.running() {
		w.start(l)
	}
	w.mustWait(w.running()...)
	for _, l := range w.running() {
		l.Trust()
	}
	w.mustServe(w.running()...)
}

// b helps c to a new epoch, restarts, and meets a, which still follows the old etcd.
func TestAPromiseHoldsAcrossARestart(t *testing.T) {
	for _, forgets := range []bool{false, true} {
		w := serving(t, 3, 0)
		a, b, c := w.three()
		old, epochs := b.disk.clone(), len(w.opened)
		w.isolate(a)
		moveTo(new(history), c)
		w.within(100, func() bool { return len(w.opened) > epochs })

		clear(w.cut)
		w.isolate(a, b)
		w.intercept(b, a)
		if forgets {
			w.restartOn(b, old)
		} else {
			w.start(b)
			b.Trust()
		}
		if w.serves(a, 100) == forgets {
			t.Error("a and b should serve in a third epoch if b can be trusted, and else not at all")
		}
		w.allServe()
	}
}

func TestAVouchDoesNotOutliveItsDisk(t *testing.T) {
	for _, late := range []bool{false, true} {
		w := serving(t, 3, 0)
		a, b, c := w.three()
		old := b.disk.clone()
		deafen(true, a, c)
		w.propose(b)
		w.hop()
		w.hop()
		var vouch []packet
		if late {
			vouch = w.intercept(b, a)
		}
		w.hop()

		w.restartOn(b, old)
		b.deaf = true
		if !w.within(3, func() bool { return !b.recovering }) {
			t.Fatal("b has not recovered")
		}
		for _, p := range vouch {
			p.deliver()
		}
		a.deaf = false
		a.hear(1)
		w.act(a)
		deafen(false, b, c)
		w.allServe()
	}
}

// b promises, forgets that, and recovers with the help of d, which promises only afterwards.
func TestAQuorumOfPromisesHeldAtOneMoment(t *testing.T) {
	w := serving(t, 5, 0)
	a, b, c, d := w.four()
	e, old := w.ledgers[4], b.disk.clone()
	w.isolate(b, c)
	c.deaf = true
	c.beginCampaign()
	w.run(1)

	clear(w.cut)
	w.isolate(c)
	w.intercept(b, a)
	w.intercept(b, d)
	w.intercept(b, e)
	w.restartOn(b, old)
	w.mustServe(b)

	clear(w.cut)
	w.isolate(a, b, e)
	w.run(3)
	w.mustServe(a, b)
	c.deaf = false
	w.allServe()
}

func TestALateSupplyUndoesNoVouch(t *testing.T) {
	w := serving(t, 3, 0)
	a, b, c := w.three()
	w.isolate(a)
	moveTo(new(history), b, c)
	w.propose(a)
	w.run(1)
	late, _ := Fetch{After: []Position{b.end()}}.Answer(a.disk)
	before := w.last.Epoch
	w.within(100, func() bool { return w.last.Epoch > before })
	if len(late.Entries) == 0 || b.disk.stable.Epoch > before {
		t.Fatal("b should have vouched for an entry that it does not know to be stable")
	}
	b.Fetched(a.id, late)
	w.act(b)
	w.allServe()
}

func ids(some []*ledger) (all []ID) {
	for _, l := range some {
		all = append(all, l.id)
	}
	return all
}

func (w *world) mustChange(by *ledger, voters []*ledger) {
	w.t.Helper()
	w.run(2)
	if err := by.ChangeVoters(ids(voters), 1); err != nil {
		w.t.Fatal(err)
	}
}

func TestAStandbyTakesOverFromADeadVoter(t *testing.T) {
	w := serving(t, 4, 1)
	a, b, c, d := w.four()
	standby := w.ledgers[4]
	a.stop()
	w.mustChange(b, w.ledgers[1:])
	w.run(5)
	b.stop()
	moveTo(new(history), c, d, standby)
	w.mustServe(c, d, standby)
}

func TestOldAndNewVotersCannotBothGoOn(t *testing.T) {
	w := serving(t, 3, 3)
	old, next := w.ledgers[:3], w.ledgers[3:]
	w.mustChange(old[0], next)
	w.isolate(old...)
	deafen(true, old...)
	w.run(5) // Only the new voters have the entry that names both.
	moveTo(new(history), old...)
	deafen(false, old...)
	w.mustServe(old...)
	w.mustWait(next...)
	w.allServe()
}

// The new voters have finished the change, and the old ones have not heard of that.
func TestOldVotersOpenNoEpochAlone(t *testing.T) {
	w := serving(t, 3, 3)
	old, next := w.ledgers[:3], w.ledgers[3:]
	w.mustChange(old[0], next)
	w.within(5, func() bool { return next[0].Status().Members.changing() })
	w.isolate(old...)
	moveTo(new(history), old...)
	w.mustServe(next...)
	w.mustWait(old...)
	w.allServe()
}

func TestALateChangeIsVoid(t *testing.T) {
	w := serving(t, 3, 3)
	w.mustChange(w.ledgers[0], w.ledgers[1:4])
	w.act(w.ledgers[0])
	late := w.intercept(w.ledgers[0], nil)
	w.mustChange(w.ledgers[0], w.ledgers[3:])
	w.run(5)
	w.packets = append(w.packets, late...)
	w.run(5)
	if got := w.last.Members; got.changing() || !slices.Equal(got.Voters, ids(w.ledgers[3:])) {
		t.Errorf("the members are %v", got)
	}
}

func TestChangesThatWouldStopTheLogAreRefused(t *testing.T) {
	w := serving(t, 3, 1)
	a, b, c, standby := w.four()
	for _, voters := range [][]ID{nil, {a.id, b.id}, {a.id, b.id, standby.id}, {a.id, b.id, b.id}, {a.id, NewID(1, 9), NewID(2, 9)}} {
		if a.ChangeVoters(voters, 1) == nil {
			t.Errorf("%v were accepted", voters)
		}
	}
	w.mustChange(a, w.ledgers[1:])
	w.within(1, func() bool { return a.members().changing() })
	if err := a.ChangeVoters([]ID{a.id, b.id, c.id}, 1); !errors.Is(err, ErrChanging) {
		t.Errorf("during another change: %v", err)
	}
}

// fork has some ledgers, cut off with their members of etcd, miss an entry. The other members then go back, and the
// laggards follow the new history further than the old one went.
func (w *world) fork(laggards ...*ledger) {
	w.run(1)
	w.isolate(laggards...)
	deafen(true, laggards...)
	last := w.ledgers[len(w.ledgers)-1]
	w.propose(last)
	w.run(2)
	w.rollBackUnder(last.etcd, laggards[0].delivered)
	for range 3 {
		w.propose(laggards[0])
	}
	w.run(1)
}

func TestAForkedEpochHasOneStableBranch(t *testing.T) {
	for _, c := range []struct{ sites, laggards int }{{3, 1}, {3, 2}, {4, 1}, {4, 2}, {5, 2}} {
		w := serving(t, c.sites, 0)
		w.fork(w.ledgers[:c.laggards]...)
		w.allServe()
	}
}

// Only c knows that the entry on b and c is stable, and c is away.
func TestTheLongerBranchDoesNotWinByItsLength(t *testing.T) {
	w := serving(t, 3, 0)
	a, b, c := w.three()
	w.cut[[2]ID{c.id, b.id}] = true
	w.fork(a)
	clear(w.cut)
	w.isolate(c)
	a.closeWatch()
	w.mustWait(a, b)
	w.allServe()
}

func TestAnOldDiskDoesNotRecoverOnTheWrongBranch(t *testing.T) {
	w := serving(t, 3, 0)
	a, b, c := w.three()
	old := b.disk.clone()
	w.fork(a)
	clear(w.cut)
	w.isolate(c)
	w.restartOn(b, old)
	w.run(10)
	w.allServe()
}

func TestTheDiskOfAnotherClusterStopsItsLedger(t *testing.T) {
	w, other := serving(t, 4, 0), serving(t, 3, 0)
	stranger := other.ledgers[0]
	supply, _ := Fetch{After: []Position{stranger.Status().Stable}}.Answer(w.ledgers[1].disk)
	stranger.Fetched(w.ledgers[1].id, supply)
	if _, err := stranger.Output(); !errors.Is(err, ErrDiverged) {
		t.Errorf("got %v", err)
	}
}

func TestADamagedSupplyIsNotTaken(t *testing.T) {
	w := serving(t, 3, 0)
	a, b := w.ledgers[0], w.ledgers[1]
	w.restartOn(b, disk{})
	supply, _ := Fetch{After: []Position{{}}}.Answer(a.disk)
	supply.Entries[1].Data = []byte("other")
	b.Fetched(a.id, supply)
	if b.end().Index > 1 {
		t.Error("it was")
	}
}

func TestALedgerFetchesFromWhoeverStillHasItsEntries(t *testing.T) {
	w := serving(t, 4, 0)
	a, b, c, d := w.four()
	for _, l := range []*ledger{a, b, c} {
		l.disk.trimmed = 2
		l.Trimmed(2)
		w.restartOn(d, disk{})
		w.run(10)
		if got := d.Status(); got.Stranded != (l == c) || got.Recovering != (l == c) {
			t.Errorf("once ledger %v has trimmed its log: %+v", l.id, got)
		}
	}
}

func TestAWatchThatTheLogDoesNotMeetKeepsLittle(t *testing.T) {
	w := serving(t, 3, 0)
	a := w.ledgers[0]
	a.WatchOpened()
	for version := range int64(2 * mostEvents) {
		a.Watched(Proposal{ID: a.nonce()}, version)
	}
	few, large := len(a.watch.events), make([]byte, mostEventBytes/8)
	for version := range int64(20) {
		a.Watched(Proposal{ID: a.nonce(), Data: large}, 2*mostEvents+version)
	}
	if few != mostEvents || len(a.watch.events) != 8 {
		t.Errorf("it kept %d small events, and %d large ones", few, len(a.watch.events))
	}
}

// An entry of an old epoch may have become stable in a later one. Whoever recovers by it must not vouch in the old one.
func TestWhoeverSaysWhatIsStablePassesOnItsPromise(t *testing.T) {
	w := serving(t, 3, 0)
	a, b := w.ledgers[0], w.ledgers[1]
	w.restartOn(b, disk{})
	a.beginCampaign()
	w.act(a)
	supply, _ := Fetch{After: []Position{{}}}.Answer(a.disk)
	b.Fetched(a.id, supply)
	if b.Status().Stable.Index == 0 || b.promised != a.promised {
		t.Errorf("b has promised epoch %d, with %v stable", b.promised.round(), b.Status().Stable)
	}
}
