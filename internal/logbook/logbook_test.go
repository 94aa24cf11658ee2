package logbook

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func book(dir string, space int64) *Book {
	return New(Config{Dir: dir, Gateway: "gw", Now: time.Now, Space: func() int64 { return space }, Log: slog.New(slog.DiscardHandler)})
}

func run(t *testing.T, b *Book) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { b.Run(ctx) })
	return func() { cancel(); wg.Wait() }
}

// told gives the keys, and the gaps' results.
func told(t *testing.T, b *Book, q Query) string {
	t.Helper()
	q.Kinds = []Kind{Changes}
	found, err := b.Search(t.Context(), &q)
	if err != nil {
		t.Fatal(err)
	}
	var words []string
	for _, e := range append(found.Entries, found.Gaps...) {
		words = append(words, e.Key+e.Result)
	}
	return strings.Join(words, "; ")
}

func TestAFloodOfReadsStaysInItsShare(t *testing.T) {
	const space = 1 << 20
	b := book(t.TempDir(), space)
	for i := range 100 {
		stop := run(t, b)
		if i == 0 {
			b.Add(Changes, Entry{Key: "deleted"})
		}
		for range 20 {
			b.Add(Reads, Entry{Key: strings.Repeat("k", 1000)})
		}
		stop()
	}
	files, _ := filepath.Glob(b.Dir + "/reads-*")
	if got := told(t, b, Query{Limit: 9}); got != "deleted" || len(files) != filesKept || filepath.Base(files[0]) == "reads-00000001.jsonl" {
		t.Errorf("found %q, and %v", got, files)
	}
	found, err := b.Search(t.Context(), &Query{Kinds: []Kind{Reads}, Who: "nobody"})
	if err != nil || len(found.Gaps) != 1 || !strings.Contains(found.Gaps[0].Result, "erased") {
		t.Errorf("a search to the end found %+v, %v", found, err)
	}
}

func TestASearchFindsEveryLineOfEveryFile(t *testing.T) {
	b := book(t.TempDir(), 100<<20) // a file takes several reads
	stop := run(t, b)
	var want []string
	for i := range 9000 {
		e := Entry{ID: fmt.Sprint(i), Who: fmt.Sprint("key", i%5), Bucket: "b", Key: fmt.Sprintf("<%d>\n", i), Source: strings.Repeat("s", i%2000)}
		if b.Add(Changes, e); i%5 == 2 {
			want = append(want, e.Key)
		}
	}
	stop()
	for _, c := range []struct {
		Query
		want string
	}{
		{Query{Who: "key2", Limit: MostFound}, strings.Join(want, "; ")},
		{Query{Limit: 2}, "<8998>\n; <8999>\n"},
		{Query{ID: "0", Since: "2000", Limit: 9}, "<0>\n"},
		{Query{Bucket: "b", Prefix: "<77>", Limit: 9}, "<77>\n"},
		{Query{Bucket: "other"}, ""}, {Query{Before: "2000"}, ""}, {Query{Since: "3000"}, ""},
	} {
		if got := told(t, b, c.Query); got != c.want {
			t.Errorf("%+v: got %.200q", c.Query, got)
		}
	}
}

func TestNothingIsLostSilently(t *testing.T) {
	b := book(t.TempDir(), 1<<30)
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	want := func(b *Book, words string, lost int64) {
		t.Helper()
		if got := told(t, b, Query{Who: "me", Limit: 2}); got != words || b.Lost() != lost {
			t.Errorf("got %q, with %d lost", got, b.Lost())
		}
	}
	// A disk that hangs.
	b.Add(Changes, Entry{Who: "me", Key: "queued"})
	b.Add(Changes, Entry{Key: strings.Repeat("k", mostQueued)}, Entry{})
	run(t, b)()
	if got := told(t, b, Query{Limit: 9}); !strings.Contains(got, "queued") || !strings.Contains(got, "2 changes could not be written") {
		t.Errorf("got %q", got)
	}

	// A crash in the middle of a line.
	path := b.series[Changes].path(1)
	must(os.WriteFile(path, []byte(`{"v":1,"who":"me","ti`), 0o600))
	must(os.WriteFile(filepath.Join(b.Dir, runningFile), nil, 0o600))
	b = book(b.Dir, 1<<30)
	run(t, b)()
	want(b, "the gateway crashed, and its last changes may be missing", 0)

	// A disk that is full, and then is not.
	must(os.Remove(path))
	must(os.Symlink("/dev/full", path))
	stop := run(t, b)
	for b.Add(Changes, Entry{Who: "me", Key: "lost"}); b.Lost() == 0; {
	}
	must(os.Remove(path))
	b.Add(Changes, Entry{Who: "me", Key: "kept"})
	stop()
	if got := told(t, b, Query{Limit: 9}); !strings.Contains(got, "1 changes could not be written") || !strings.Contains(got, "kept") {
		t.Errorf("got %q", got)
	}
}

