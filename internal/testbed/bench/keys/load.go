package keys

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Load is what one site asks of the catalog in each second.
type Load struct {
	Commits, Lookups float64
	Pages            float64 // of keys, and as many of folders
	Audited          float64 // stripes
	Checked          float64 // objects
}

// Timing is how the calls of one kind fared that were due in some span of time. A call is timed from when it was due.
type Timing struct {
	Call   string  `json:"call"`
	Calls  int     `json:"calls"`
	Failed int     `json:"failed"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	Most   float64 `json:"most_ms"`
}

// Step is a span of the run.
type Step struct {
	From    time.Time `json:"from"`
	Timings []Timing  `json:"timings"`
}

// Result is a whole run, and its steps.
type Result struct {
	Timings  []Timing `json:"timings"`
	Timeline []Step   `json:"timeline"`
	Failure  string   `json:"first_failure,omitempty"`
}

const (
	mostAwaited = 20_000 // calls of one kind; one more counts as failed
	auditRun    = 4096   // stripes, as in package reclaim
	auditTurns  = 64
	checkRun    = 1000
)

var errWrong = errors.New("a wrong answer")

type sample struct {
	due, took time.Duration
	failed    bool
}

// Run keeps the load up for a time, whether or not the catalog keeps pace. A wrong answer is an error.
func (c Catalog) Run(ctx context.Context, l Load, length, step time.Duration) (*Result, error) {
	if c.Images < 2*page {
		return nil, fmt.Errorf("the catalog must hold at least %d images", 2*page)
	}
	if err := c.lookup(ctx); err != nil {
		return nil, fmt.Errorf("looking an image up: %w", err)
	}
	ctx, stop := context.WithCancelCause(ctx)
	var watching, calls sync.WaitGroup
	defer watching.Wait()
	defer stop(nil)
	watching.Go(func() { c.Watch(ctx) }) // as a gateway does, which adds a condition to every call

	kinds := []struct {
		name string
		rate float64
		call func(context.Context) error
	}{
		{"commit", l.Commits, c.commit}, {"lookup", l.Lookups, c.lookup},
		{"list keys", l.Pages, c.listKeys}, {"list folders", l.Pages, c.listFolders},
		{"audit", l.Audited / auditRun, c.audit}, {"check", l.Checked / checkRun, c.check},
	}
	var mu sync.Mutex
	r, samples, began := new(Result), make([][]sample, len(kinds)), time.Now()
	note := func(kind int, due time.Duration, err error) {
		took := time.Since(began) - due
		mu.Lock()
		defer mu.Unlock()
		samples[kind] = append(samples[kind], sample{due, took, err != nil})
		if errors.Is(err, errWrong) {
			stop(fmt.Errorf("%s: %w", kinds[kind].name, err))
		} else if err != nil && r.Failure == "" {
			r.Failure = err.Error()
		}
	}
	for i, k := range kinds {
		calls.Go(func() {
			awaited := make(chan struct{}, mostAwaited)
			for n := 0.0; n < k.rate*length.Seconds(); n++ {
				due := time.Duration(n / k.rate * float64(time.Second))
				if pace.Sleep(ctx, due-time.Since(began)) != nil {
					return
				}
				select {
				case awaited <- struct{}{}:
					calls.Go(func() { note(i, due, k.call(ctx)); <-awaited })
				default:
					note(i, due, errors.New("too many calls are under way"))
				}
			}
		})
	}
	calls.Wait()

	timings := func(from, to time.Duration) (all []Timing) {
		for i, k := range kinds {
			all = append(all, timing(k.name, samples[i], from, to))
		}
		return all
	}
	for from := time.Duration(0); from < length; from += step {
		r.Timeline = append(r.Timeline, Step{began.Add(from), timings(from, from+step)})
	}
	r.Timings = timings(0, length)
	return r, context.Cause(ctx)
}

func timing(name string, samples []sample, from, to time.Duration) Timing {
	t := Timing{Call: name}
	var ms []float64
	for _, s := range samples {
		if s.due < from || s.due >= to {
			continue
		}
		ms = append(ms, s.took.Seconds()*1000)
		if s.failed {
			t.Failed++
		}
	}
	if len(ms) > 0 {
		slices.Sort(ms)
		t.Calls, t.P50, t.P99, t.Most = len(ms), ms[len(ms)/2], ms[len(ms)*99/100], ms[len(ms)-1]
	}
	return t
}

// commit makes the two calls of a small PUT, under a new key.
func (c Catalog) commit(ctx context.Context) error {
	key := fmt.Sprintf("tiles/%016x.png", rand.Uint64())
	admission, err := c.Admit(ctx, bucket, key, catalog.Condition{})
	if err != nil {
		return err
	}
	b, err := c.NewBlob(ctx, c.Group(bucket, key))
	if err != nil {
		return err
	}
	o := &catalog.Object{
		Key: key, Size: 2e3 + rand.Int64N(36e3), MD5: md5.Sum([]byte(key)), Headers: catalog.Headers{ContentType: "image/png"},
		Checksum: catalog.Checksum{Algorithm: "CRC64NVME", Value: binary.BigEndian.AppendUint64(nil, rand.Uint64())},
	}
	o.Extents = []stripe.Extent{{Stripe: b.Stripe(0), Volume: 9001, PartSize: uint32(o.Size) + 200, Offset: 150, Length: uint32(o.Size)}}
	return admission.Commit(ctx, o)
}

func (c Catalog) lookup(ctx context.Context) error {
	want := c.image(rand.IntN(c.Images))
	got, err := c.Lookup(ctx, bucket, want.Key)
	if errors.Is(err, catalog.ErrNoSuchKey) || err == nil && !slices.Equal(got.Extents, want.Extents) {
		return errWrong
	}
	return err
}

func (c Catalog) listKeys(ctx context.Context) error {
	after := rand.IntN(c.Images - page)
	p, err := c.List(ctx, bucket, catalog.Query{After: keyOf(after), Limit: page})
	if err == nil && (len(p.Entries) != page || p.Entries[page-1].Key != keyOf(after+page)) {
		return errWrong
	}
	return err
}

// listFolders gets a page of them, or all but the first if there are fewer.
func (c Catalog) listFolders(ctx context.Context) error {
	folders := c.Images / perFolder
	n := min(page, folders-1)
	after := rand.IntN(folders-n) * perFolder
	p, err := c.List(ctx, bucket, catalog.Query{Prefix: "scenes/", Delimiter: "/", After: folderOf(after), Limit: n})
	if err == nil && (len(p.Prefixes) != n || p.Prefixes[n-1] != folderOf(after+n*perFolder)) {
		return errWrong
	}
	return err
}

// audit asks what a healer's audit does about a run of stripes.
func (c Catalog) audit(ctx context.Context) error {
	var ids, inDepth []stripe.ID
	first := rand.IntN(max(c.Images-auditRun/2, 1))
	for i := first; i < min(first+auditRun/2, c.Images); i++ {
		o := c.image(i)
		for _, x := range append(o.Extents[:1], o.Trace...) {
			ids = append(ids, x.Stripe)
			if i%auditTurns == 0 {
				inDepth = append(inDepth, x.Stripe)
			}
		}
	}
	unclaimed, errBulk := c.Unclaimed(ctx, ids)
	notAlive, errDepth := c.Fates(ctx, inDepth, time.Time{})
	if len(unclaimed) > 0 || len(notAlive) > 0 {
		return errWrong
	}
	return errors.Join(errBulk, errDepth)
}

// check reads what a gateway's check does about a run of objects.
func (c Catalog) check(ctx context.Context) error {
	w := &catalog.Walk{Bucket: bucket, Prefix: folderOf(rand.IntN(c.Images - checkRun)), Local: true}
	objects, _, err := c.Next(ctx, w, 10*checkRun)
	if err == nil && len(objects) != checkRun {
		return errWrong
	}
	return err
}
