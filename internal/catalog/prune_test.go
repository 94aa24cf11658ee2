package catalog

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A gateway whose member lags replaces a large object without knowing of it, and dies before it can log that.
func TestThePartsOfALargeObjectGoAlthoughItsReplacementWasNeverLogged(t *testing.T) {
	t.Parallel()
	w := start(t, 1).ofMembers()
	stale, err := w.home().read(ctx, linearizable, one("any"))
	w.must(err)
	u := w.upload("large")
	parts := []Part{w.part(u, 1, maxInline), w.part(u, 2, 1)}
	w.put("large", "small") // only a second try replaces what it has not seen

	tries := 0
	dying := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if tries == 2 {
			return nil, errLost
		} else if c.writes() {
			tries++
		}
		if tries == 2 {
			w.must(w.Complete(ctx, u, parts, &Object{Trace: w.written("large", 1)}, Condition{}))
		}
		return c.sendAt(stale.revision)
	}).waiting(2 * time.Second)
	shareClock(w.Catalog, dying)
	w.must(dying.Commit(ctx, bucket, w.object("large", "", 1), Condition{}))

	w.wantDead(w.Catalog, ids(parts[0].Extents, parts[1].Extents), ids(parts[0].Extents, parts[1].Extents)) // as the audit finds
	for _, days := range []time.Duration{2, 9, 30} {
		w.must(w.later(days * 24 * time.Hour).Prune(ctx))
	}
	if n := w.count(partSpace); n > 0 {
		t.Errorf("a month later, the catalog still has %d of its parts", n)
	}
}

func TestAnEntryInTheLogDeletesNoPartThatIsInUse(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	done, open := w.upload("large"), w.upload("open")
	unchosen := w.part(done, 1, 1)
	parts := []Part{w.part(done, 2, maxInline), w.part(done, 3, 1)}
	w.must(w.Complete(ctx, done, parts, &Object{Trace: w.written("large", 1)}, Condition{}))
	w.wantDead(w.Catalog, ids(unchosen.Extents), ids(unchosen.Extents))
	w.part(open, 1, 1)
	for _, forged := range []string{done.ID, open.ID, done.ID[:2]} {
		w.must(w.home().writeAll(ctx, w.log(w.home(), logRecord{Upload: forged})))
	}
	for _, days := range []time.Duration{2, 4} {
		w.must(w.later(days * 24 * time.Hour).Prune(ctx))
	}
	if parts, logged := w.count(partSpace), w.count(logSpace); parts != 4 || logged > 0 {
		t.Errorf("%d of 4 parts are left, and %d entries of the log", parts, logged)
	}
}

// A delete leaves a small record for six hours, and a PUT may take seven days.
func TestOneSlowWriteDoesNotKeepEveryonesRecordsForAWeek(t *testing.T) {
	t.Parallel()
	const deletes, age = 200, 6 * 24 * time.Hour
	for name, renewed := range map[string]bool{"with no slow write": false, "beside a slow write": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1)
			slow := w.object("slow", "", 1)
			others := w.later(time.Second)
			for i := range deletes {
				o := w.object(fmt.Sprint("other", i), "", 1)
				o.Extents[0].Stripe = stripe.NewBlob(0, others.now()).Stripe(0)
				w.must(others.Commit(ctx, bucket, o, Condition{}))
				w.must(others.Delete(ctx, bucket, o.Key, Condition{}))
				w.wantDead(others, ids(o.Extents), ids(o.Extents))
			}
			if renewed {
				w.must(w.later(age).Renew(ctx, slow.Extents[0].Stripe.Blob()))
			}
			w.must(w.later(age + time.Minute).Prune(ctx))
			if left := w.count(markSpace, refSpace, bundleSpace); left > 10 {
				t.Errorf("six days after %d objects were deleted and freed, %d of their records are left", deletes, left)
			}
			if renewed {
				w.must(w.Commit(ctx, bucket, slow, Condition{}))
			}
		})
	}
}

