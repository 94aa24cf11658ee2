package reclaim

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// mostInMemory is about 300 MB. It bounds the reprieves that have not been found harmless, and all of them if there is no disk.
const mostInMemory = 2 << 20

var errNoRoom = errors.New("too many write-once stripes wait to be examined, or have been found suspect")

// Reprieves are the stripes of write-once buckets that the metadata calls dead. Each is erased only once gateways have examined it,
// and this healer has led the site for the grace period. They are kept in its own folder, because nobody else can
// write there. The zero value has none, and saves nothing.
type Reprieves struct {
	path, cluster string

	mu          sync.Mutex
	shelf       shelf
	led         time.Duration
	writeOnce   stripe.Buckets  // that this healer has ever known of
	copied      map[string]turn // how far, from each of the site's other healers
	newSuspects bool            // have been found since the report's list was last filled
	swept       []byte          // where some goes on
	passed      turn            // by nextDue
	savedAt     time.Duration
	savedShelf  uint64
	outdated    bool // the file says something that is no longer so

	// Only the goroutine that saves has these. See reshelve.
	reshelveAt    time.Time
	reshelvePause time.Duration
}

// evidence is the reason to take a stripe for dead.
type evidence uint8

const (
	bySilence  evidence = iota // nothing refers to it, as when its record was lost
	byRecord                   // the log has released it, its writer has given it up, or two other sites have freed it
	byOperator                 // nothing refers to it, and an operator has said that it is not wanted
	byReprieve                 // it was recorded as dead when that began
)

func (e evidence) silent() bool { return e == bySilence || e == byReprieve }

type reprieve struct {
	turn
	source  uint64 // the healer that it was copied from, if this one has learnt nothing about it since
	since   time.Duration
	length  uint32
	finding protocol.Finding
	shown   bool // as a suspect, in a report. Its time began again then
	silent  bool // there is no evidence but silence, so time alone erases it only if it is harmless
}

func (s reprieve) awaitsOperator() bool { return s.silent && s.finding > protocol.Harmless }

func (s reprieve) over(led, grace time.Duration) bool {
	return (s.finding == protocol.Harmless || s.shown && !s.silent) && led-s.since >= grace
}

// begin fails if there is no room, so that the caller comes back with its evidence.
func (r *Reprieves) begin(s protocol.QuarantinedStripe, why evidence) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, begun := r.shelf.get(s.Ref); begun {
		return nil
	} else if r.full() {
		return errNoRoom
	}
	r.set(s.Ref, reprieve{since: r.led, length: s.Length, silent: why.silent()})
	return nil
}

// full needs the lock, as does set.
func (r *Reprieves) full() bool {
	return len(r.shelf.uncleared) >= mostInMemory || r.shelf.dir == "" && r.shelf.Reprieves >= mostInMemory
}

func (r *Reprieves) set(ref stripe.Ref, s reprieve) {
	s.source = 0
	r.shelf.put(ref, s)
}

// explain notes the evidence for a reprieve that has begun.
func (r *Reprieves) explain(ref stripe.Ref, why evidence) {
	if why.silent() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if s, _ := r.shelf.get(ref); s.silent {
		s.silent = false
		r.set(ref, s)
	}
}

// awaitingOperator counts the stripes that no time will erase.
func (r *Reprieves) awaitingOperator() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.shelf.uncleared {
		if s.awaitsOperator() {
			n++
		}
	}
	return n
}

// accept is an operator's word that those may go. Each still has a grace period with a warning.
func (r *Reprieves) accept() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ref, s := range r.shelf.uncleared {
		if s.awaitsOperator() {
			s.silent = false
			r.set(ref, s)
		}
	}
}

func (r *Reprieves) state(ref stripe.Ref, grace time.Duration) (begun, over bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, begun := r.shelf.get(ref)
	return begun, s.over(r.led, grace)
}

// among gives those of some stripes that have a reprieve.
func (r *Reprieves) among(refs []stripe.Ref) (found []stripe.Ref) {
	for _, ref := range refs {
		if begun, _ := r.state(ref, 0); begun {
			found = append(found, ref)
		}
	}
	return found
}

// end is for a stripe that is erased, or alive again. If that dies once more, the time that it has had must not count.
func (r *Reprieves) end(ref stripe.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, begun := r.shelf.get(ref); begun {
		r.shelf.end(ref, r.led)
	}
}

// postpone sends a stripe to the end of the queue.
func (r *Reprieves) postpone(ref stripe.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s, begun := r.shelf.get(ref); begun {
		r.shelf.put(ref, s)
	}
}

// nextDue gives the harmless stripes at the head of the queue whose time is over, among up to limit entries. It gives each again
// until that is ended or postponed. The word of an end stays in the queue for a grace period, for the other healers.
func (r *Reprieves) nextDue(grace time.Duration, limit int) (due []stripe.Ref, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	page := r.shelf.queue(r.passed, 1)
	if len(page) == 0 {
		return nil, false
	}
	r.passed = page[0].turn - 1 // or each call would step over all that has been deleted before it
	if !r.waits(page[0], grace) {
		page = r.shelf.queue(r.passed, limit)
	}
	for _, q := range page {
		if r.waits(q, grace) {
			return due, false
		} else if q.ended {
			r.shelf.dequeue(q.turn)
		} else if _, uncleared := r.shelf.uncleared[q.ref]; !uncleared {
			due = append(due, q.ref)
		}
		if len(due) == 0 {
			r.passed = q.turn
		}
	}
	return due, len(page) == limit
}

func (r *Reprieves) waits(q queued, grace time.Duration) bool {
	if q.ended {
		return r.led-q.endedAt < grace
	}
	s, _ := r.shelf.get(q.ref)
	return s.finding == protocol.Harmless && !s.over(r.led, grace)
}

// remember adds write-once buckets, and gives all.
func (r *Reprieves) remember(buckets stripe.Buckets) stripe.Buckets {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.writeOnce.With(buckets...)
	r.writeOnce, r.outdated = all, r.outdated || !slices.Equal(all, r.writeOnce)
	return all
}

func (r *Reprieves) pass(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.led += d
}

// some gives up to limit of them, the next ones each time, and how many there are.
func (r *Reprieves) some(limit int) (some []protocol.QuarantinedStripe, all int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shelf.Reprieves <= uint64(limit) {
		r.swept = nil
	}
	some, r.swept = r.shelf.page(r.swept, limit)
	return some, int(r.shelf.Reprieves)
}
