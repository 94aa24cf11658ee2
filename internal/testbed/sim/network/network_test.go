package network

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const roundTrip = 30 * time.Millisecond

// twoSites has links of 1 MB/s, and a server in site 1.
type twoSites struct {
	*Network
	t        *testing.T
	server   *Host
	listener net.Listener
}

func run(t *testing.T, f func(twoSites)) {
	synctest.Test(t, func(t *testing.T) {
		s := twoSites{Network: New([][]topology.Link{{{}, {Rate: 1e6}}, {{Rate: 1e6}, {}}}, roundTrip), t: t}
		s.server = s.Host(1)
		s.listener, _ = s.server.Listen("server")
		f(s)
	})
}

func (s twoSites) connect(from *Host) (caller, callee net.Conn) {
	caller, err := from.Dial(s.t.Context(), 0, "server")
	if err != nil {
		s.t.Fatal(err)
	}
	callee, _ = s.listener.Accept()
	return caller, callee
}

// arrives demands that n bytes are read after about so long.
func (s twoSites) arrives(c net.Conn, n int, after time.Duration) {
	s.t.Helper()
	start := time.Now()
	_, err := io.ReadFull(c, make([]byte, n))
	if took := time.Since(start); err != nil || (took-after).Abs() > after/50+2*tick {
		s.t.Errorf("%d bytes came after %v (%v), want %v", n, took, err, after)
	}
}

func (s twoSites) silent(c net.Conn) {
	s.t.Helper()
	c.SetReadDeadline(time.Now().Add(time.Minute))
	defer c.SetReadDeadline(time.Time{})
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Errorf("read %d bytes (%v), want silence", n, err)
	}
}

func TestConnectionsShareALinkEqually(t *testing.T) {
	run(t, func(s twoSites) {
		large, largeEnd := s.connect(s.Host(0))
		small, smallEnd := s.connect(s.Host(0))
		large.Write(make([]byte, 9e6))
		small.Write(make([]byte, 1e6))
		s.arrives(smallEnd, 1e6, 2*time.Second+roundTrip/2)
		s.arrives(largeEnd, 9e6, 8*time.Second)
		if there, back := s.Carried(0, 1), s.Carried(1, 0); there != 10e6 || back != 0 {
			t.Errorf("the meter shows %d and %d", there, back)
		}
	})
}

func TestFaultsHoldBytesBackAndLoseNone(t *testing.T) {
	run(t, func(s twoSites) {
		caller, callee := s.connect(s.Host(0))
		s.Isolate(1)
		caller.Write([]byte{1})
		s.silent(callee)
		s.Rejoin(1)
		s.arrives(callee, 1, roundTrip/2)

		s.server.SetPaused(true)
		caller.Write([]byte{2})
		callee.Write([]byte{3})
		s.silent(callee)
		s.silent(caller)
		s.server.SetPaused(false)
		s.arrives(callee, 1, 0)
		s.arrives(caller, 1, roundTrip/2)

		s.Slow("server", time.Second)
		caller.Write([]byte{4})
		s.arrives(callee, 1, time.Second+roundTrip/2)
	})
}

func TestAKilledHostHangsUpAndSendsAWindowAtMost(t *testing.T) {
	run(t, func(s twoSites) {
		caller, callee := s.connect(s.Host(0))
		callee.Write(make([]byte, 3*window))
		s.server.Kill()
		if n, err := io.Copy(io.Discard, caller); err != nil || n > window+quantum {
			t.Errorf("read %d bytes, and then %v", n, err)
		}
		if _, err := s.Host(0).Dial(s.t.Context(), 0, "server"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial gives %v", err)
		}
	})
}

func TestAClientThatDoesNotReadStopsItsServer(t *testing.T) {
	run(t, func(s twoSites) {
		_, callee := s.connect(s.Client())
		callee.SetWriteDeadline(time.Now().Add(time.Minute))
		if n, err := callee.Write(make([]byte, 2*window)); n != window || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("wrote %d bytes, and then %v", n, err)
		}
	})
}

// A paused process's goroutines go on, and those of one that is being killed close its connections.
func TestACloseDuringAPauseArrivesAfterIt(t *testing.T) {
	for name, end := range map[string]func(*Host){"killed": (*Host).Kill, "resumed": func(h *Host) { h.SetPaused(false) }} {
		run(t, func(s twoSites) {
			caller, callee := s.connect(s.Host(0))
			s.server.SetPaused(true)
			callee.Close()
			s.silent(caller)
			end(s.server)
			caller.SetReadDeadline(time.Now().Add(time.Second))
			if _, err := caller.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("once the host is %s, a read gives %v", name, err)
			}
		})
	}
}
