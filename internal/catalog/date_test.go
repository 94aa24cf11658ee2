package catalog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// shareClock gives gateways one clock, which stands half way through a second until it is moved.
func shareClock(gateways ...*Catalog) (move func(time.Duration)) {
	now := time.Now().Truncate(time.Second).Add(time.Second / 2)
	for _, c := range gateways {
		c.now = func() time.Time { return now }
	}
	return func(by time.Duration) { now = now.Add(by) }
}

// Each try of a write is held up for some time on its way to etcd, and another write then overtakes it.
func TestAVersionIsNotDatedBeforeTheOneThatItReplaces(t *testing.T) {
	t.Parallel()
	for _, stalls := range [][]time.Duration{{time.Second}, {0, time.Second}, {0, 0}, {0, time.Second, time.Minute, 0}} {
		for _, kind := range []string{"put", "completion", "put whose answer is lost"} {
			t.Run(fmt.Sprint(kind, stalls), func(t *testing.T) {
				w := start(t, 1).ofMembers()
				u, stalls := w.upload(key), stalls
				parts, others := []Part{w.part(u, 1, 1)}, w.put(key, "first").Extents
				var move func(time.Duration)
				var last *Object
				var applied bool
				held := w.gateway(func(c *call) (*pb.TxnResponse, error) {
					if !c.writes() || applied {
						return c.send()
					} else if len(stalls) > 0 {
						move(stalls[0])
						stalls, last = stalls[1:], w.put(key, "other")
						others = append(others, last.Extents...)
					}
					r, err := c.send()
					if applied = err == nil && succeeded(r); applied && kind == "put whose answer is lost" {
						return nil, errLost
					}
					return r, err
				})
				move = shareClock(w.Catalog, held)
				move(time.Second)
				own := w.object(key, "own", 1)
				if kind == "completion" {
					own = &Object{Trace: w.written(key, 1)}
					w.must(held.Complete(ctx, u, parts, own, Condition{}))
				} else {
					w.must(held.Commit(ctx, bucket, own, Condition{}))
				}
				now := w.Peek(ctx, bucket, key)
				if now.Modified.Unix() < last.Modified.Unix() {
					t.Errorf("a version of %v has replaced one of %v", now.Modified, last.Modified)
				}
				if !now.sameAs(own) {
					t.Errorf("the record is %+v, and the writer has %+v", now, own)
				}
				if got := w.released(); !slices.Equal(got, ids(others)) {
					t.Errorf("%d stripes were released, of %d that were replaced", len(got), len(others))
				}
				if n := w.count(secondSpace); n != 1 {
					t.Errorf("the group keeps %d seconds", n)
				}
			})
		}
	}
}

// The commit of a new key is held up, while another client writes that key, reads it and deletes it.
func TestAVersionIsNotDatedBeforeOneThatWasDeleted(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var move func(time.Duration)
	var deleted *Object
	held := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && deleted == nil {
			move(time.Second)
			deleted = w.put(key, "deleted")
			w.must(w.Delete(ctx, bucket, key, Condition{}))
		}
		return c.send()
	})
	move = shareClock(w.Catalog, held)
	w.must(held.Commit(ctx, bucket, w.object(key, "held", 1), Condition{}))
	if now := w.Peek(ctx, bucket, key); now.Modified.Unix() < deleted.Modified.Unix() {
		t.Errorf("a version of %v has followed one of %v", now.Modified, deleted.Modified)
	}
}

// Each try is held up while the key is written and deleted, by a gateway whose clock may be ahead.
func TestAKeyThatKeepsComingAndGoingStarvesNoWriterAndKeepsItsDates(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, cond := range []Condition{{}, {IfAbsent: true}} {
		for _, ahead := range []time.Duration{0, clocksDiffer / 2} {
			for _, stalls := range [][]time.Duration{{}, {0, time.Second}, {time.Second, time.Minute, time.Second}} {
				w := newWorld(t, etcd, 1)
				other, tries := w.gateway(asMember), 0
				var move func(time.Duration)
				var deleted *Object
				held := w.gateway(func(c *call) (*pb.TxnResponse, error) {
					if c.writes() {
						if tries < len(stalls) {
							move(stalls[tries])
						}
						tries++
						deleted = w.object(key, "deleted", 1)
						w.must(other.Commit(ctx, bucket, deleted, Condition{}))
						w.must(other.Delete(ctx, bucket, key, Condition{}))
					}
					return c.send()
				})
				move = shareClock(w.Catalog, held)
				other.now = func() time.Time { return w.now().Add(ahead) }
				w.must(held.Commit(ctx, bucket, w.object(key, "held", 1), cond))
				if now := w.Peek(ctx, bucket, key); now.Modified.Unix() < deleted.Modified.Unix() || tries > 4 {
					t.Errorf("%+v, %v ahead, stalls %v: after %d tries, %v has followed %v", cond, ahead, stalls, tries, now.Modified, deleted.Modified)
				}
			}
		}
	}
}

func TestANewKeyIsNotDatedBeforeWhatAClockThatIsAheadHasDeleted(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	move := shareClock(w.Catalog)
	move(clocksDiffer / 2)
	deleted := w.put(key, "deleted")
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	move(-clocksDiffer / 2)
	for range 2 {
		move(time.Millisecond)
		next := w.put(key, "next")
		if next.Modified.Unix() < deleted.Modified.Unix() || next.Modified.Equal(deleted.Modified) {
			t.Errorf("a version of %v has followed one of %v", next.Modified, deleted.Modified)
		}
		w.must(w.Delete(ctx, bucket, key, Condition{}))
		deleted = next
	}
}

// neighbour gives another key of the same cell.
func neighbour() string {
	for n := 0; ; n++ {
		if other := fmt.Sprint(n); cellOf(bucket, other) == cellOf(bucket, key) {
			return other
		}
	}
}

