package s3

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// hangUp closes a connection for sending, and returns once the other end's kernel has acknowledged that. Under a connection of TLS,
// TCP stays open.
func (f *fixture) hangUp(c net.Conn) {
	f.must(c.(interface{ CloseWrite() error }).CloseWrite())
	if secure, is := c.(*tls.Conn); is {
		c = secure.NetConn()
	}
	f.awaitArrival(c)
}

func (f *fixture) awaitArrival(c net.Conn) {
	socket, err := c.(*net.TCPConn).SyscallConn()
	f.must(err)
	f.eventually("all that was sent has arrived", func() bool {
		var unacknowledged int
		f.must(socket.Control(func(fd uintptr) { unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
		return unacknowledged == 0
	})
}

// The gateway stalls, before it has looked at a request or in the middle of it, and the client closes meanwhile.
func TestNoChangeIsMadeOnceItsClientHasClosed(t *testing.T) {
	for _, scheme := range []string{"http", "https", "TLS alone"} {
		ledger, answered := ledgertest.Start(t), make(chan int, 100)
		var stallAt atomic.Value
		stalled, resume := make(chan struct{}), make(chan struct{})
		reach := func(place string) {
			if stallAt.CompareAndSwap(place, "") {
				stalled <- struct{}{}
				<-resume
			}
		}
		f := start(t, func(o *Options) {
			o.Catalog = hookedCatalog(ledger, func(*pb.TxnRequest) { reach("the catalog") })
			o.Cluster = func() *topology.Cluster { reach("the start"); return new(topology.Cluster) }
			o.Observe = func(_ string, status int, _ time.Duration) { answered <- status }
			if scheme != "http" {
				file := filepath.Join(t.TempDir(), "s3.pem")
				writeCertificate(file, 1)
				o.Certificate = loadCertificate(t, file)
			}
		})
		send := func(requests ...*http.Request) net.Conn {
			socket, err := net.Dial("tcp", f.addr)
			f.must(err)
			t.Cleanup(func() { socket.Close() })
			c := socket
			if scheme != "http" {
				c = tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
			}
			var all bytes.Buffer
			for _, r := range requests {
				f.must(r.Write(&all))
			}
			f.must(second(c.Write(all.Bytes())))
			if scheme == "TLS alone" {
				return c
			}
			return socket
		}
		records := func() (all string) {
			for _, space := range []string{"o", "u", "p", "B"} {
				r, err := ledger.Get(t.Context(), space, clientv3.WithPrefix())
				f.must(err)
				all += fmt.Sprint(r.Kvs)
			}
			return all
		}
		u := &catalog.Upload{Bucket: bucket, Key: "k"}
		f.must(f.catalog.CreateUpload(t.Context(), u))
		f.must(f.catalog.CreateBucket(t.Context(), bucket+"-empty", false))
		for _, path := range []string{"/k", "/k?partNumber=1&uploadId=" + u.ID} {
			send(f.request("PUT", path, []byte("kept")))
			if status := <-answered; status != 200 {
				t.Fatalf("PUT %s: %d", path, status)
			}
		}
		before, part := records(), "/k?partNumber=2&uploadId="+u.ID
		for _, change := range [][]string{
			{"PUT", "/k", "stale"},
			{"PUT", "/k", ""},
			{"PUT", "/copy", "", "X-Amz-Copy-Source", bucket + "/k"},
			{"DELETE", "/k", ""},
			{"DELETE", "/k", strings.Repeat("unread", 10_000)},
			{"POST", "?delete", "<Delete><Object><Key>k</Key></Object></Delete>"},
			{"POST", "/k?uploads", ""},
			{"PUT", part, "stale"},
			{"PUT", part, "", "X-Amz-Copy-Source", bucket + "/k"},
			{"POST", "/k?uploadId=" + u.ID, fmt.Sprintf("<C><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></C>", md5.Sum([]byte("kept")))},
			{"DELETE", "/k?uploadId=" + u.ID, ""},
			{"PUT", "?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"},
			{"DELETE", "?cors", ""},
			{"PUT", "-new", ""},
			{"DELETE", "-empty", ""},
		} {
			for _, place := range []string{"the start", "the catalog"} {
				// Behind it come more bytes than the HTTP server and the watch together have read.
				for _, pipelined := range []int{0, 3} {
					requests := []*http.Request{f.request(change[0], change[1], []byte(change[2]), change[3:]...)}
					for range pipelined {
						requests = append(requests, f.request("DELETE", "/k", nil, "Padding", strings.Repeat("x", maxHeaderBytes/2)))
					}
					stallAt.Store(place)
					c := send(requests...)
					<-stalled
					f.hangUp(c)
					resume <- struct{}{}
					for range requests {
						if status := <-answered; status != 499 && change[1] != "?delete" || records() != before {
							t.Fatalf("%s %q, stalled at %s with %d requests behind it: got %d, or something was changed", scheme, change, place, pipelined, status)
						}
					}
				}
			}
		}
	}
}

func TestPipelinedRequestsAreDroppedOnlyWithoutRoomAndHideNoCloseOfTLS(t *testing.T) {
	const room = maxHeaderBytes
	arrived := make(chan struct{}, 1)
	f := start(t, func(o *Options) {
		o.Cluster = func() *topology.Cluster { <-arrived; arrived <- struct{}{}; return new(topology.Cluster) }
		file := filepath.Join(t.TempDir(), "s3.pem")
		writeCertificate(file, 1)
		o.Certificate, o.pipelined = loadCertificate(t, file), room
	})
	arrived <- struct{}{}
	answers := func(behind int, closes bool) string {
		conn, err := tls.Dial("tcp", f.addr, &tls.Config{InsecureSkipVerify: true})
		f.must(err)
		defer conn.Close()
		<-arrived
		var both bytes.Buffer
		f.must(f.request("PUT", "/first", []byte("kept")).Write(&both))
		f.must(f.request("PUT", "/second", make([]byte, behind), "Connection", "close").Write(&both))
		f.must(second(conn.Write(both.Bytes())))
		if closes {
			f.must(conn.CloseWrite())
		}
		f.awaitArrival(conn.NetConn())
		arrived <- struct{}{}
		var got []string
		for from, last := bufio.NewReader(conn), false; !last; {
			r := f.read(http.ReadResponse(from, nil))
			got, last = append(got, fmt.Sprint(r.StatusCode)), r.Close
		}
		return strings.Join(got, " ")
	}
	for _, c := range []struct {
		behind int
		closes bool
		want   string
	}{{room, false, "200 200"}, {room * 5 / 2, false, "200"}, {room * 5 / 2, true, "499"}, {room, true, "499 499"}} {
		if got := answers(c.behind, c.closes); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	f.eventually("the last one has given its room back", func() bool { return answers(room, false) == "200 200" })
}

// The gateway has stood still for longer than it waits for a client, whose bytes have arrived meanwhile.
func TestBytesThatHaveArrivedAreNeverLate(t *testing.T) {
	f := &fixture{TB: t}
	port, err := net.Listen("tcp", "127.0.0.1:0")
	f.must(err)
	defer port.Close()
	client, err := net.Dial("tcp", port.Addr().String())
	f.must(err)
	defer client.Close()
	c, err := listener{Listener: port, ctx: t.Context()}.Accept()
	f.must(err)
	defer c.Close()
	f.must(second(client.Write([]byte("ab"))))
	f.eventually("they have arrived", func() bool { readable, _ := look(c.(*clientConn).Conn); return readable })
	p := pace{timeout: clientTimeout, waited: 2 * clientTimeout}
	for i, want := range []error{nil, nil, os.ErrDeadlineExceeded} {
		if _, err := p.run(c.SetReadDeadline, c.Read, make([]byte, 1)); !errors.Is(err, want) {
			t.Errorf("read %d gave %v, want %v", i, err, want)
		}
	}
}

// A client that has closed only for sending still hears the answer, and would take a 4xx to mean that nothing has changed.
func TestAChangeInDoubtIsNotRefusedForItsClientsClose(t *testing.T) {
	nodes, slow := newSlowNodes(t)
	f := start(t, func(o *Options) { o.Catalog = slow })
	nodes.slow.Store(true)
	c := f.dial(f.request("DELETE", "/k", nil))
	f.eventually("it has applied", func() bool { return nodes.waiting.Load() > 0 })
	f.hangUp(c)
	time.Sleep(2 * watchAfter)
	nodes.end(stripe.ErrNoPlacement)
	if r := f.answerOn(c); r.StatusCode != 503 {
		t.Errorf("got %s", r.Status)
	}
}

// brokenOff is an Archive whose writes fail when the nodes have them. With no error of its own, it waits for the request's end.
type brokenOff struct {
	Archive
	err  error
	sent chan struct{}
}

func (b brokenOff) Write(ctx context.Context, g stripe.Group, l stripe.Label, body io.Reader, size int64) (stripe.Written, error) {
	w, _ := b.Archive.Write(ctx, g, l, body, size)
	if close(b.sent); b.err != nil {
		return w, b.err
	}
	<-ctx.Done()
	return w, ctx.Err()
}

func TestAWriteThatTheNodesMayHaveIsRefusedOnlyOnceThatIsRecorded(t *testing.T) {
	for _, cause := range []error{nil, stripe.ErrNoSpace} {
		nodes, slow := newSlowNodes(t)
		sent := make(chan struct{})
		f := start(t, func(o *Options) { o.Catalog, o.Archive = slow, brokenOff{o.Archive, cause, sent} })
		nodes.end(stripe.ErrNoPlacement)
		nodes.slow.Store(true)
		c := f.dial(f.request("PUT", "/k", []byte("body")))
		f.must(second(c.Write([]byte("body"))))
		if <-sent; cause == nil {
			f.hangUp(c)
		}
		if r := f.answerOn(c); r.StatusCode != 503 {
			t.Errorf("after %v, and with no record of that, it got %s", cause, r.Status)
		}
	}
}
