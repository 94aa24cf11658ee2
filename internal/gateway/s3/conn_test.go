package s3

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// failingListener gives its errors in turn, and a connection for each nil.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	err := l.errs[0]
	if l.errs = l.errs[1:]; err != nil {
		return nil, err
	}
	conn, _ := net.Pipe()
	return conn, nil
}

// sendBuffer is a socket as Linux has it: it takes what fits, and wakes a writer once a third of it is free.
type sendBuffer struct {
	net.Conn
	rate     int // at which the client reads, in bytes a second
	step     int // in which its TCP shows that
	began    time.Time
	taken    int
	deadline time.Time
	stall    time.Duration // of the writer's process, when it first waits
}

func (s *sendBuffer) SetWriteDeadline(t time.Time) error { s.deadline = t; return nil }

func (s *sendBuffer) Write(b []byte) (sent int, _ error) {
	const size = 4 << 20
	free := func() int {
		read := int(time.Since(s.began).Seconds() * float64(s.rate))
		return size + stepsPerBuffer*s.step - s.taken + read - read%max(s.step, 1)
	}
	for awake := true; time.Now().Before(s.deadline); awake = free() >= size/3 {
		if awake {
			n := min(len(b)-sent, free())
			sent, s.taken = sent+n, s.taken+n
		}
		if sent == len(b) {
			return sent, nil
		}
		time.Sleep(min(time.Second, time.Until(s.deadline)) + s.stall)
		s.stall = 0
	}
	return sent, os.ErrDeadlineExceeded
}

func TestADownloadIsCutOnlyIfItsClientReadsTooSlowly(t *testing.T) {
	for rate, cut := range map[int]bool{0: true, 2000: true, 4000: false, 50_000: false} {
		for piece, step := range map[int]int{1000: 0, 16 << 10: 100_000, pieceBytes: longestStep} {
			synctest.Test(t, func(t *testing.T) {
				began, b := time.Now(), make([]byte, piece)
				c := &clientConn{Conn: &sendBuffer{rate: rate, step: step, began: began}, out: outflow{timeout: clientTimeout}}
				var err error
				for sent := 0; sent < 48<<20 && err == nil; sent += piece {
					_, err = c.Write(b)
				}
				if took := time.Since(began); cut != (err != nil) || rate == 0 && took > clientTimeout*time.Duration(2+(step+256<<10)/stride) {
					t.Errorf("at %d bytes a second, in steps of %d: %v after %v", rate, step, err, took)
				}
			})
		}
	}
}

func TestADownloadOutlastsAStallOfItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &clientConn{Conn: &sendBuffer{rate: 1e6, began: time.Now(), stall: 2 * clientTimeout}, out: outflow{timeout: clientTimeout}}
		for range 64 {
			if _, err := c.Write(make([]byte, pieceBytes)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestRunningOutOfDescriptorsDoesNotEndServing(t *testing.T) {
	shortage := &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.EMFILE)}
	l := listener{Listener: &failingListener{errs: []error{shortage, shortage, nil, shortage, net.ErrClosed}}, ctx: t.Context()}
	if _, err := l.Accept(); err != nil {
		t.Fatal(err)
	}
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a closed listener gave %v", err)
	}
}
