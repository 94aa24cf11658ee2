package s3

import (
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

// A request's body passes through three readers: wire, then versitygw's decoder (which removes chunk framing and
// checks the payload's hash, its chunks' signatures and its trailer), then payload. The outer two keep the decoder
// from ever taking a broken connection for the end, or reading without bound.

const (
	// framingSlack is how much the decoder may read beyond twice what it is asked for.
	framingSlack = 16 << 10

	// An upload holds a stripe of the archive's memory while it waits, and cannot give it back. So only
	// SlowUploads at a time get our full timeout. Any other is dropped once a stride takes longer than stallTime.
	stallTime = 2 * time.Second
)

// wire is the body as it arrives.
type wire struct {
	stream  io.Reader
	conn    net.Conn
	pace    pace
	left    int64             // by Content-Length; negative in HTTP's own chunked encoding
	framed  bool              // the decoder finds the end by itself, in a last chunk
	allowed int               // what the decoder may still read in this call
	ticket  *admission.Ticket // nil if it was refused
	seats   *semaphore.Weighted
	seated  bool
	ended   bool
	err     error

	mu               sync.Mutex
	waiting, dropped bool
}

func (w *wire) Read(p []byte) (int, error) {
	switch {
	case w.err != nil:
	case w.ended && !w.framed:
		return 0, io.EOF
	case w.ended, w.allowed <= 0:
		// Given io.EOF here, the decoder would accept the final data chunk without checking its signature.
		w.err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	default:
		n, err := w.receive(p)
		w.left -= int64(n)
		w.allowed -= n
		switch {
		case err == nil:
		case err == io.EOF && w.left <= 0:
			w.ended = true
		case err == admission.ErrOverloaded:
			w.err = err
		case errors.Is(err, os.ErrDeadlineExceeded):
			w.err = errSlowClient
		default:
			w.err = s3err.GetAPIError(s3err.ErrIncompleteBody)
		}
		return n, w.err
	}
	return 0, w.err
}

func (w *wire) receive(p []byte) (n int, err error) {
	if w.ticket != nil {
		defer w.ticket.Excuse(w.ticket.Idle())
	}
	read := func() {
		n, err = w.pace.run(w.beginWait, w.stream.Read, p)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.waiting = false
		if w.dropped {
			err = admission.ErrOverloaded
		}
	}
	if w.seated {
		read()
		return n, err
	}
	withAlarm(stallTime-w.pace.waited, func() {
		w.seated = w.seats.TryAcquire(1)
		if !w.seated {
			w.conn.SetReadDeadline(time.Now())
		}
	}, read)
	return n, err
}

func (w *wire) beginWait(deadline time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = true
	return w.conn.SetReadDeadline(deadline)
}

// Drop is part of admission.Sender.
func (w *wire) Drop() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting {
		w.dropped = true
		w.conn.SetReadDeadline(time.Now())
	}
	return w.waiting
}

// payload is the decoded body. It reaches io.EOF only after exactly size bytes that passed all the decoder's checks.
type payload struct {
	wire    *wire
	decoder io.Reader
	size    int64
	got     int64
	err     error
	atEnd   func() // is told of io.EOF; nil before the signature is checked
}

func (b *payload) Read(p []byte) (n int, err error) {
	if b.err != nil || len(p) == 0 {
		return 0, b.err
	}
	defer func() {
		if recover() != nil { // the decoder slices by a chunk's size without checking its sign
			n, err = 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
		}
		b.err = err
		if err == io.EOF && b.atEnd != nil {
			b.atEnd()
		}
	}()
	for n == 0 && err == nil {
		b.wire.allowed = 2*len(p) + framingSlack
		n, err = b.decoder.Read(p)
	}
	b.got += int64(n)
	switch {
	case b.wire.err != nil:
		return 0, b.wire.err
	case b.got > b.size, err == io.EOF && b.got < b.size:
		return 0, s3err.GetAPIError(s3err.ErrContentLengthMismatch)
	}
	return n, err
}

// complete says whether the connection has no more of this body to give.
func (b *payload) complete() bool { return b.decoder != nil && b.err == io.EOF }

// checkLength refuses to store a body whose length is not stated, or is not the one that would be read.
func (r *request) checkLength() error {
	// Only the raw headers can tell, since fasthttp makes up a length of zero.
	const stated = "\ncontent-length:"
	if !r.hasBody() && !strings.Contains("\n"+strings.ToLower(string(r.http.Request.Header.RawHeaders())), stated) {
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	if text := r.header("X-Amz-Decoded-Content-Length"); text != "" {
		if n, err := strconv.ParseInt(text, 10, 64); err != nil || n != r.body.size {
			return s3err.GetAPIError(s3err.ErrContentLengthMismatch)
		}
	}
	return nil
}