func TestAWriteThatTheFloorHasPassed(t *testing.T) {
	t.Parallel()
	prune := func(w *world, at time.Duration, renewed ...*Object) {
		for _, o := range renewed {
			w.must(w.later(at).Renew(ctx, o.Extents[0].Stripe.Blob()))
		}
		w.must(w.later(at-keepMarks-time.Hour).Delete(ctx, bucket, "other", Condition{}))
		w.must(w.later(at).Prune(ctx))
	}
	for name, check := range map[string]func(w *world, slow, second *Object){
		"commits, and so does the next": func(w *world, slow, second *Object) {
			prune(w, 2*day, slow, second)
			w.must(w.Commit(ctx, bucket, slow, Condition{}))
			prune(w, 3*day, second)
			w.must(w.Commit(ctx, bucket, second, Condition{}))
			prune(w, 4*day)
			w.wantDead(w.Catalog, ids(slow.Extents, second.Extents), nil)
			if n := w.count(markSpace); n > 0 {
				w.t.Errorf("%d marks are left", n)
			}
		},
		"loses to a burial": func(w *world, slow, _ *Object) {
			w.wantDead(w.Catalog, ids(slow.Extents), ids(slow.Extents))
			prune(w, 2*day, slow)
			w.want(w.Commit(ctx, bucket, slow, Condition{}), ErrAbandoned)
		},
		"cannot come back after a silence": func(w *world, slow, second *Object) {
			w.wantDead(w.Catalog, ids(slow.Extents), ids(slow.Extents))
			w.must(w.later(2*day).Renew(ctx, second.Extents[0].Stripe.Blob()))
			w.must(w.later(2 * day).Prune(ctx)) // which raises the floor no higher
			prune(w, 3*day, slow, second)
			w.want(w.Commit(ctx, bucket, slow, Condition{}), ErrAbandoned)
			w.must(w.Commit(ctx, bucket, second, Condition{}))
		},
		"applies once": func(w *world, slow, _ *Object) {
			var echo *call
			w.must(w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if c.writes() {
					echo = c
				}
				return c.send()
			}).Commit(ctx, bucket, slow, Condition{}))
			w.must(w.later(day).Delete(ctx, bucket, slow.Key, Condition{}))
			_, err := echo.send()
			w.must(err)
			_, err = w.Lookup(ctx, bucket, slow.Key)
			w.want(err, ErrNoSuchKey)
		},
		"wins against a burial that has not seen it": func(w *world, slow, _ *Object) {
			commit := sync.OnceFunc(func() {
				w.must(w.Commit(ctx, bucket, slow, Condition{}))
			})
			healer := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if c.writes() {
					commit()
				}
				return c.send()
			})
			w.wantDead(healer, ids(slow.Extents), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1)
			slow, second := w.object("slow", "", 1), w.object("second", "", 1)
			prune(w, day, slow, second)
			if n := w.count(markSpace); n != 2 {
				t.Fatalf("there are %d marks, want the two renewals", n)
			}
			check(w, slow, second)
		})
	}
}

// The log names an open upload. Its only part is replaced, and it is completed, between the pruner's two reads.
func TestPruningSparesPartsThatWereWrittenWhileItLooked(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload("large")
	first := w.part(u, 1, 1)
	w.must(w.home().writeAll(ctx, w.log(w.home(), logRecord{Upload: u.ID})))
	var chosen []Part
	marks := blobKey(markSpace, first.Extents[0].Stripe.Blob())
	pruner := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if chosen == nil && !c.writes() && strings.HasSuffix(string(c.Success[0].GetRequestRange().GetKey()), marks) {
			chosen = []Part{w.part(u, 1, maxInline), w.part(u, 2, 1)}
			w.must(w.Complete(ctx, u, chosen, &Object{}, Condition{}))
		}
		return c.send()
	})
	pruner.now = w.later(2 * keepLog).now
	w.must(pruner.Prune(ctx))
	if chosen == nil {
		t.Fatal("the order was not forced")
	}
	if n := w.count(partSpace); n != 2 {
		t.Errorf("an acknowledged object has %d of its 2 part records", n)
	}
	w.wantDead(w.Catalog, ids(chosen[0].Extents[:1], chosen[1].Extents), nil)
}

// It may have been completed among the changes that were lost, and a search needs its parts.
func TestAnUploadIsNotIdleBeforeALoss(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	part := ids(w.part(w.upload(key), 1, 2).Extents)
	w.must(w.later(6 * day).DistrustMarks(ctx))
	w.must(w.later(8 * day).Prune(ctx))
	w.wantDead(w.Catalog, part, nil)
	w.must(w.later(14 * day).Prune(ctx))
	w.wantDead(w.Catalog, part, part)
}

// The nodes keep the other objects from before a loss until an operator lets them go.
func TestAnUploadFromBeforeALossWaitsForAnOperator(t *testing.T) {
	bug.Known(t, "lost_completion_expires")
	w := start(t, 1)
	part := ids(w.part(w.upload(key), 1, 2).Extents)
	w.must(w.DistrustMarks(ctx))
	w.must(w.later(8 * day).Prune(ctx))
	w.wantDead(w.Catalog, part, nil)
}
