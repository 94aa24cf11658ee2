package s3

import (
	"io"
	"net/http"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

// A request's allowance is about twice what a busy cluster of spinning disks takes. See journal/overload.md.
const (
	readAllowance  = 100 * time.Millisecond
	writeAllowance = 600 * time.Millisecond
	partAllowance  = 4 * time.Second // it is stored with its siblings
	roundTrips     = 3               // between sites, on top
	// To wait for a late site or a starved machine is not overload. A write does so for its data, for the segment of the log that is under way, and for its own.
	latePasses = 3
)

// In overload a request is given up when it has taken so much more than its allowance.
const (
	readGrace  = 350 * time.Millisecond
	writeGrace = 2500 * time.Millisecond
)

// worthSkipping is the longest body of a refused request that costs less to read than a new connection's handshake.
const worthSkipping = 256 << 10

// enter waits for the gate to admit a request.
func (s *server) enter(r *request, op *operation) (err error) {
	allowance := readAllowance
	if r.hasQuery("partNumber") && op.changes() {
		allowance = partAllowance
	} else if op.changes() {
		allowance = writeAllowance + s.RoundTrip() // for its segment of the log
	}
	if s.Held != nil {
		if reads, writes := s.Held(); op.changes() {
			allowance += latePasses * writes
		} else {
			allowance += reads
		}
	}
	r.ticket, err = s.Gate.Enter(r.ctx, admission.Request{
		Key: r.caller.ID, Allowance: allowance + roundTrips*s.RoundTrip(), Bytes: r.body.size, Sequel: op.selector == "uploadId",
	})
	if r.body.wire != nil {
		r.body.wire.ticket = r.ticket
	}
	if err == admission.ErrOverloaded && r.body.size <= worthSkipping {
		io.Copy(io.Discard, &r.body) // if that fails, the connection is closed after all
	}
	return err
}

// leave gives the ticket back. A GET whose answer begins early keeps it for its first stripe, or the gate would never see that work.
func (r *request) leave() {
	if r.arriving == nil {
		r.ticket.Leave()
		return
	}
	go func() {
		<-r.arriving
		r.ticket.Leave()
	}()
}

// sizing is a chooser that also tells the gate how many bytes will be fetched at first.
func (r *request) sizing(choose chooser) chooser {
	ticket := r.ticket
	return func(o *catalog.Object) (span, error) {
		sp, err := choose(o)
		ticket.Resize(sp.step(0))
		return sp, err
	}
}

func (s *server) putPromptly(r *request) error  { return promptly(r, s.putObject) }
func (s *server) postPromptly(r *request) error { return promptly(r, s.postObject) }

// promptly gives a write up if it becomes overdue in overload. That is like a client that has gone: a commit
// that has begun goes on, and gives the answer.
func promptly(r *request, write func(*request) error) error {
	ctx, watch, cancel := r.ticket.Watch(r.ctx, writeGrace)
	defer cancel()
	r.ctx = ctx
	err := write(r)
	gaveUp := watch.Stop()
	if gaveUp && err != nil && !inDoubt(err) && translate(err).StatusCode() >= http.StatusInternalServerError {
		return admission.ErrOverloaded
	}
	return err
}

// openPromptly is open for a GET, given up if it becomes overdue in overload. Once its first bytes are in hand, it goes on.
func (s *server) openPromptly(r *request, choose chooser) (*reading, error) {
	ctx, watch, cancel := r.ticket.Watch(r.ctx, readGrace)
	found, err := s.open(ctx, r.named(), r.sizing(choose), func(*catalog.Object) {})
	switch gaveUp := watch.Stop(); {
	case gaveUp && err == nil:
		found.Close()
		fallthrough
	case gaveUp:
		return nil, admission.ErrOverloaded
	case err != nil:
		cancel()
	default:
		found.cancel = cancel // which ends the reading's own context too
		if body, ok := found.body.(Stream); ok {
			r.arriving = body.Arrived()
		}
	}
	return found, err
}
