package keys

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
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

func (b *bench) operations(ctx context.Context) ([]operation, error) {
	ids, err := b.someStripes(ctx)
	return []operation{
		{"lookup", 1, b.lookup},
		{"list 1,000 keys", 20, b.listKeys},
		{"list 2 folders", 20, b.listFolders},
		{"settle 1,000 live stripes", 20, func(ctx context.Context) error { return b.settle(ctx, ids) }},
		{"overwrite", 1, func(ctx context.Context) error { return b.commit(ctx, rand.IntN(b.keys)) }},
		{"commit a new key", 1, func(ctx context.Context) error { return b.commit(ctx, b.keys+rand.IntN(9e8)) }},
	}, err
}

// compare lets the two catalogs take short turns, so that whatever else the machine does slows both.
func compare(ctx context.Context, pair [2]*bench) (empty, loaded []Timing, err error) {
	const turns = 5
	var operations [2][]operation
	for side, b := range pair {
		if operations[side], err = b.operations(ctx); err != nil {
			return nil, nil, err
		}
	}
	for i, op := range operations[0] {
		var tallies [2]tally
		for turn := range 2 * turns {
			samples := max(pair[0].Samples/op.weight/turns, 1)
			if err := tallies[turn%2].add(ctx, operations[turn%2][i], samples); err != nil {
				return nil, nil, fmt.Errorf("%s: %w", op.name, err)
			}
		}
		empty, loaded = append(empty, tallies[0].timing(op.name)), append(loaded, tallies[1].timing(op.name))
		pair[0].Progress("timing operations", i+1, len(operations[0]))
	}
	return empty, loaded, nil
}

type tally struct {
	ms      []float64 // with one client
	crowded int       // operations with many
	took    time.Duration
}

func (t *tally) add(ctx context.Context, op operation, samples int) error {
	for range samples {
		began := time.Now()
		if err := op.run(ctx); err != nil {
			return err
		}
		t.ms = append(t.ms, time.Since(began).Seconds()*1000)
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(Clients)
	began := time.Now()
	for range 8 * samples {
		t.crowded++
		all.Go(func() error { return op.run(ctx) })
	}
	err := all.Wait()
	t.took += time.Since(began)
	return err
}

func (t *tally) timing(name string) Timing {
	slices.Sort(t.ms)
	return Timing{name, t.ms[len(t.ms)/2], t.ms[len(t.ms)*99/100], float64(t.crowded) / t.took.Seconds()}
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