// "Where entries may be missing, the log has one whose op is Gap. Every search of that time shows it, whatever its filters."
func TestEverySearchOfATimeWithMissingEntriesShowsAGap(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	moment := func() string {
		time.Sleep(5 * time.Millisecond)
		defer time.Sleep(5 * time.Millisecond)
		return time.Now().UTC().Format(TimeLayout)
	}
	wantGap := func(b *Book, when string, q Query) {
		t.Helper()
		q.Kinds, q.Limit = []Kind{Changes}, 50
		found, err := b.Search(t.Context(), &q)
		if must(err); len(found.Gaps) == 0 {
			t.Errorf("%s, a search since %q and before %q finds %d entries and no gap", when, q.Since, q.Before, len(found.Entries))
		}
	}

	b := book(t.TempDir(), 1<<30)
	path := b.series[Changes].path(1)
	must(os.Symlink("/dev/full", path))
	stop := run(t, b)
	since := moment()
	for b.Add(Changes, Entry{Op: "DeleteObject", Key: "lost"}); b.Lost() == 0; {
		time.Sleep(time.Millisecond)
	}
	before := moment()
	wantGap(b, "while the disk is full", Query{Since: since})
	must(os.Remove(path))
	b.Add(Changes, Entry{Op: "PutObject", Key: "later"})
	stop()
	wantGap(b, "once the disk has room", Query{Since: since})
	wantGap(b, "once the disk has room", Query{Since: since, Before: before})

	// The gateway crashes, and is started again after the time that is asked about.
	b = book(t.TempDir(), 1<<30)
	since = moment()
	stop = run(t, b)
	b.Add(Changes, Entry{Op: "PutObject", Key: "the last that was written"})
	stop()
	must(os.WriteFile(filepath.Join(b.Dir, runningFile), nil, 0o600))
	before = moment()
	b = book(b.Dir, 1<<30)
	run(t, b)()
	wantGap(b, "after a crash", Query{Since: since})
	wantGap(b, "after a crash", Query{Since: since, Before: before})
}

// A copy reads its source. An operator who asks who has read an object must find it.
func TestASearchForAnObjectFindsTheCopiesThatReadIt(t *testing.T) {
	b := book(t.TempDir(), 1<<30)
	stop := run(t, b)
	b.Add(Changes, Entry{Who: "thief", Op: "CopyObject", Bucket: "scratch", Key: "x", Source: "imagery/2027/tile.tif", Status: 200, Result: "OK"})
	stop()
	found, err := b.Search(t.Context(), &Query{Kinds: []Kind{Changes, Reads}, Bucket: "imagery", Prefix: "2027/tile.tif", Limit: 50})
	if err != nil || len(found.Entries) != 1 {
		t.Errorf("the search for imagery/2027/tile.tif found %+v, %v", found.Entries, err)
	}
}

func TestAGapIsShownOnlyForItsOwnTime(t *testing.T) {
	b := book(t.TempDir(), 1<<30)
	var text bytes.Buffer
	for _, e := range []Entry{{Time: "2"}, {Time: "4"}, {Time: "5", Op: Gap, Since: "3"}, {Time: "6"}, {Time: "8", Op: Gap}, {Time: "9"}} {
		encode(&text, e)
	}
	if err := os.WriteFile(b.series[Changes].path(1), text.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	for times, want := range map[[2]string]int{{"1", "3"}: 0, {"3", "35"}: 1, {"55", "6"}: 0, {"65", "7"}: 1, {"85", ""}: 0, {"", ""}: 2} {
		found, err := b.Search(t.Context(), &Query{Kinds: []Kind{Changes}, Since: times[0], Before: times[1], Limit: 50})
		if err != nil || len(found.Gaps) != want {
			t.Errorf("%q has the gaps %+v, want %d; %v", times, found.Gaps, want, err)
		}
	}
}

// A gateway that has just started goes by its machine's clock, which may be behind.
func TestAnEntryThatIsDatedTooEarlyHidesNothing(t *testing.T) {
	b := book(t.TempDir(), 1<<30)
	var text bytes.Buffer
	for _, e := range []Entry{{Time: "4", Key: "a"}, {Time: "5", Key: "b"}, {Time: "1", Op: Gap, Result: "crash"}, {Time: "2"}, {Time: "7", Key: "c"}, {Time: "9", Key: "d"}} {
		encode(&text, e)
	}
	if err := os.WriteFile(b.series[Changes].path(1), text.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	for times, want := range map[[2]string]string{{"3", ""}: "a; b; c; d; crash", {"3", "45"}: "a", {"6", "8"}: "c; crash", {"8", ""}: "d"} {
		if got := told(t, b, Query{Since: times[0], Before: times[1], Limit: 50}); got != want {
			t.Errorf("%q gives %q, and not %q", times, got, want)
		}
	}
}

func TestEntriesAreDatedByTheClockThatIsGiven(t *testing.T) {
	b := book(t.TempDir(), 1<<30)
	b.Now = func() time.Time { return time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC) }
	stop := run(t, b)
	b.Add(Changes, Entry{Key: "k"})
	stop()
	if got := told(t, b, Query{Since: "1999", Before: "2000", Limit: 9}); got != "k" {
		t.Errorf("got %q", got)
	}
}
