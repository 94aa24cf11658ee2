package faults

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// verb is what a client asked for.
type verb string

const (
	put      verb = "put"
	create   verb = "create" // a put with If-None-Match: *
	complete verb = "complete upload"
	tear     verb = "torn upload" // cut short, with a wrong checksum, or never completed
	remove   verb = "delete"
	get      verb = "get"
	head     verb = "head"
	retouch  verb = "copy onto itself"
	list     verb = "list" // the key is a prefix
	note     verb = "note" // not a request: a fault, or a step of the run
)

func (v verb) stores() bool { return v == put || v == create || v == complete || v == tear }

// outcome is what the client may conclude from the answer.
type outcome string

const (
	succeeded outcome = "ok"
	exists    outcome = "exists"  // a create found the key taken
	refused   outcome = "refused" // it had no effect, and never will
	unknown   outcome = "unknown" // it may take effect at any later time, or never
)

// version numbers the writes of a run, and decides their bytes. Zero stands for no object.
type version uint64

// event is one request and its answer. Times are from one monotonic clock.
type event struct {
	Call    time.Duration      `json:"call_ns"`
	Return  time.Duration      `json:"return_ns"`
	Gateway string             `json:"gateway,omitempty"`
	Verb    verb               `json:"verb"`
	Key     string             `json:"key,omitempty"`
	Version version            `json:"version,omitempty"` // written, or seen
	Size    int64              `json:"size,omitempty"`
	Range   string             `json:"range,omitempty"`
	Listed  map[string]version `json:"listed,omitempty"`
	Outcome outcome            `json:"outcome,omitempty"`
	Status  int                `json:"status,omitempty"` // of an answer that was an error
	Text    string             `json:"text,omitempty"`   // the error, or the note
	Wrong   bool               `json:"wrong,omitempty"`  // no state of the key could excuse this answer
}

func (e event) String() string {
	what := fmt.Sprintf("v%d", e.Version)
	if e.Version == 0 {
		what = "no object"
	}
	return fmt.Sprintf("%.3f..%.3f s  %s  %s %s  %s  %s %s",
		e.Call.Seconds(), e.Return.Seconds(), e.Gateway, e.Verb, e.Key, what, e.Outcome, e.Text)
}

// history is the record of a run. It is safe for concurrent use.
type history struct {
	began  time.Time
	mu     sync.Mutex
	events []event
}

func (h *history) now() time.Duration { return time.Since(h.began) }

// add records an event that ends now.
func (h *history) add(e event) event {
	e.Return = h.now()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events = append(h.events, e)
	return e
}

// note gives the time of day too, to be read beside the processes' logs.
func (h *history) note(format string, args ...any) {
	h.add(event{Call: h.now(), Verb: note, Text: time.Now().Format("15:04:05.000 ") + fmt.Sprintf(format, args...)})
}

// all gives the events in the order of their calls.
func (h *history) all() []event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.SortedFunc(slices.Values(h.events), func(a, b event) int { return cmp.Compare(a.Call, b.Call) })
}

// save writes one JSON object on each line.
func (h *history) save(path string) error {
	var lines bytes.Buffer
	for _, e := range h.all() {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	return os.WriteFile(path, lines.Bytes(), 0o600)
}
