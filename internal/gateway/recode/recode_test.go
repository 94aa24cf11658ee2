package recode

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const (
	bucket      = "images"
	stripeBytes = 4

	three, four volume.ID = 3, 4 // volumes, by their number of sites
)

// world is a real catalog over an archive in memory.
type world struct {
	*testing.T
	*catalog.Catalog

	mu      sync.Mutex
	stripes map[stripe.ID][]byte
	labels  map[stripe.ID]stripe.Label
	copies  int
	target  volume.ID
	during  func() // runs once, between a copy and its transaction
}

func newWorld(t *testing.T, writeOnce bool) *world {
	w := &world{
		T: t, Catalog: catalog.New([]*clientv3.Client{ledgertest.Start(t)}), target: four,
		stripes: make(map[stripe.ID][]byte), labels: make(map[stripe.ID]stripe.Label),
	}
	w.SetPatience(5 * time.Minute) // a busy machine must fail no commit
	w.must(errors.Join(w.Format(t.Context()), w.CreateBucket(t.Context(), bucket, writeOnce)))
	return w
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

// store puts a text's stripes in the volumes, by turns.
func (w *world) store(text string, volumes ...volume.ID) (extents []stripe.Extent) {
	w.mu.Lock()
	defer w.mu.Unlock()
	blob := stripe.NewBlob(0, time.Now())
	for data := range slices.Chunk([]byte(text), stripeBytes) {
		e := stripe.Extent{Stripe: blob.Stripe(uint16(len(extents))), Length: uint32(len(data))}
		e.Volume, w.stripes[e.Stripe] = volumes[len(extents)%len(volumes)], data
		extents = append(extents, e)
	}
	return extents
}

func (w *world) Write(_ context.Context, _ stripe.Group, l stripe.Label, body io.Reader, _ int64) (stripe.Written, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return stripe.Written{}, err
	}
	extents := w.store(string(data), w.target)
	w.mu.Lock()
	during := w.during
	w.labels[extents[0].Stripe], w.copies, w.during = l, w.copies+1, nil
	w.mu.Unlock()
	if during != nil {
		during()
	}
	return stripe.Written{Extents: extents}, nil
}

func (w *world) Read(_ context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var data []byte
	for _, e := range extents {
		if w.stripes[e.Stripe] == nil {
			return nil, stripe.ErrUnreadable
		}
		data = append(data, w.stripes[e.Stripe]...)
	}
	return io.NopCloser(bytes.NewReader(data[offset:][:length])), nil
}

func (w *world) put(key, text string, volumes ...volume.ID) error {
	return w.Commit(w.Context(), bucket, &catalog.Object{
		Key: key, Size: int64(len(text)), MD5: md5.Sum([]byte(text)), Extents: w.store(text, volumes...),
		Headers: catalog.Headers{ContentType: "image/tiff"}, Checksum: catalog.Checksum{Algorithm: "CRC32", Value: []byte{2}},
	}, catalog.Condition{})
}

// upload stores a text once for each of the volumes, as the parts of one object.
func (w *world) upload(key, text string, volumes ...volume.ID) {
	u := &catalog.Upload{Bucket: bucket, Key: key}
	w.must(w.CreateUpload(w.Context(), u))
	parts, sum := make([]catalog.Part, len(volumes)), md5.Sum([]byte(text))
	for i, v := range volumes {
		parts[i] = catalog.Part{Number: 2*i + 1, Size: int64(len(text)), MD5: sum, Extents: w.store(text, v)}
		w.must(w.PutPart(w.Context(), u, &parts[i]))
	}
	o := &catalog.Object{Key: key, MD5: md5.Sum(bytes.Repeat(sum[:], len(parts)))}
	w.must(w.Complete(w.Context(), u, parts, w.traced(o, parts), catalog.Condition{}))
}

func (w *world) traced(o *catalog.Object, parts []catalog.Part) *catalog.Object {
	o.Trace = w.store(string(catalog.EncodeTrace(o, parts)), three)
	return o
}

func (w *world) recoder() *Recoder {
	return &Recoder{
		Catalog: w.Catalog, Archive: w, Memory: 1 << 30, Narrow: func(v volume.ID) bool { return v == three },
		Work: func(context.Context) bool { return true }, Log: slog.New(slog.DiscardHandler),
	}
}

func (w *world) pass() (failed int64) {
	page, after, err := w.Page(w.Context(), 0, nil, pageObjects)
	if err != nil || after != nil {
		w.Errorf("the page ends at %q: %v", after, err)
	}
	_, failed = w.recoder().copyAll(w.Context(), page)
	return failed
}

// entries frees what the log names and is dead, as a healer would. All that is left must belong to an object.
func (w *world) entries() (entries []catalog.Entry) {
	w.Helper()
	refs, _, err := w.Released(w.Context(), nil, time.Now().Add(time.Hour), 10_000)
	w.must(err)
	var asked []stripe.ID
	for _, r := range refs {
		asked = append(asked, r.ID)
	}
	owned := 0
	w.must(w.Contents(0).Export(w.Context(), func(e catalog.Entry) error {
		entries, owned = append(entries, e), owned+len(e.Extents())
		for _, x := range e.Extents() {
			asked = append(asked, x.Stripe) // as an audit would
		}
		return nil
	}))
	dead, err := w.Settle(w.Context(), asked, time.Time{})
	w.must(err)
	for _, id := range dead {
		delete(w.stripes, id)
	}
	if len(w.stripes) != owned {
		w.Fatalf("%d stripes are left, and objects own %d", len(w.stripes), owned)
	}
	return entries
}

