package catalog

import (
	"context"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// putHot writes the key as a gateway does, which admits a PUT before it stores the bytes.
func putHot(ctx context.Context, c *Catalog, o *Object, cond Condition) error {
	a, err := c.Admit(ctx, bucket, o.Key, cond)
	if err != nil {
		return err
	}
	return a.Commit(ctx, o)
}

// racing gives a gateway whose first write follows a rival's change, and the count of its writes. They all share a clock that stands still.
func (w *world) racing(rival func(), deliver func(*call) (*pb.TxnResponse, error)) (_ *Catalog, writes *int) {
	writes = new(int)
	c := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
		if !sent.writes() {
			return sent.send()
		} else if *writes++; *writes > 1 {
			return sent.send()
		}
		rival()
		return deliver(sent)
	})
	shareClock(w.Catalog, c)
	return c, writes
}

// outrun writes the key twice. Only the second has seen anything from after a PUT began that is under way.
func (w *world) outrun(winner *Object) (before *Object) {
	before = w.object(key, "before", 1)
	w.must(putHot(ctx, w.Catalog, before, Condition{}))
	w.must(putHot(ctx, w.Catalog, winner, Condition{}))
	return before
}

func (w *world) wantCurrent(o *Object) {
	w.t.Helper()
	got, err := w.Lookup(ctx, bucket, key)
	w.must(err)
	if got.MD5 != o.MD5 {
		w.t.Fatalf("the key holds %s, want %s", got.ETag(), o.ETag())
	}
}

func TestAPutThatLosesToABlindOneIsAbsorbed(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, answerLost := range []bool{false, true} {
		w := newWorld(t, etcd, 1)
		winner, loser := w.object(key, "winner", 1), w.object(key, "loser", 2)
		var before *Object
		slow, writes := w.racing(func() { before = w.outrun(winner) }, func(sent *call) (*pb.TxnResponse, error) {
			if r, err := sent.send(); !answerLost {
				return r, err
			}
			return nil, errLost
		})
		first := w.put(key, "first")
		w.must(putHot(ctx, slow, loser, Condition{}))
		w.wantCurrent(winner)
		if !answerLost && *writes != 1 {
			t.Errorf("it took %d writes", *writes)
		}
		garbage := ids(first.Extents, before.Extents, loser.Extents)
		if !slices.Equal(w.released(), garbage) {
			t.Errorf("released %v, want all but the winner's: %v", w.released(), garbage)
		}
		w.wantDead(w.Catalog, ids(first.Extents, before.Extents, loser.Extents, winner.Extents), garbage)
	}
}

func TestAPutIsAbsorbedOnlyIfNobodyCouldTell(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	blindPut := func(w *world, _ *Object) { w.outrun(w.object(key, "rival", 1)) }
	for name, c := range map[string]struct {
		prepare func(*world)
		rival   func(w *world, first *Object)
	}{
		"the winner needed the first version": {rival: func(w *world, first *Object) {
			w.put("another", "so that the winner has seen something new")
			w.must(putHot(ctx, w.Catalog, w.object(key, "rival", 1), Condition{IfMatch: first.ETag()}))
		}},
		"the winner deleted the key": {rival: func(w *world, _ *Object) { w.must(w.Delete(ctx, bucket, key, Condition{})) }},
		"the blind write was of another key in its cell": {rival: func(w *world, _ *Object) {
			other := key
			for i := 0; other == key || cellOf(bucket, other) != cellOf(bucket, key); i++ {
				other = fmt.Sprint(i)
			}
			w.put(other, "first")
			w.must(putHot(ctx, w.Catalog, w.object(other, "second", 1), Condition{}))
			w.must(w.Delete(ctx, bucket, key, Condition{}))
		}},
		"the bucket keeps versions": {prepare: func(w *world) { w.with(Enabled) }, rival: blindPut},
		"the bucket sends events": {prepare: func(w *world) {
			w.must(w.SetNotifications(ctx, bucket, []Notification{{Target: "hook", Types: []EventType{EventPut}}}))
		}, rival: blindPut},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, etcd, 1)
			if c.prepare != nil {
				c.prepare(w)
			}
			var first *Object
			slow, _ := w.racing(func() { c.rival(w, first) }, (*call).send)
			w.put(key, "earlier")
			first = w.object(key, "first", 1)
			w.must(putHot(ctx, w.Catalog, first, Condition{})) // a blind write from before the race
			own := w.object(key, "own", 1)
			w.must(putHot(ctx, slow, own, Condition{}))
			w.wantCurrent(own)
		})
	}
}

func TestAPutIsNotAbsorbedByAWriteThatItsLedgerHadYetToHearOf(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	shareClock(w.Catalog)
	w.put(key, "first")
	behind := w.lagging()
	behind.now = w.now
	w.outrun(w.object(key, "second", 1))
	third := w.object(key, "third", 1)
	w.must(putHot(ctx, behind, third, Condition{}))
	w.wantCurrent(third)
}

func TestAPutIsNotAbsorbedIntoABucketThatHasBecomeWriteOnce(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	slow, _ := w.racing(func() {
		w.outrun(w.object(key, "winner", 1))
		w.must(w.SetWriteOnce(ctx, bucket))
	}, (*call).send)
	w.put(key, "first")
	w.want(putHot(ctx, slow, w.object(key, "loser", 1), Condition{}), ErrWriteOnce)
}

func TestAPutThatWasGivenUpAbsorbsNoLaterOne(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	asked, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var held *call
	gone, _ := w.racing(giveUp, func(sent *call) (*pb.TxnResponse, error) {
		held = sent
		return nil, errLost
	})
	w.put(key, "first")
	w.want(putHot(asked, gone, w.object(key, "given up", 1), Condition{}), ErrUnknown)
	later, _ := w.racing(func() {
		if r, err := held.send(); err != nil || !succeeded(r) {
			t.Errorf("the try that was given up should land first: %v", err)
		}
	}, (*call).send)
	own := w.object(key, "acknowledged", 1)
	w.must(putHot(ctx, later, own, Condition{}))
	w.wantCurrent(own)
}

// A try that may overtake is given up. A later PUT then loses to a member of that try's round, which leaves the round open.
func TestATryThatWasGivenUpUndoesNoPutThatLostToItsRound(t *testing.T) {
	t.Parallel()
	for _, landsFirst := range []bool{false, true} {
		w := start(t, 1)
		shareClock(w.Catalog)
		w.put(key, "first")
		member, err := w.Admit(ctx, bucket, key, Condition{})
		w.must(err)
		began := make(chan int64, 1)
		began <- <-member.began
		member.began = began

		asked, giveUp := context.WithCancel(ctx)
		defer giveUp()
		var held *call
		var tries int
		late := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
			if !sent.writes() {
				return sent.send()
			} else if tries++; tries == 1 {
				w.put(key, "rival")
				return sent.send()
			}
			held = sent
			giveUp()
			return nil, errLost
		})
		late.now = w.now
		w.want(late.Delete(asked, bucket, key, Condition{}), ErrUnknown)

		land := func() {
			_, err := held.send()
			w.must(err)
		}
		now := w.now
		slow, _ := w.racing(func() {
			w.put("another", "so that the member has seen something new")
			w.must(member.Commit(ctx, w.object(key, "member", 1)))
			if landsFirst {
				land()
			}
		}, (*call).send)
		w.now, slow.now = now, now
		own := w.object(key, "acknowledged", 1)
		w.must(putHot(ctx, slow, own, Condition{}))
		land()
		w.wantCurrent(own)
	}
}
