package s3

import (
	"bytes"
	"sync"

	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

// keptBytes is the most that a connection keeps of its answers' buffer, which the HTTP server never shrinks.
const keptBytes = 16 << 10

// document is a large answer in XML, until it is sent. Those that take longer than stallTime share SlowAnswers,
// and one that finds no room there is cut off. So the answer to a change never waits for memory, nor is it refused.
type document struct {
	*bytes.Reader
	close func()
}

func (d document) Close() error {
	d.close()
	return nil
}

// detachDocument takes a large answer out of the connection's buffer, and has it sent as a document.
func (s *server) detachDocument(r *request) {
	answer := &r.http.Response
	if answer.IsBodyStream() || cap(answer.Body()) <= keptBytes {
		return
	}
	text := answer.SwapBody(nil)
	answer.SetBodyStream(s.newDocument(r.conn, text), len(text))
}

func (s *server) newDocument(conn *clientConn, text []byte) document {
	size, hasRoom := int64(cap(text)), false
	s.unsent.Add(size)
	stop := setAlarm(stallTime, func() {
		hasRoom = s.slowAnswers.TryAcquire(size)
		if !hasRoom {
			conn.Conn.Close()
		}
	})
	return document{bytes.NewReader(text), sync.OnceFunc(func() {
		stop()
		s.unsent.Add(-size)
		if hasRoom {
			s.slowAnswers.Release(size)
		}
	})}
}

// unsentOverSlow is how much more memory all documents may take than the slow ones.
const unsentOverSlow = 5

// roomForListing bounds the documents that have yet to count as slow. Listings are the only large answers to small requests.
func (s *server) roomForListing() error {
	if s.unsent.Load() > unsentOverSlow*int64(s.SlowAnswers) {
		return admission.ErrOverloaded
	}
	return nil
}