func (w *world) holds(key, want string) {
	w.Helper()
	o, err := w.Lookup(w.Context(), bucket, key)
	w.must(err)
	extents, _, err := w.Extents(w.Context(), bucket, o, 0, o.Size)
	w.must(err)
	body, err := w.Read(w.Context(), extents, 0, o.Size)
	w.must(err)
	if got, _ := io.ReadAll(body); string(got) != want {
		w.Errorf("%s holds %.40q, want %.40q", key, got, want)
	}
}

// long is a part so large that its object keeps its extents in the parts' own keys.
var long = strings.Repeat("0123456789", 60)

func TestOnlyTheStripesChange(t *testing.T) {
	w := newWorld(t, true)
	w.must(errors.Join(w.put("narrow", "ab", three), w.put("mixed", "abcdefghij", four, three), w.put("wide", "ab", four)))
	w.must(w.Commit(t.Context(), bucket, w.traced(&catalog.Object{Key: "empty"}, nil), catalog.Condition{}))
	w.upload("multipart", "abcdef", three, four, three)
	w.upload("paged", long, four, three, three)
	before := w.entries()
	if failed := w.pass() + w.pass(); failed > 0 || w.copies != 9 {
		t.Errorf("%d copies, want 9, and %d bytes failed", w.copies, failed)
	}
	for i, e := range w.entries() {
		was, writes := *before[i].Object, before[i].Writes()
		was.Extents, was.Trace, was.Revision = e.Object.Extents, e.Object.Trace, e.Object.Revision
		if !reflect.DeepEqual(&was, e.Object) || w.recoder().narrow(e.Extents()) {
			t.Errorf("%+v became %+v", before[i].Object, e.Object)
		}
		if changed := e.Key() != "wide"; e.Object.Relocates(before[i].Object) != changed {
			t.Errorf("a reader of %s cannot tell what happened to it", e.Key())
		}
		for j, write := range e.Writes() {
			want := stripe.Label{
				Bucket: bucket, Key: was.Key, Upload: was.Upload, Part: writes[j].Part, Meta: catalog.Meta{Properties: catalog.Properties{Headers: was.Headers}}.Encode(),
				Origin: &writes[j].Extents[0], Modified: was.Modified.UnixMilli(),
			}
			if want.Part != catalog.TracePart {
				want.Sum = was.Checksum.Algorithm
			} else if was.Key == "paged" { // whose trace speaks for parts that are not encrypted
				want.Framing = stripe.Authenticated
			}
			if got, copied := w.labels[write.Extents[0].Stripe]; copied && !reflect.DeepEqual(got, want) {
				t.Errorf("a copy is labelled %+v, want %+v", got, want)
			}
		}
	}
	for key, text := range map[string]string{
		"narrow": "ab", "mixed": "abcdefghij", "multipart": strings.Repeat("abcdef", 3), "paged": strings.Repeat(long, 3),
	} {
		w.holds(key, text)
	}
}

func TestRacesDuringARecode(t *testing.T) {
	kinds := map[string]func(*world) string{
		"whole":     func(w *world) string { w.must(w.put("k", "abcdef", three)); return "abcdef" },
		"multipart": func(w *world) string { w.upload("k", "abcdef", three, three); return "abcdefabcdef" },
		"paged":     func(w *world) string { w.upload("k", long, three, three); return long + long },
	}
	// Each gives what the key must hold in the end.
	races := map[string]func(w *world, text string) (string, error){
		"overwrite": func(w *world, _ string) (string, error) { return "newer!", w.put("k", "newer!", four) },
		"delete": func(w *world, _ string) (string, error) {
			return "", w.Delete(w.Context(), bucket, "k", catalog.Condition{})
		},
		"another recoder": func(w *world, text string) (string, error) { w.pass(); return text, nil },
	}
	for kind, write := range kinds {
		for name, race := range races {
			t.Run(fmt.Sprint(kind, "/", name), func(t *testing.T) {
				w := newWorld(t, false)
				want, raceErr := write(w), errors.New("the race never ran")
				w.during = func() { want, raceErr = race(w, want) }
				failed := w.pass()
				w.must(raceErr)
				entries := w.entries()
				if failed > 0 || want == "" && len(entries) > 0 || want != "" && w.recoder().narrow(entries[0].Extents()) {
					t.Fatalf("%d bytes failed, leaving %+v", failed, entries)
				}
				if want != "" {
					w.holds("k", want)
				}
			})
		}
	}
}

