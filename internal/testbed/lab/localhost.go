package lab

import (
	"errors"
	"net"
	"sync"
)

// AlsoOnLocalhost has a gateway's S3 port answer on 127.0.0.1 too, since that is where BUCKET.localhost leads.
// It gives l as it is if the port is taken there: unlike a lab's own address, 127.0.0.1 is shared.
func AlsoOnLocalhost(l net.Listener) net.Listener {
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
