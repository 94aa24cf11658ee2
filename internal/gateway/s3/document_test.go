package s3

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const largeAnswer = 10 << 20 // more than the sockets' buffers take

// askForMuch gives a connection on which a large answer has begun.
func (f *fixture) askForMuch() (net.Conn, *http.Response) {
	batch := []byte("<Delete><Object><Key>" + strings.Repeat("'", largeAnswer/len("&#39;")) + "</Key></Object></Delete>")
	c := f.dial(f.request("POST", "?delete", batch))
	f.must(c.SetReadBuffer(256 << 10))
	f.must(second(c.Write(batch)))
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	f.must(err)
	return c, answer
}

func TestAnIdleConnectionKeepsNoLargeAnswer(t *testing.T) {
	const connections = 6
	f := start(t)
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()
	for range connections {
		_, answer := f.askForMuch()
		f.read(answer, nil)
	}
	f.eventually("the answers are freed", func() bool { return heap()-before < connections*largeAnswer/2 })
}

func TestFewSlowReadersHoldLargeAnswers(t *testing.T) {
	f := start(t, func(o *Options) { o.timeout, o.SlowAnswers = time.Hour, 3*largeAnswer })
	for range 2 { // the room comes back
		answers := make(map[net.Conn]*http.Response)
		var conns []net.Conn
		for range 4 {
			c, answer := f.askForMuch()
			conns, answers[c] = append(conns, c), answer
		}
		f.eventually("all but two are cut off", func() bool {
			conns = slices.DeleteFunc(conns, func(c net.Conn) bool { return second(c.Write([]byte("\n"))) != nil })
			return len(conns) == 2
		})
		for _, c := range conns {
			if got, err := io.ReadAll(answers[c].Body); err != nil || !bytes.HasSuffix(got, []byte("</DeleteResult>")) {
				t.Errorf("a reader with room got %d bytes, %v", len(got), err)
			}
			c.Close()
		}
	}
}

func TestNoListingIsMadeWhileTooManyAnswersAreUnsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{Options: Options{SlowAnswers: keptBytes}}
		var unsent []document
		for len(unsent) < 10 && s.roomForListing() == nil {
			unsent = append(unsent, s.newDocument(nil, make([]byte, keptBytes)))
		}
		if s.roomForListing() == nil {
			t.Error("there is no limit")
		}
		for _, d := range unsent {
			d.Close()
		}
		if err := s.roomForListing(); err != nil {
			t.Errorf("once all are sent: %v", err)
		}
	})
}
