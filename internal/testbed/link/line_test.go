package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on a fake clock, so their times are exact.

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

type choppy struct{ io.Reader }

func (c choppy) Read(b []byte) (int, error) { return c.Reader.Read(b[:1+rand.N(len(b))]) }

func delayBy(d time.Duration) func(int) time.Time {
	return func(int) time.Time { return time.Now().Add(d) }
}

func TestLineDelaysAStreamOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, got, start := randomBytes(5<<20), &bytes.Buffer{}, time.Now()
		err := line{window: 8 << 20, quantum: 50_000, admit: delayBy(time.Second)}.copy(got, choppy{bytes.NewReader(sent)})
		if err != io.EOF || !bytes.Equal(sent, got.Bytes()) || time.Since(start) != time.Second {
			t.Errorf("%d bytes after %v: %v", got.Len(), time.Since(start), err)
		}
	})
}

func TestLineHoldsNoMoreThanItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		src := bytes.NewReader(make([]byte, 16<<20))
		stalled, dst := io.Pipe()
		go line{window: 1 << 20, quantum: slabSize, admit: delayBy(0)}.copy(dst, src)
		synctest.Wait()
		if taken := 16<<20 - src.Len(); taken < 1<<20 || taken > 1<<20+2*slabSize {
			t.Errorf("took %d bytes", taken)
		}
		stalled.Close()
	})
}

// flood has connections send messages of these sizes without pause, and returns each one's bytes a second.
func flood(s *shaper, rate int64, sizes []int, meanwhile func()) []float64 {
	const span = 2 * time.Second
	sent, end := make([]float64, len(sizes)), time.Now().Add(span)
	var wg sync.WaitGroup
	for i, n := range sizes {
		wg.Go(func() {
			for leaves := s.book(time.Now(), n, rate); leaves.Before(end); leaves = s.book(time.Now(), n, rate) {
				sent[i] += float64(n) / span.Seconds()
				time.Sleep(time.Until(leaves) - lookahead)
			}
		})
	}
	meanwhile()
	wg.Wait()
	return sent
}

func TestShaperSharesTheRateAndLetsSmallMessagesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, flows = 25e6, 50
		var s shaper
		sizes := make([]int, flows)
		for i := range sizes {
			sizes[i] = quantum(rate)
		}
		sent := flood(&s, rate, sizes, func() {
			time.Sleep(time.Second)
			if wait := time.Until(s.book(time.Now(), 500, rate)); wait > 100*time.Microsecond {
				t.Errorf("a small message waited %v", wait)
			}
		})
		for i, got := range sent {
			if got < 0.95*rate/flows || got > 1.15*rate/flows {
				t.Errorf("flow %d got %.0f bytes a second", i, got)
			}
		}
	})
}

func TestSmallMessagesNeitherBeatTheCapNorStarveTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 5e6
		sent := flood(&shaper{}, rate, []int{quantum(rate), 1000, 1000, 1000, 1000, 1000, 1000}, func() {})
		total := 0.0
		for _, n := range sent {
			total += n
		}
		if total < 0.99*rate || total > 1.01*rate || sent[0] < rate/7 {
			t.Errorf("bytes a second: %.0f, in all %.0f", sent, total)
		}
	})
}

func TestSlowConn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, far := net.Pipe()
		var delay atomic.Int64
		eachWay := func() time.Duration { return time.Duration(delay.Load()) }
		server := &slowConn{Conn: far, slowPort: &slowPort{inDelay: eachWay, outDelay: eachWay, rate: new(atomic.Int64)}}
		defer server.Close()
		exchange := func(request []byte, by, want time.Duration) {
			t.Helper()
			delay.Store(int64(by))
			answered := make(chan time.Time)
			go func() {
				client.Write(request)
				client.Read(make([]byte, 1))
				answered <- time.Now()
			}()
			start, got := time.Now(), make([]byte, len(request))
			_, err := io.ReadFull(choppy{server}, got)
			if server.Write([]byte{0}); !bytes.Equal(got, request) || time.Since(start) != want {
				t.Fatalf("took %v, want %v: %v", time.Since(start), want, err)
			}
			if took := (<-answered).Sub(start); took != 2*want {
				t.Fatalf("the round trip took %v, want %v", took, 2*want)
			}
		}
		exchange([]byte{tlsHandshake, 3, 1}, time.Second, 0)
		exchange(randomBytes(100), 0, 0)
		exchange(randomBytes(10<<20), time.Second, time.Second)
		exchange(randomBytes(100), time.Second, time.Second)

		// net/http interrupts a read this way after each request.
		server.SetReadDeadline(time.Unix(1, 0))
		if _, err := server.Read(make([]byte, 1)); !err.(net.Error).Timeout() {
			t.Fatal(err)
		}
		server.SetReadDeadline(time.Time{})
		exchange(randomBytes(100), 0, 0)
		client.Close()
		if _, err := server.Read(make([]byte, 1)); err != io.EOF {
			t.Fatal(err)
		}
	})
}
