package s3

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
)

func TestConnectionsWithoutAKeyShutNobodyOut(t *testing.T) {
	const limit = 100
	f := startWithDescriptors(t, limit)
	upload := f.dial(f.request("PUT", "/k", []byte("scene"), "Expect", "100-continue"))
	f.answerOn(upload)
	for i := range 3 * limit {
		c, err := net.Dial("tcp", f.addr)
		f.must(err)
		defer c.Close()
		sent := []string{"", liveCheck[:10], liveCheck}[i%3]
		f.must(second(c.Write([]byte(sent))))
		if sent == liveCheck {
			f.answerOn(c)
		}
	}
	f.must(second(upload.Write([]byte("scene"))))
	if got := f.answerOn(upload); got.StatusCode != 200 {
		t.Errorf("an upload that was under way got %s", got.Status)
	}
	if got := f.answerOn(f.dial(f.request("GET", "/k", nil))); got.StatusCode != 200 {
		t.Errorf("a new client got %s", got.Status)
	}
}

func TestTheKeyWithTheMostConnectionsLosesAnIdleOneFirst(t *testing.T) {
	w := newCrowd(4)
	connect := func(key string) (c, displaced *clientConn) {
		c = &clientConn{Conn: from{address: "192.0.2.1:1"}}
		displaced = w.join(c)
		w.use(c, key)
		return c, displaced
	}
	modest, _ := connect("modest")
	w.rest(modest)
	oldest, _ := connect("greedy")
	idle, _ := connect("greedy")
	w.rest(idle)
	connect("greedy")
	for i, want := range []*clientConn{idle, oldest} {
		if _, displaced := connect("greedy"); displaced != want {
			t.Errorf("newcomer %d has displaced the wrong one", i)
		}
		w.rest(want)
		w.leave(want)
	}
	w.leave(modest)
	if _, displaced := connect("greedy"); displaced != nil {
		t.Error("one was displaced although there was room")
	}
}

// from is a connection that only has an address.
type from struct {
	net.Conn
	address string
}

func (f from) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(f.address))
}

func TestAFloodOfConnectionsDisplacesNoNewClientFromElsewhere(t *testing.T) {
	for _, flood := range []string{"192.0.2.1:%d", "[2001:db8::%x]:1"} {
		w, client := newCrowd(10), &clientConn{Conn: from{address: "192.0.2.2:1"}}
		w.join(client)
		for i := range 100 {
			if w.join(&clientConn{Conn: from{address: fmt.Sprintf(flood, 1+i)}}) == client {
				t.Errorf("connection %d from %s has displaced it", i, flood)
			}
		}
	}
}
