// Package logbook keeps a gateway's record of who did what, on its own disk, and searches it.
//
// Each Kind has a series of files named KIND-NUMBER.jsonl, with one Entry on each line, and a share of the space.
// So a flood of reads cannot push out the record of a delete. The oldest file goes when a new one is begun.
//
// # Invariants
//
//   - Add never fails, and waits for the disk at most longestWait.
//   - Where entries may be missing, there is an entry whose Op is Gap: after a full queue, a failed write, or a crash.
//   - A change or a command is written before Add returns, unless the disk is late, and synced a second later.
package logbook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/atomicfile"
)

const (
	version     = 1
	filesKept   = 16
	mostQueued  = 16 << 20 // bytes of each kind. The largest batch of deletes fits
	longestWait = 100 * time.Millisecond
	syncAfter   = time.Second
	runningFile = "running" // is there at the start only after a crash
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
}

// Config says where a Book is.
type Config struct {
	Dir, Gateway string
	Space        func() int64 // in bytes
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

	file    *os.File // nil until it is needed, and after a failure
	size    int64
	syncDue atomic.Bool
}

// batch is what one write to the disk takes.
type batch struct {
	text          []byte
	entries, lost int // those in text, and those before or among them that had no room
	written       chan struct{}
}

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
	now := time.Now().UTC().Format(TimeLayout)
	for _, e := range entries {
		e.Version, e.Time, e.Gateway = version, now, b.Gateway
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
	s, text := b.series[kind], b.lines(entries...)
	s.mu.Lock()
	written, fits := s.queued.written, len(s.queued.text)+len(text) <= mostQueued
	if fits {
		s.queued.text, s.queued.entries = append(s.queued.text, text...), s.queued.entries+len(entries)
	} else {
		s.queued.lost += len(entries)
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
	running := filepath.Join(b.Dir, runningFile)
	_, err := os.Stat(running)
	crashed := err == nil
	if err := cmp.Or(os.MkdirAll(b.Dir, 0o700), atomicfile.Write(running, nil, 0o600)); err != nil {
		b.lose(0, err)
	}
	var all sync.WaitGroup
	for _, s := range b.series {
		all.Go(func() { s.run(ctx, crashed) })
	}
	all.Wait()
	os.Remove(running) // or else the next start reports a gap that is none
}

func (s *series) run(ctx context.Context, crashed bool) {
	defer s.close()
	var missing int
	for ended := false; ; {
		s.mu.Lock()
		b := s.queued
		s.queued = batch{written: make(chan struct{})}
		s.mu.Unlock()
		if missing += b.lost; missing > 0 {
			b.text = append(s.lines(Entry{Op: Gap, Result: fmt.Sprintf("%d %s could not be written", missing, s.kind)}), b.text...)
		}
		if crashed {
			b.text = append(s.lines(Entry{Op: Gap, Result: fmt.Sprintf("the gateway crashed, and its last %s may be missing", s.kind)}), b.text...)
		}
		if err := s.write(b.text); err != nil {
			missing += b.entries
			s.lose(b.entries, err)
			s.close()
		} else {
			missing, crashed = 0, false
		}
		close(b.written)
		if ended {
			return
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			ended = true
		}
	}
}
