package route

import (
	"net"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Metered is a connection whose bytes go on this process's meter, both ways. Its other end must not count them too.
type Metered struct {
	net.Conn

	mu             sync.Mutex
	meter          topology.Meter // nil until it is known that the connection leads to another site
	far            topology.SiteID
	shares         []bill.Share
	sent, received int // and not yet on the meter
}

// LeadsTo begins the counting, from the connection's first byte.
func (m *Metered) LeadsTo(far topology.SiteID, meter topology.Meter) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.far, m.meter = far, meter
}

// BillTo is for a connection that carries one call at a time. It holds until it is called again.
func (m *Metered) BillTo(shares []bill.Share) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.settle()
	m.shares = shares
}

func (m *Metered) settle() {
	if m.meter != nil {
		m.meter.Add(m.far, m.sent, m.received, m.shares)
		m.sent, m.received = 0, 0
	}
}

func (m *Metered) count(sent, received int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent += sent
	m.received += received
	if m.shares == nil { // a call's bytes wait for its end, since all connections share the meter
		m.settle()
	}
}

func (m *Metered) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	m.count(0, n)
	return n, err
}

func (m *Metered) Write(p []byte) (int, error) {
	n, err := m.Conn.Write(p)
	m.count(n, 0)
	return n, err
}
