package keys

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/stripe"
)

// Timing is one operation's latency with a single client, and its rate with several.
type Timing struct {
	Operation string  `json:"operation"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	PerSecond float64 `json:"per_second"`
}

// Clients is how many work at once while a rate is measured.
const Clients = 32

const page = 1000

type operation struct {
	name   string
	weight int // a heavy operation gets fewer samples
	run    func(context.Context) error
}

func (b *bench) timeAll(ctx context.Context) (timings []Timing, err error) {
	ids, err := b.someStripes(ctx)
	if err != nil {
		return nil, err
	}
	operations := []operation{
		{"lookup", 1, b.lookup},
		{"list 1,000 keys", 20, b.listKeys},
		{"list 2 folders", 20, b.listFolders},
		{"settle 1,000 live stripes", 20, func(ctx context.Context) error { return b.settle(ctx, ids) }},
		{"overwrite", 1, func(ctx context.Context) error { return b.commit(ctx, rand.IntN(b.keys)) }},
		{"commit a new key", 1, func(ctx context.Context) error { return b.commit(ctx, b.keys+rand.IntN(9e8)) }},
	}
	for i, op := range operations {
		t, err := op.time(ctx, max(b.Samples/op.weight, 1))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", op.name, err)
		}
		timings = append(timings, t)
		b.Progress("timing operations", i+1, len(operations))
	}
	return timings, nil
}

func (op operation) time(ctx context.Context, samples int) (Timing, error) {
	ms := make([]float64, samples)
	for i := range ms {
		began := time.Now()
		if err := op.run(ctx); err != nil {
			return Timing{}, err
		}
		ms[i] = time.Since(began).Seconds() * 1000
	}
	slices.Sort(ms)

	const moreSamples = 8
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(Clients)
	began := time.Now()
	for range moreSamples * samples {
		all.Go(func() error { return op.run(ctx) })
	}
	err := all.Wait()
	return Timing{op.name, ms[samples/2], ms[samples*99/100], float64(moreSamples*samples) / time.Since(began).Seconds()}, err
}

var errWrong = errors.New("wrong answer")

func (b *bench) commit(ctx context.Context, i int) error {
	return b.catalog.Commit(ctx, bucket, b.object(i), catalog.Condition{})
}

func (b *bench) lookup(ctx context.Context) error {
	want := b.object(rand.IntN(b.keys))
	got, err := b.catalog.Lookup(ctx, bucket, want.Key)
	if err == nil && got.MD5 != want.MD5 {
		return errWrong
	}
	return err
}

func (b *bench) listKeys(ctx context.Context) error {
	after := rand.IntN(b.keys - page)
	p, err := b.catalog.List(ctx, bucket, catalog.Query{After: keyOf(after), Limit: page})
	if err == nil && (len(p.Entries) != page || p.Entries[page-1].Key != keyOf(after+page)) {
		return errWrong
	}
	return err
}

// listFolders starts at the very first key, from where etcd would walk furthest.
func (b *bench) listFolders(ctx context.Context) error {
	p, err := b.catalog.List(ctx, bucket, catalog.Query{Prefix: "scenes/", Delimiter: "/", Limit: 2})
	if err == nil && !slices.Equal(p.Prefixes, []string{"scenes/000000/", "scenes/000001/"}) {
		return errWrong
	}
	return err
}

// someStripes returns a page of stripes of objects from all over the catalog.
func (b *bench) someStripes(ctx context.Context) (ids []stripe.ID, err error) {
	for i := range page {
		o, err := b.catalog.Lookup(ctx, bucket, keyOf(i*(b.keys/page)))
		if err != nil {
			return nil, err
		}
		ids = append(ids, o.Extents[0].Stripe)
	}
	return ids, nil
}

func (b *bench) settle(ctx context.Context, live []stripe.ID) error {
	dead, err := b.catalog.Settle(ctx, live, time.Time{})
	if len(dead) > 0 {
		return errWrong
	}
	return err
}