func TestACopyOnThreeSitesIsThrownAway(t *testing.T) {
	w := newWorld(t, false)
	w.must(w.put("k", "abcdef", three))
	before := w.entries()
	if w.target = three; w.pass() != 6 || !reflect.DeepEqual(w.entries(), before) {
		t.Error("the copy was used")
	}
}

func TestAnotherGatewayGoesOnWhereOneStopped(t *testing.T) {
	w := newWorld(t, false)
	var puts errgroup.Group
	puts.SetLimit(64)
	for i := range pageObjects + 10 {
		puts.Go(func() error { return w.put(fmt.Sprintf("%05d", i), "ab", four) })
	}
	w.must(errors.Join(puts.Wait(), w.put("00000", "ab", three), w.put("last", "ab", three)))

	first, whole := w.recoder(), Shard{Of: 1}
	saved, err := first.step(t.Context(), whole, nil)
	if saved.Done != 2 || saved.Finished || err != nil {
		t.Fatalf("the first page gives %+v, %v", saved, err)
	}
	// The first stops in its second page, which must not count as tried.
	ctx, stop := context.WithCancel(t.Context())
	first.Narrow = func(v volume.ID) bool { stop(); return v == three }
	if p, err := first.step(ctx, whole, saved.Cursor); p.Done != 0 || !errors.Is(err, context.Canceled) {
		t.Fatalf("it copied %d bytes: %v", p.Done, err)
	}
	second, seen := w.recoder(), 0
	second.Memory = memoryPerByte // one copy at a time
	second.Narrow = func(v volume.ID) bool { seen++; return v == three }
	if p, err := second.step(t.Context(), whole, saved.Cursor); p.Done != 2 || err != nil || seen > 20 || !p.Finished {
		t.Errorf("it looked at %d stripes, and gives %+v, %v", seen, p, err)
	}
}

func TestEveryKeyHasOneWorkerAndTheWorkIsEven(t *testing.T) {
	for _, c := range []struct{ groups, workers, dead int }{{1, 6, 0}, {32, 12, 0}, {4, 12, 0}, {1, 6, 2}, {32, 12, 1}} {
		var workers []string
		for i := range c.workers {
			workers = append(workers, fmt.Sprint(i))
		}
		const keys = 600
		alive, takers := workers[c.dead:], make(map[string]int)
		for _, worker := range alive {
			taken := 0
			for n, dealt := range new(Recoder).Shards(c.groups, workers) {
				if dealt.Owner(func(w string) bool { return slices.Contains(alive, w) }) != worker {
					continue
				}
				s := split(c.groups, c.workers)[n]
				for i := range keys {
					if s.has(fmt.Sprint(i)) {
						takers[fmt.Sprint(s.Group, "/", i)]++
						taken++
					}
				}
			}
			if even := c.groups * keys / c.workers; taken < even/2 || taken > (1+c.dead)*even*3/2 {
				t.Errorf("%+v: worker %s has %d keys, and an even share is %d", c, worker, taken, even)
			}
		}
		if len(takers) != c.groups*keys || slices.Max(slices.Collect(maps.Values(takers))) != 1 {
			t.Errorf("%+v: some key has no worker, or two", c)
		}
	}
}

func TestItWaitsUntilEverySiteHasBeenInForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clear atomic.Bool
		r := &Recoder{
			SitesIn: clear.Load,
			Timing:  func() topology.Timing { return topology.Timing{DeadAfter: 10 * time.Minute} },
		}
		start := time.Now()
		go func() {
			for _, minutes := range []time.Duration{59, 1, 70, 1} { // clear and troubled by turns
				clear.Store(!clear.Load())
				time.Sleep(minutes * time.Minute)
			}
		}()
		for !r.Calm() {
			time.Sleep(time.Second)
		}
		began := time.Since(start).Truncate(time.Minute)
		for r.Calm() {
			time.Sleep(time.Second)
		}
		if ended := time.Since(start).Truncate(time.Minute); began != 120*time.Minute || ended != 130*time.Minute {
			t.Errorf("it ran from %s to %s", began, ended)
		}
		time.Sleep(time.Minute)
	})
}

func TestForgedBytesAreNotCopied(t *testing.T) {
	for kind, text := range map[string]string{"whole": "abcdef", "multipart": "abcdef", "paged": long, "trace": "abcdef"} {
		t.Run(kind, func(t *testing.T) {
			w, want := newWorld(t, true), text
			if kind == "whole" {
				w.must(w.put("k", text, three))
			} else {
				w.upload("k", text, four, three, three)
				want = strings.Repeat(text, 3)
			}
			writes := w.entries()[0].Writes()
			victim := writes[min(1, len(writes)-1)]
			if kind == "trace" {
				victim = writes[len(writes)-1]
			}
			forge := func() { w.stripes[victim.Extents[1].Stripe][0] ^= 1 }
			forge()
			if w.pass() == 0 || !slices.Contains(w.entries()[0].Extents(), victim.Extents[1]) {
				t.Fatal("the forgery has replaced the write")
			}
			forge()
			if w.pass() > 0 || w.recoder().narrow(w.entries()[0].Extents()) {
				t.Error("the true bytes were not recoded")
			}
			w.holds("k", want)
		})
	}
}
