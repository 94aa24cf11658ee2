package s3

import (
	"io"
	"time"

	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// A request's allowance is about twice what a busy cluster of spinning disks takes. See journal/overload.md.
const (
	readAllowance    = 100 * time.Millisecond
	writeAllowance   = 400 * time.Millisecond
	allowancePerByte = 100 * time.Nanosecond
	roundTrips       = 3 // between sites
)

// worthSkipping is the longest body of a refused request that costs less to read than a new connection's handshake.
const worthSkipping = 256 << 10

// enter waits for the gate to admit a request.
func (s *server) enter(r *request, op *operation) (err error) {
	r.allowance = readAllowance + roundTrips*s.RoundTrip()
	if op.needs == write {
		r.allowance += writeAllowance - readAllowance
	}
	r.ticket, err = s.Gate.Enter(r.ctx, admission.Request{
		Key: r.caller.ID, Allowance: r.allowance + timeFor(r.body.size), Sequel: op.selector == "uploadId",
	})
	if r.body.wire != nil {
		r.body.wire.ticket = r.ticket
	}
	if err == admission.ErrOverloaded && r.body.size <= worthSkipping {
		io.Copy(io.Discard, &r.body) // if that fails, the connection is closed after all
	}
	return err
}

func timeFor(bytes int64) time.Duration {
	return time.Duration(min(bytes, maxWriteBytes)) * allowancePerByte
}

// allowing is a chooser that also gives the request time for the bytes that it picks.
func (r *request) allowing(choose chooser) chooser {
	ticket, allowance := r.ticket, r.allowance
	return func(o *catalog.Object) (span, error) {
		sp, err := choose(o)
		ticket.Allow(allowance + timeFor(sp.length))
		return sp, err
	}
}
