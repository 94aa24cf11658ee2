package lab

import (
	"errors"
	"net"
	"os"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Listen opens one of a process's ports.
type Listen = func(addr string) (net.Listener, error)

// AlsoOnLocalhost has the S3 port of a lab's gateway answer on 127.0.0.1 too, since that is where BUCKET.localhost
// leads. Outside a lab it changes nothing.
func AlsoOnLocalhost(self *topology.Process, listen Listen) Listen {
	return func(addr string) (net.Listener, error) {
		l, err := listen(addr)
		if err != nil || addr != self.S3Addr || os.Getenv(BoardEnv) == "" {
			return l, err
		}
		return withLocalhost(l), nil
	}
}

// withLocalhost gives l as it is if the port is taken: unlike a lab's own address, 127.0.0.1 is shared.
func withLocalhost(l net.Listener) net.Listener {
	_, port, _ := net.SplitHostPort(l.Addr().String())
	second, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", port))
	if err != nil {
		return l
	}
	p := &listenerPair{Listener: l, second: second, accepted: make(chan accepted), closed: make(chan struct{})}
	go p.forward(l)
	go p.forward(second)
	return p
}

type listenerPair struct {
	net.Listener
	second   net.Listener
	accepted chan accepted
	closed   chan struct{}
	closing  sync.Once
}

type accepted struct {
	conn net.Conn
	err  error
}

func (p *listenerPair) forward(l net.Listener) {
	for {
		conn, err := l.Accept()
		select {
		case p.accepted <- accepted{conn, err}:
		case <-p.closed:
			if err == nil {
				conn.Close()
			}
			return
		}
	}
}

func (p *listenerPair) Accept() (net.Conn, error) {
	select {
	case a := <-p.accepted:
		return a.conn, a.err
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *listenerPair) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return errors.Join(p.Listener.Close(), p.second.Close())
}
