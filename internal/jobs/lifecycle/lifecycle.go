// Package lifecycle is the gateways' job that carries out buckets' lifecycle rules. Package catalog decides what is due, and
// makes each removal safe against whatever has changed since. So a step may be repeated, also by two gateways at once.
package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/jobs"
)

const (
	atOnce = 1000
	// mostRate is each gateway's removals a second. It is above the target's 2,000 writes, and below what pruning keeps up with.
	mostRate = 3000
	// slowestLook is how soon new rules and a new day are noticed.
	slowestLook = 10 * time.Second
)

// Job makes one pass through each bucket that has rules when those are put, and then one each day.
type Job struct {
	Catalog *catalog.Catalog
	Day     func() catalog.Day
	Now     func() time.Time // the sites' median
	// MayRemove is asked before each batch.
	MayRemove func(context.Context) error
	// Removed is told of each removal, and of each that may have been made. It is called from many goroutines at once.
	Removed func(bucket string, _ catalog.Expiry, certain bool)

	buckets atomic.Pointer[map[string]uint64]
	// Only the runner's one goroutine uses these.
	limit  *rate.Limiter
	passed map[string]pass
}

// pass is a cursor. All that falls due within a day does so at its start, unless a client changes tags or removes versions.
type pass struct {
	Rules uint64        `cbor:"1,keyasint"`
	Day   int64         `cbor:"2,keyasint"`
	At    catalog.Sweep `cbor:"3,keyasint"`
}

func (j *Job) lookEvery() time.Duration {
	return min(max(cmp.Or(time.Duration(j.Day()), slowestLook*10)/10, 100*time.Millisecond), slowestLook)
}

// Watch keeps the list of shards up to date until ctx ends.
func (j *Job) Watch(ctx context.Context) {
	for pace.Sleep(ctx, j.lookEvery()) == nil {
		if buckets, err := j.Catalog.BucketsWithRules(ctx); err == nil {
			j.buckets.Store(&buckets)
		}
	}
}

func (j *Job) known() map[string]uint64 { return *cmp.Or(j.buckets.Load(), new(map[string]uint64)) }

// Shards gives each bucket with rules to one of some gateways.
func (j *Job) Shards(gateways []string) (shards []jobs.Shard) {
	for _, bucket := range slices.Sorted(maps.Keys(j.known())) {
		step := func(ctx context.Context, cursor []byte) (jobs.Progress, error) { return j.step(ctx, bucket, cursor) }
		shards = append(shards, jobs.Shard{Name: bucket, Candidates: jobs.Rotate(gateways, int(uint16(xxh3.HashString(bucket)))), Step: step})
	}
	return shards
}

// Rate leaves the ledger half of its time.
func (j *Job) Rate() jobs.Rate {
	return jobs.Rate{Most: 6 * j.lookEvery(), RestRatio: 1, BetweenPasses: j.lookEvery()}
}

func (j *Job) step(ctx context.Context, bucket string, cursor []byte) (jobs.Progress, error) {
	if j.passed == nil {
		j.limit, j.passed = rate.NewLimiter(mostRate, atOnce), make(map[string]pass)
	}
	maps.DeleteFunc(j.passed, func(bucket string, p pass) bool { return j.known()[bucket] != p.Rules })
	day := j.Day()
	today := day.Of(j.Now())
	if last, any := j.passed[bucket]; any && cursor == nil && last.Day >= today {
		return jobs.Progress{Idle: j.lookEvery()}, nil
	}
	l, err := j.Catalog.Lifecycle(ctx, bucket)
	if err != nil {
		return jobs.Progress{}, err
	} else if err := l.Halted(); err != nil {
		return jobs.Progress{}, fmt.Errorf("%s: %w", bucket, err)
	}
	var p pass
	if cbor.Unmarshal(cursor, &p) != nil || p.Rules != l.Digest() {
		p = pass{Rules: l.Digest(), Day: today}
	}
	b, began := &batch{Job: j, rules: l}, time.Now()
	p.At, err = j.Catalog.Due(ctx, l, day, 0, p.At, func(e catalog.Expiry) error { return b.add(ctx, e) })
	if err == nil {
		err = b.flush(ctx)
	}
	progress := jobs.Progress{Done: b.removed, Skipped: b.skipped, Finished: p.At.Done, Busy: time.Since(began) - b.took}
	if err != nil {
		return progress, err
	} else if p.At.Done {
		j.passed[bucket] = p
	}
	progress.Cursor, err = cbor.Marshal(p)
	return progress, err
}

// batch has removals share the entries of the ledgers' log.
type batch struct {
	*Job
	rules   *catalog.Lifecycle
	due     []catalog.Expiry
	removed int64
	skipped jobs.Skipped
	took    time.Duration
}

func (b *batch) add(ctx context.Context, e catalog.Expiry) error {
	if b.due = append(b.due, e); len(b.due) < atOnce {
		return nil
	}
	return b.flush(ctx)
}

func (b *batch) flush(ctx context.Context) (failure error) {
	due, began := b.due, time.Now()
	if b.due = nil; len(due) == 0 {
		return nil
	}
	defer func() { b.took += time.Since(began) }()
	if err := cmp.Or(b.limit.WaitN(ctx, len(due)), b.MayRemove(ctx)); err != nil {
		return err
	}
	var mu sync.Mutex
	b.Catalog.InBulk(len(due), func(i int) {
		removed, err := b.expire(ctx, due[i])
		mu.Lock()
		defer mu.Unlock()
		switch {
		case removed:
			b.removed++
		case errors.Is(err, catalog.ErrUnavailable), errors.Is(err, catalog.ErrUnknown), ctx.Err() != nil:
			failure = cmp.Or(failure, err)
		case err != nil: // as when a full catalog has no room for a delete marker, while later keys have versions to erase
			b.skipped.Add(b.rules.Bucket+"/"+due[i].Key(), err)
		}
	})
	return failure
}

// expire sees a removal through once it has begun, also if the job is paused, so that the access log can say what was removed.
// The catalog bounds the wait.
func (b *batch) expire(ctx context.Context, e catalog.Expiry) (removed bool, _ error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	removed, err := b.Catalog.Expire(context.WithoutCancel(ctx), b.rules, e)
	if removed || errors.Is(err, catalog.ErrUnknown) {
		b.Removed(b.rules.Bucket, e, removed)
	}
	return removed, err
}
