package logbook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// MostFound bounds one search, so that its answer fits in a message.
	MostFound = 2000
	mostGaps  = 100
	readBytes = 1 << 20
)

func (s *series) path(number int) string {
	return filepath.Join(s.Dir, fmt.Sprintf("%s-%08d.jsonl", s.kind, number))
}

// numbers gives those of the files, the newest first.
func (s *series) numbers() (numbers []int, _ error) {
	files, err := os.ReadDir(s.Dir)
	for _, f := range slices.Backward(files) {
		var n int
		if fmt.Sscanf(f.Name(), string(s.kind)+"-%d", &n); f.Name() == filepath.Base(s.path(n)) {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

func (s *series) write(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	if limit := s.Space() * percentOfSpace[s.kind] / 100 / filesKept; s.file == nil || s.size >= limit {
		s.close()
		if err := s.open(limit); err != nil {
			return err
		}
	}
	n, err := s.file.Write(text)
	s.size += int64(n)
	if file := s.file; s.kind != Reads && !s.syncDue.Swap(true) {
		time.AfterFunc(syncAfter, func() {
			s.syncDue.Store(false)
			file.Sync() // if it was closed meanwhile, that has synced it
		})
	}
	return err
}

// open goes on with the newest file if that has room, so that restarts and failures push nothing out.
func (s *series) open(limit int64) error {
	numbers, err := s.numbers()
	if err != nil {
		return err
	}
	next := 1
	if len(numbers) > 0 {
		next = numbers[0]
	}
	var size int64
	if info, err := os.Stat(s.path(next)); err == nil {
		size = info.Size()
	}
	if size >= limit {
		next, size = next+1, 0
	}
	for _, n := range numbers {
		if n <= next-filesKept {
			err = cmp.Or(err, os.Remove(s.path(n)))
		}
	}
	if err != nil {
		return err
	}
	if s.file, err = os.OpenFile(s.path(next), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil && size > 0 {
		_, err = s.file.WriteString("\n") // its last line may be torn
	}
	s.size = size
	return err
}

func (s *series) close() {
	if s.file != nil {
		s.file.Sync() // a disk that fails it fails the next write too
		s.file.Close()
	}
	s.file = nil
	s.syncDue.Store(false)
}

// Query selects entries. An empty field selects all.
type Query struct {
	Kinds                   []Kind
	Since, Before           string // as in TimeLayout, or a beginning of that
	ID, Who, Bucket, Prefix string
	Limit                   int
}

func (q *Query) selects(e Entry) bool {
	is := func(wanted, got string) bool { return wanted == "" || wanted == got }
	within := func(bucket, key string) bool { return is(q.Bucket, bucket) && strings.HasPrefix(key, q.Prefix) }
	fromBucket, fromKey, copied := strings.Cut(e.Source, "/")
	return is(q.ID, e.ID) && is(q.Who, e.Who) && (within(e.Bucket, e.Key) || copied && within(fromBucket, fromKey))
}

// Found is the result of a search, the oldest first. The JSON names are a public interface.
type Found struct {
	Entries []Entry `json:"entries"`
	Gaps    []Entry `json:"gaps"` // in the time that was searched
}

// Add takes in more.
func (f *Found) Add(more Found) {
	f.Entries, f.Gaps = append(f.Entries, more.Entries...), append(f.Gaps, more.Gaps...)
}

// Trim keeps the latest entries, and the latest of the gaps that could hide a later one.
func (f *Found) Trim(limit int) {
	latest := func(entries []Entry, n int) []Entry {
		slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Time, b.Time) })
		return append([]Entry{}, entries[max(0, len(entries)-n):]...)
	}
	if f.Entries = latest(f.Entries, limit); len(f.Entries) == limit {
		f.Gaps = slices.DeleteFunc(f.Gaps, func(gap Entry) bool { return gap.Time < f.Entries[0].Time })
	}
	f.Gaps = latest(f.Gaps, mostGaps)
}

// Search gives the latest entries that a query selects.
func (b *Book) Search(ctx context.Context, q *Query) (*Found, error) {
	all, limit := new(Found), min(max(q.Limit, 1), MostFound)
	for _, kind := range q.Kinds {
		s := b.series[kind]
		if s == nil {
			return nil, fmt.Errorf("this gateway keeps no log of %s", kind)
		}
		found, err := s.search(ctx, q, limit)
		if err != nil {
			return nil, err
		}
		slices.Reverse(found.Entries)
		all.Add(found)
	}
	all.Trim(limit)
	return all, nil
}

func (s *series) search(ctx context.Context, q *Query, limit int) (found Found, _ error) {
	// Looking for some text is far quicker than decoding, and passes over most lines.
	var quoted bytes.Buffer
	encode(&quoted, cmp.Or(q.ID, q.Prefix, q.Who, q.Bucket))
	clue := bytes.TrimSuffix(quoted.Bytes(), []byte("\"\n"))[1:] // without its quotes, since a source has both bucket and key
	s.mu.Lock()
	unsaid := s.unsaid
	s.mu.Unlock()
	tooLate := func(at string) bool { return q.Before != "" && at >= q.Before }
	addGap := func(e Entry) { found.Gaps = append(found.Gaps[:min(len(found.Gaps), mostGaps)], e) }
	if gap := unsaid.gap(s.kind); unsaid.entries > 0 && !tooLate(gap.Since) {
		gap.Version, gap.Time, gap.Gateway = version, s.now(), s.Gateway
		addGap(gap)
	}
	// Lines are in the order of their writing. Their times need not be, since a clock may have been wrong, so all are read.
	var next *Entry    // a later gap that reaches back to the entry before it, which has yet to be seen
	var early *Entry   // a gap that is dated before the search begins
	var resumed []byte // the latest of the dates so far that are before the search begins
	var done bool
	var oldest []byte
	visit := func(line []byte) bool {
		_, rest, _ := bytes.Cut(line, []byte(`"time":"`))
		at, _, whole := bytes.Cut(rest, []byte(`"`))
		if !whole { // it is torn, and has a Gap after it
			return true
		}
		oldest = append(oldest[:0], at...)
		if !tooLate(string(at)) {
			if next != nil {
				addGap(*next)
			}
			if early != nil && bytes.Compare(at, resumed) > 0 { // it is misdated, and may have lasted into the search
				addGap(*early)
			}
		}
		next, early = nil, nil
		switch {
		case string(at) < q.Since:
			if early = gapIn(line); bytes.Compare(at, resumed) > 0 {
				resumed = append(resumed[:0], at...)
			}
		case tooLate(string(at)):
			if gap := gapIn(line); gap != nil && gap.Since == "" {
				next = gap
			} else if gap != nil && !tooLate(gap.Since) {
				addGap(*gap)
			}
		case bytes.Contains(line, clue) || bytes.Contains(line, []byte(Gap)):
			var e Entry
			if json.Unmarshal(line, &e) != nil {
				break
			} else if e.Op == Gap {
				addGap(e)
			} else if q.selects(e) {
				found.Entries = append(found.Entries, e)
				done = len(found.Entries) == limit
			}
		}
		return !done
	}
	numbers, err := s.numbers()
	read := 1 // the number of the oldest file that was
	for i := 0; i < len(numbers) && err == nil && !done; i++ {
		err = backwards(ctx, s.path(numbers[i]), visit)
		if errors.Is(err, fs.ErrNotExist) { // it has just been pushed out
			err = nil
			break
		}
		read = numbers[i]
	}
	if next != nil {
		addGap(*next)
	}
	if !done && read > 1 && string(oldest) >= q.Since {
		why := fmt.Sprintf("earlier %s have been erased to make room", s.kind)
		found.Gaps = append(found.Gaps, Entry{Version: version, Time: string(oldest), Gateway: s.Gateway, Op: Gap, Result: why})
	}
	return found, err
}

// gapIn gives a line's entry if that is a Gap.
func gapIn(line []byte) *Entry {
	if !bytes.Contains(line, []byte(Gap)) {
		return nil
	}
	e := new(Entry)
	if json.Unmarshal(line, e) != nil || e.Op != Gap {
		return nil
	}
	return e
}

// backwards visits a file's lines from the last, for as long as visit wants more.
func backwards(ctx context.Context, path string, visit func(line []byte) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	buffer := make([]byte, readBytes)
	for end := info.Size(); end > 0 && ctx.Err() == nil; {
		start := max(0, end-readBytes)
		text := buffer[:end-start]
		if _, err := file.ReadAt(text, start); err != nil {
			return err
		}
		end = start
		if cut := bytes.IndexByte(text, '\n'); start > 0 && cut >= 0 { // the next read has all of that line
			text, end = text[cut:], start+int64(cut)
		}
		for _, line := range slices.Backward(bytes.Split(text, []byte("\n"))) {
			if !visit(line) {
				return nil
			}
		}
	}
	return ctx.Err()
}