// Other keys are deleted before each try of a distant gateway, in some cases one that shares the new key's cell.
func TestDeletesOfOtherKeysStarveNoWriter(t *testing.T) {
	t.Parallel()
	neighbour := neighbour()
	for _, c := range []struct {
		collisions, tries int
		slow              time.Duration
	}{{0, 1, time.Minute}, {1, 2, time.Minute}, {2, 4, time.Minute}, {100, 3, 0}} {
		w := start(t, 1).ofMembers()
		var move func(time.Duration)
		tries := 0
		distant := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
			if sent.writes() {
				move(c.slow)
				w.must(w.Delete(ctx, bucket, fmt.Sprint("other", tries), Condition{}))
				if tries < c.collisions {
					w.must(w.Delete(ctx, bucket, neighbour, Condition{}))
				}
				tries++
			}
			return sent.send()
		})
		move = shareClock(w.Catalog, distant)
		a, err := distant.Admit(ctx, bucket, key, Condition{IfAbsent: true})
		w.must(err)
		w.must(a.Commit(ctx, w.object(key, "far", 1)))
		if tries > c.tries {
			t.Errorf("%+v: it took %d tries", c, tries)
		}
	}
}

func TestADateFollowsAClockThatIsALittleAheadAndNotOneThatIsWrong(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	move := shareClock(w.Catalog)
	for ahead, followed := range map[time.Duration]bool{0: true, clocksDiffer / 2: true, time.Hour: false} {
		key := ahead.String()
		move(ahead)
		old := w.put(key, "old")
		move(-ahead)
		if next := w.put(key, "next"); next.Modified.After(old.Modified) != followed {
			t.Errorf("at %v, a version of %v was followed by one of %v", w.now(), old.Modified, next.Modified)
		}
	}
}

// The transaction has left, and is held up. Its client gives up, and goes on at another gateway.
func TestAChangeThatIsHeldUpAfterTheLastLookUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	errGone := errors.New("the client has gone")
	for _, c := range []struct {
		held, later string
		exists      bool
		stall       time.Duration
	}{
		{"delete", "put", true, 0}, {"delete", "put", false, 0}, {"put", "put", true, 0}, {"put", "put", false, 0},
		{"put", "delete", true, 0}, {"complete", "put", true, 0}, {"put", "put, delete", false, 2 * time.Second},
		{"put", "put, delete", false, 0}, {"put", "delete", false, 0}, {"complete", "put, delete", false, 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := start(t, 1)
			u := w.upload(key)
			parts := []Part{w.part(u, 1, 1)}
			if c.exists {
				w.put(key, "first")
			}
			var move func(time.Duration)
			var gone error
			var want []stripe.Extent
			held := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
				if sent.writes() && gone == nil {
					gone = errGone
					move(c.stall)
					if c.later != "delete" {
						want = w.put(key, "later").Extents
					}
					if c.later != "put" {
						w.must(w.Delete(ctx, bucket, key, Condition{}))
						want = nil
					}
				}
				return sent.send()
			})
			move = shareClock(w.Catalog, held)
			asked := WhileWanted(ctx, func() error { return gone })
			switch c.held {
			case "delete":
				w.want(held.Delete(asked, bucket, key, Condition{}), errGone)
			case "put":
				w.want(held.Commit(asked, bucket, w.object(key, "stale", 1), Condition{}), errGone)
			case "complete":
				w.want(held.Complete(asked, u, parts, &Object{Trace: w.written(key, 1)}, Condition{}), errGone)
			}
			if now := w.Peek(ctx, bucket, key); (now == nil) != (want == nil) || now != nil && !slices.Equal(now.Extents, want) {
				t.Errorf("the key has %+v", now)
			}
		})
	}
}

func TestAPartThatIsHeldUpReplacesALaterOneOnlyIfItIsStillWanted(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{nil, errors.New("the client has gone")} {
		for _, exists := range []bool{false, true} {
			w := start(t, 1)
			u := w.upload(key)
			if exists {
				w.part(u, 1, 1)
			}
			var gone error
			var want []stripe.Extent
			held := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
				if sent.writes() && want == nil {
					gone, want = refusal, w.part(u, 1, 1).Extents
				}
				return sent.send()
			})
			own := Part{Number: 1, Size: 100, Extents: w.written(key, 1)}
			w.want(held.PutPart(WhileWanted(ctx, func() error { return gone }), u, &own), refusal)
			if refusal == nil {
				want = own.Extents
			}
			if parts, _, err := w.Parts(ctx, u, 0, 1); err != nil || !slices.Equal(parts[0].Extents, want) {
				t.Errorf("%v, exists %t: the upload has %+v, %v", refusal, exists, parts, err)
			}
		}
	}
}

// A third gateway, whose clock is ahead, writes other keys all the time.
func TestAClockThatIsAheadStarvesNoWriter(t *testing.T) {
	t.Parallel()
	w := start(t, 1).ofMembers()
	ahead, tries := w.gateway((*call).send), 0
	distant := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() {
			tries++
			w.put(key, "near")
		}
		w.must(ahead.Delete(ctx, bucket, "other", Condition{}))
		return c.send()
	})
	shareClock(w.Catalog, distant)
	ahead.now = func() time.Time { return w.now().Add(clocksDiffer / 2) }
	limited := WhileWanted(ctx, func() error {
		if tries == 3 {
			return errors.New("a new key takes one try, and a hot one two")
		}
		return nil
	})
	a, err := distant.Admit(ctx, bucket, "new", Condition{})
	w.must(err)
	w.must(a.Commit(limited, w.object("new", "", 1)))
	w.must(distant.Commit(limited, bucket, w.object(key, "far", 1), Condition{}))
}
