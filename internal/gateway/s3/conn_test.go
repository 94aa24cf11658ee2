package s3

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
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
