package logbook

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// "Where entries may be missing, the log has one whose op is Gap. Every search of that time shows it, whatever its filters."
func TestEverySearchOfATimeWithMissingEntriesShowsAGap(t *testing.T) {
	bug.Known(t, "search_hides_gap")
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
