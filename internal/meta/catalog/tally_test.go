package catalog

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// tallying runs a gateway's tally of group 0, which is killed and started again after each life.
func (w *world) tallying(life time.Duration) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for running.Err() == nil {
			ctx, kill := context.WithTimeout(running, life)
			_ = w.Tally(ctx, 0, func() bool { return true })
			kill()
		}
	})
	return func() { cancel(); wg.Wait() }
}

// wantUsage waits until the totals are what a plain walk finds.
func (w *world) wantUsage() {
	w.t.Helper()
	want := make(map[string]Usage)
	w.must(w.home().walkLatest(ctx, under(objectSpace), func(kv *keyValue) error {
		o, err := decodeObject("", kv)
		want[nameOf(kv.Key).Bucket] = want[nameOf(kv.Key).Bucket].plus(Usage{1, o.Size})
		return err
	}))
	for limit := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		got, err := w.Usage(ctx)
		if w.must(err); maps.Equal(got, want) && w.StaleUsage(ctx) == "" {
			return
		} else if time.Now().After(limit) {
			w.t.Fatalf("got %v (%s), want %v", got, w.StaleUsage(ctx), want)
		}
	}
}

func TestUsageIsExactWhateverHappensToItsTally(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	const buckets, keys = 2 * maxOps, 40
	for b := range buckets {
		var objects []*Object
		for k := range keys {
			objects = append(objects, &Object{Key: fmt.Sprint(k), Size: rand.Int64N(1000)})
		}
		w.must(w.CreateBucket(ctx, fmt.Sprint(b), false))
		w.must(w.Stock(ctx, fmt.Sprint(b), objects))
	}
	churn := func(changes int) {
		var wg sync.WaitGroup
		for range 8 {
			wg.Go(func() {
				for range changes / 8 {
					b, key := fmt.Sprint(rand.IntN(buckets)), fmt.Sprint(rand.IntN(keys+10))
					if rand.IntN(3) == 0 {
						w.must(w.Delete(ctx, b, key, Condition{}))
					} else {
						w.must(w.Commit(ctx, b, w.object(key, "", 1+rand.IntN(3)), Condition{}))
					}
				}
			})
		}
		wg.Wait()
	}
	if w.StaleUsage(ctx) == "" {
		t.Error("nothing has been counted, and that is not said")
	}

	// The first count, under load, by two gateways that keep dying.
	one, other := w.tallying(90*time.Millisecond), w.tallying(140*time.Millisecond)
	churn(2000)
	one()
	other()
	stop := w.tallying(time.Hour)
	w.wantUsage()
	stop()

	// Nobody follows until the history is gone.
	churn(100)
	now, err := w.home().read(ctx, linearizable, under(stampKey))
	w.must(err)
	_, err = w.etcd.Compact(ctx, now.revision)
	w.must(err)
	if w.later(time.Hour).StaleUsage(ctx) == "" {
		t.Error("an old tally is not said to be")
	}
	defer w.tallying(time.Hour)()
	churn(500)
	w.wantUsage()

	// The group is erased under a running tally.
	w.erase(0)
	r, err := w.BeginRestore(ctx, []bool{true})
	w.must(err)
	w.must(r.Apply(ctx, adding([]Entry{{Bucket: bucket, Object: w.object("k", "", 2)}})))
	w.must(r.Finish(ctx))
	w.wantUsage()
	w.must(w.Fits(ctx, bucket, 300, 100))
	w.want(w.Fits(ctx, bucket, 300, 101), ErrQuota)
}
