// Package logbook keeps a gateway's record of who did what, on its own disk, and searches it.
//
// Each Kind has a series of files named KIND-NUMBER.jsonl, with one Entry on each line, and a share of the space.
// So a flood of reads cannot push out the record of a delete. The oldest file goes when a new one is begun.
//
// # Invariants
//
//   - Add never fails, and waits for the disk at most longestWait.
//   - Where entries may be missing, there is an entry whose Op is Gap: after a full queue, a failed write, a crash, or the
//     loss of the folder.
//   - A change or a command is written before Add returns, unless the disk is late, and synced a second later.
package logbook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	version     = 1
	filesKept   = 16
	mostQueued  = 16 << 20 // bytes of each kind. The largest batch of deletes fits
	longestWait = 100 * time.Millisecond
	syncAfter   = time.Second
)

// Kind is a series of entries.
type Kind string

// The kinds.
const (
	Changes  Kind = "changes" // S3 requests that may have changed something
	Reads    Kind = "reads"   // all other S3 requests, the refused ones too
	Commands Kind = "commands"
)

var percentOfSpace = map[Kind]int64{Changes: 49, Reads: 49, Commands: 2}

// TimeLayout sorts as text, in UTC.
const TimeLayout = "2006-01-02T15:04:05.000Z"

// Gap is the Op of an entry that stands for missing ones. Its Result says why.
const Gap = "Gap"

// Entry is a request, one object of a batch, or a step of a command. The JSON names are a public interface.
type Entry struct {
	Version int    `json:"v"`
	Time    string `json:"time"`
	Since   string `json:"since,omitempty"` // when a Gap began. Without it, that is at the entry before
	Gateway string `json:"gateway"`
	ID      string `json:"id,omitempty"`
	Who     string `json:"who,omitempty"` // an access key whose signature was right, or an operator's user@host
	Client  string `json:"client,omitempty"`
	Op      string `json:"op"`
	Bucket  string `json:"bucket,omitempty"`
	Key     string `json:"key,omitempty"`
	Source  string `json:"source,omitempty"` // of a copy
	Status  int    `json:"status,omitempty"`
	Result  string `json:"result"`
	Bytes   int64  `json:"bytes,omitempty"` // of the request's body, or of the object's data in the answer
	Millis  int64  `json:"ms,omitempty"`

	VersionID string `json:"version_id,omitempty"` // of Key, if the request named one
}

// Config says where a Book is.
type Config struct {
	Dir, Gateway string
	Space        func() int64 // in bytes
	Now          func() time.Time
	Witness      Witness // optional
	Log          *slog.Logger
}

// Book is safe for concurrent use. Its entries wait until Run writes them.
type Book struct {
	Config
	series     map[Kind]*series
	lost       atomic.Int64
	complaints rate.Sometimes
}

type series struct {
	*Book
	kind Kind
	wake chan struct{}

	mu     sync.Mutex
	queued batch
	unsaid loss // what is missing, and has no Gap on the disk yet

	file    *os.File // nil until it is needed, and after a failure
	size    int64
	syncDue atomic.Bool
}

// batch is what one write to the disk takes.
type batch struct {
	text    []byte
	entries int
	began   string // the time of the first
	written chan struct{}
}

// loss is entries that are missing.
type loss struct {
	entries int
	since   string // the time of the first
}

func (l loss) plus(more loss) loss {
	if l.entries == 0 || more.entries > 0 && more.since < l.since {
		l.since = more.since
	}
	return loss{l.entries + more.entries, l.since}
}

func (l loss) gap(kind Kind) Entry {
	return Entry{Op: Gap, Since: l.since, Result: fmt.Sprintf("%d %s could not be written", l.entries, kind)}
}

func (b *Book) now() string { return b.Now().UTC().Format(TimeLayout) }

// New touches no file yet.
func New(c Config) *Book {
	b := &Book{Config: c, series: make(map[Kind]*series), complaints: rate.Sometimes{Interval: time.Minute}}
	for kind := range percentOfSpace {
		b.series[kind] = &series{Book: b, kind: kind, wake: make(chan struct{}, 1), queued: batch{written: make(chan struct{})}}
	}
	return b
}

// Lost counts the entries that could not be written.
func (b *Book) Lost() int64 { return b.lost.Load() }

func (b *Book) lines(entries ...Entry) []byte {
	var text bytes.Buffer
	at := b.now()
	for _, e := range entries {
		e.Version, e.Time, e.Gateway = version, at, b.Gateway
		encode(&text, e)
	}
	return text.Bytes()
}

// encode adds a line.
func encode(text *bytes.Buffer, plainData any) {
	out := json.NewEncoder(text)
	out.SetEscapeHTML(false)
	_ = out.Encode(plainData)
}

// Add dates entries, and appends them.
func (b *Book) Add(kind Kind, entries ...Entry) {
	at := b.now()
	s, text := b.series[kind], b.lines(entries...)
	s.mu.Lock()
	written, fits := s.queued.written, len(s.queued.text)+len(text) <= mostQueued
	if fits {
		s.queued.text, s.queued.entries = append(s.queued.text, text...), s.queued.entries+len(entries)
		s.queued.began = cmp.Or(s.queued.began, at)
	} else {
		s.unsaid = s.unsaid.plus(loss{len(entries), at})
	}
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
	if !fits {
		b.lose(len(entries), "the disk does not keep up")
	} else if kind != Reads {
		select {
		case <-written:
		case <-time.After(longestWait):
		}
	}
}

func (b *Book) lose(entries int, why any) {
	b.lost.Add(int64(entries))
	b.complaints.Do(func() { b.Log.Error("the access log is losing entries", "dir", b.Dir, "why", why) })
}

// Run writes until ctx ends, and then what is left.
func (b *Book) Run(ctx context.Context) {
	_, err := os.Stat(filepath.Join(b.Dir, runningFile))
	crashed := !errors.Is(err, fs.ErrNotExist)
	last := b.lastStart()
	this := start{Number: last.Number + 1, Began: b.now()}
	marked := b.mark(this) == nil
	var all sync.WaitGroup
	all.Go(func() { b.vouch(ctx, last, this, marked) })
	var gapOwed atomic.Bool
	for _, s := range b.series {
		all.Go(func() {
			if err := s.run(ctx, crashed); err != nil {
				gapOwed.Store(true)
			}
		})
	}
	all.Wait()
	if !gapOwed.Load() { // or else the next start reports it
		os.Remove(filepath.Join(b.Dir, runningFile))
	}
}

// run gives the error of its last write.
func (s *series) run(ctx context.Context, crashed bool) error {
	defer s.close()
	for ended := false; ; {
		s.mu.Lock()
		b, missing := s.queued, s.unsaid
		s.queued = batch{written: make(chan struct{})}
		s.mu.Unlock()
		if missing.entries > 0 { // last, since it is dated now
			b.text = append(b.text, s.lines(missing.gap(s.kind))...)
		}
		if crashed {
			b.text = append(s.lines(Entry{Op: Gap, Result: fmt.Sprintf("the gateway crashed, and its last %s may be missing", s.kind)}), b.text...)
		}
		err := s.write(b.text)
		s.mu.Lock()
		if err != nil {
			s.unsaid = s.unsaid.plus(loss{b.entries, b.began})
		} else {
			s.unsaid.entries, crashed = s.unsaid.entries-missing.entries, false
		}
		s.mu.Unlock()
		if err != nil {
			s.lose(b.entries, err)
			s.close()
		}
		close(b.written)
		if ended {
			return err
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			ended = true
		}
	}
}
