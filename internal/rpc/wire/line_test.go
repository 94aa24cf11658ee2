package wire

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// These tests run over pipes on a fake clock, which also fails them if a goroutine is left.

type note struct {
	Payload `cbor:"-"`
	Text    string
	Wait    time.Duration
}

func noteOf(text string, size int) *note {
	return &note{Text: text, Payload: Payload{Chunks: [][]byte{bytes.Repeat([]byte(text), size)[:size]}}}
}

var echo = Endpoint[note, note]{Name: "echo", Callers: []topology.Role{topology.Admin}}

func echoes(_ context.Context, q *note) (*note, error) {
	return &note{Text: q.Text, Payload: Payload{Chunks: q.Chunks}}, nil
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tally counts a client's connections.
type tally struct{ dialled, open atomic.Int32 }

type counted struct {
	net.Conn
	closed func()
}

func (c counted) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (n *tally) count(conn net.Conn) net.Conn {
	n.dialled.Add(1)
	n.open.Add(1)
	return counted{conn, sync.OnceFunc(func() { n.open.Add(-1) })}
}

func (n *tally) want(t *testing.T, dialled, open int) {
	t.Helper()
	if synctest.Wait(); int(n.dialled.Load()) != dialled || int(n.open.Load()) != open {
		t.Errorf("%d dialled and %d open, want %d and %d", n.dialled.Load(), n.open.Load(), dialled, open)
	}
}

type keys struct {
	cluster        *topology.Cluster
	server, client *pki.Identity
	made           time.Time
	near           bool // its lines are of nearProtocol
}

func makeKeys(t testing.TB) keys {
	nodes := []*topology.Process{{Name: "node", Role: topology.Node}}
	k := keys{cluster: (&topology.Cluster{Name: "test", Sites: []*topology.Site{{Nodes: nodes}}}).Index(), made: time.Now()}
	file := filepath.Join(t.TempDir(), "cluster.yaml")
	_, err := pki.Init(pki.Beside(file), k.cluster, false)
	must(t, err)
	k.server, err = pki.Load(pki.Beside(file), "node")
	must(t, err)
	k.client, err = pki.Load(pki.Beside(file), "admin")
	must(t, err)
	return k
}

type pipes struct {
	net.Listener
	conns chan net.Conn
	ctx   context.Context
	close func()
}

func (l *pipes) Close() error {
	l.close()
	return nil
}

func (l *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// rig is a server that answers echo, and its client.
type rig struct {
	keys
	tally
	*Server
	caller   *Client
	pool     *pool
	listener *pipes
	stop     func() // and wait
}

func newRig(t *testing.T, k keys, f func(context.Context, *note) (*note, error)) *rig {
	time.Sleep(time.Until(k.made))
	cluster := func() *topology.Cluster { return k.cluster }
	r := &rig{keys: k, Server: NewServer(cluster, 0), caller: NewClient(cluster, 0, k.client)}
	r.pool, r.caller.near.dial, r.caller.near.idleLimit = r.caller.near, r.dial, farIdle
	echo.Handle(r.Server, f)
	r.start(t)
	return r
}

func (r *rig) start(t *testing.T) {
	l := &pipes{conns: make(chan net.Conn)}
	l.ctx, l.close = context.WithCancel(context.Background())
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { r.Serve(ctx, l, r.server, slog.New(slog.DiscardHandler)) })
	r.listener, r.stop = l, func() { cancel(); wg.Wait() }
	t.Cleanup(r.stop)
}

func (r *rig) dial(string) (*line, error) {
	near, far := net.Pipe()
	select {
	case r.listener.conns <- far:
	case <-r.listener.ctx.Done():
		return nil, net.ErrClosed
	}
	return r.shake(r.count(near))
}

func (k keys) shake(raw net.Conn) (*line, error) {
	config := k.client.Client("node")
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{lineProtocol}, true
	config.ClientSessionCache = nil // a pipe has no room for the ticket
	under := &corked{Conn: raw}
	if k.near {
		config.NextProtos, under.in = []string{nearProtocol}, newRecords(raw)
	}
	conn := tls.Client(under, config)
	err := conn.Handshake()
	return newLine(conn), err
}

func (r *rig) call(ctx context.Context, q *note) (*note, error) {
	return echo.Call(ctx, r.caller, Bulk, r.keys.cluster.Process("node"), q)
}

// warm leaves n idle lines.
func (r *rig) warm(t *testing.T, n int) {
	for range n {
		l, err := r.pool.take(t.Context(), "node")
		must(t, err)
		defer r.pool.give("node", l)
	}
}

func (r *rig) works(t *testing.T) {
	t.Helper()
	q := noteOf("fine", 100_000)
	if a, err := r.call(t.Context(), q); err != nil || a.Text != q.Text || !bytes.Equal(a.Bytes(), q.Bytes()) {
		t.Fatalf("a plain call failed: %v", err)
	}
}

func TestEveryCallGetsItsOwnAnswerAmidCancellations(t *testing.T) {
	callAmidCancellations(t, func(t *testing.T) keys { return makeKeys(t) })
	callAmidCancellations(t, nearKeys)
}

func callAmidCancellations(t *testing.T, keys func(*testing.T) keys) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, keys(t), func(ctx context.Context, q *note) (*note, error) {
			if time.Sleep(q.Wait); q.Len()%7 == 0 {
				return nil, errors.New(q.Text)
			}
			return echoes(ctx, q)
		})
		// Few values, so that answers, watches and cancellations often fall on one instant.
		waits := []time.Duration{0, watchAfter / 2, watchAfter, 2 * watchAfter, time.Second}
		var answers, refusals, cancellations atomic.Int32
		var wg sync.WaitGroup
		for caller := range 32 {
			wg.Go(func() {
				rng := rand.New(rand.NewPCG(1, uint64(caller)))
				for i := range 100 {
					text, size := fmt.Sprint(caller, "/", i, ";"), rng.IntN(1<<rng.IntN(20))
					q, patience := noteOf(text, size), waits[rng.IntN(len(waits))]
					q.Wait = waits[rng.IntN(len(waits)-1)]
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					if rng.IntN(4) == 0 {
						left := rng.IntN(4 * (size + 1))
						q.Before = func(n int) error {
							if left -= n; left < 0 {
								cancel()
							}
							return nil
						}
					}
					a, err := r.call(ctx, q)
					ended := ctx.Err()
					cancel()
					clear(q.Bytes()) // it is the caller's again
					switch refusal, _ := err.(*RemoteError); {
					case err == nil && size%7 != 0 && a.Text == text && bytes.Equal(a.Bytes(), noteOf(text, size).Bytes()):
						answers.Add(1)
						a.Release()
					case refusal != nil && size%7 == 0 && *refusal == RemoteError{"echo", "node", Failed, text}:
						refusals.Add(1)
					case ended != nil && errors.Is(err, ended) && (patience <= q.Wait || q.Before != nil):
						cancellations.Add(1)
					default:
						t.Errorf("call %s of %d bytes went wrong: %v", text, size, err)
					}
				}
			})
		}
		wg.Wait()
		if min(answers.Load(), refusals.Load(), cancellations.Load()) < 100 {
			t.Errorf("only %d answers, %d refusals and %d cancellations", answers.Load(), refusals.Load(), cancellations.Load())
		}
		time.Sleep(time.Second)
		checkCounts(t, r.pool, int(r.open.Load()))
		if _, ok := r.inbound.TryTake(inboundMemory); !ok {
			t.Error("the server has not got its memory back")
		}
		r.caller.Close()
		checkCounts(t, r.pool, 0)
	})
}

func TestACallMayTakeHoursUntilItsCallerLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan time.Time, 1)
		r := newRig(t, makeKeys(t), func(ctx context.Context, _ *note) (*note, error) {
			<-ctx.Done()
			ended <- time.Now()
			return nil, ctx.Err()
		})
		for _, patience := range []time.Duration{time.Millisecond, 5 * time.Hour} {
			for _, size := range []int{0, 2 * smallQuestion} {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				start := time.Now()
				_, err := r.call(ctx, noteOf("x", size))
				if took := (<-ended).Sub(start); !errors.Is(err, context.DeadlineExceeded) || took != max(patience, watchAfter) {
					t.Errorf("the caller left after %s, and the handler after %s: %v", patience, took, err)
				}
			}
		}
	})
}

// An errgroup ends its context with the first error.
func TestAnotherCallsRefusalIsNotTakenForThisOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		cause := &RemoteError{"other", "elsewhere", Failed, "no"}
		cancel(cause)
		_, err := newRig(t, makeKeys(t), echoes).call(ctx, new(note))
		if err == error(cause) || cause.Call != "other" || cause.Process != "elsewhere" {
			t.Errorf("got %v, and the cause is now %v", err, cause)
		}
	})
}

func TestRefusalsLeaveTheLineFitForUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, makeKeys(t), echoes)
		Endpoint[Empty, Empty]{Name: "bare", Callers: echo.Callers}.Handle(r.Server, nil)
		Endpoint[note, note]{Name: "shut"}.Handle(r.Server, echoes)
		Endpoint[note, note]{Name: "wordy", Callers: echo.Callers}.Handle(r.Server, func(_ context.Context, q *note) (*note, error) {
			return nil, errors.New(string(q.Bytes()))
		})
		for name, code := range map[string]Code{"unknown": UnknownCall, "bare": Malformed, "shut": Denied, "wordy": Failed} {
			_, err := Endpoint[note, note]{Name: name}.Call(t.Context(), r.caller, Bulk, r.keys.cluster.Process("node"), noteOf("x", 1<<20))
			if _, ok := err.(*RemoteError); !ok || !errors.Is(err, code) {
				t.Errorf("%s: %v", name, err)
			}
			r.works(t)
		}
		r.want(t, 1, 1)
	})
}

func TestARestartCostsOneDialAndNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, makeKeys(t), echoes)
		r.warm(t, 10)
		r.stop()
		r.start(t)
		r.works(t)
		r.want(t, 11, 1)
	})
}

// The server takes the question, and drops the line as if it had died. Its next life refuses.
func TestACallThatIsMadeOnceGetsNoAnswerToASecondCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heard atomic.Int32
		r := newRig(t, makeKeys(t), func(context.Context, *note) (*note, error) {
			if heard.Add(1) == 1 {
				panic("dead")
			}
			return nil, errors.New("full")
		})
		r.warm(t, 1)
		_, err := echo.CallOnce(t.Context(), r.caller, r.keys.cluster.Process("node"), noteOf("part", 100))
		if err == nil || Refused(err) || heard.Load() != 1 {
			t.Errorf("it is heard %d times, and gives %v", heard.Load(), err)
		}
	})
}

func TestAPanicEndsOnlyItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var panics atomic.Int32
		r := newRig(t, makeKeys(t), func(ctx context.Context, q *note) (*note, error) {
			if q.Text == "panic" {
				panics.Add(1)
				panic(q.Text)
			}
			return echoes(ctx, q)
		})
		if _, err := r.call(t.Context(), noteOf("panic", 1<<20)); err == nil || panics.Load() != 1 {
			t.Errorf("%d panics on a new line: %v", panics.Load(), err)
		}
		if done, ok := r.inbound.TryTake(inboundMemory); !ok {
			t.Fatal("the question's memory is lost")
		} else {
			done()
		}
		r.works(t)
	})
}

// Between sites, each of those bytes and handshakes would be billed.
func TestAQuestionThatFailsOnASoundLineIsNotSentAgain(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *note){
		"its pacing fails":      func(_ *rig, q *note) { q.Before = func(int) error { return context.Canceled } },
		"it comes too slowly":   func(_ *rig, q *note) { q.Before = func(int) error { time.Sleep(7 * time.Second); return nil } },
		"it waits for too long": func(r *rig, _ *note) { done, _ := r.inbound.TryTake(inboundMemory); time.AfterFunc(time.Hour, done) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, q := newRig(t, makeKeys(t), echoes), noteOf("x", 1<<20)
				r.warm(t, 3)
				spoil(r, q)
				if _, err := r.call(t.Context(), q); err == nil {
					t.Error("the call passed")
				}
				r.want(t, 3, 2)
				time.Sleep(2 * time.Hour)
			})
		})
	}
}

func TestAnAnswerMayWaitMinutesForTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, makeKeys(t), func(ctx context.Context, q *note) (*note, error) {
			a, err := echoes(ctx, q)
			a.Before = func(int) error { time.Sleep(2 * transferLimit); return ctx.Err() }
			return a, err
		})
		r.works(t)
		r.works(t)
		r.want(t, 1, 1)
	})
}

func TestAPeerThatStallsLosesTheServersMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, makeKeys(t), echoes)
		whole := frame("echo", noteOf("x", 1<<20))
		for _, sent := range [][]byte{whole[:1000], whole} {
			l, err := r.dial("")
			must(t, err)
			defer l.hangUp()
			l.Write(sent)
			time.Sleep(stallLimit + time.Second)
			done, ok := r.inbound.TryTake(inboundMemory)
			if !ok {
				t.Fatalf("%d bytes of a question still hold memory", len(sent))
			}
			done()
		}
	})
}

func TestStoppingWaitsForCallsButNotForLong(t *testing.T) {
	for _, c := range []struct {
		name       string
		wait, most time.Duration
		paced      bool
	}{
		{"a short call", time.Second, 2 * time.Second, false},
		{"a paced answer that ends with a full record", time.Second, 2 * time.Second, true},
		{"a long call", time.Hour, drainLimit, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, makeKeys(t), func(ctx context.Context, _ *note) (*note, error) {
					select {
					case <-time.After(c.wait):
					case <-ctx.Done():
						return nil, ctx.Err()
					}
					a := noteOf("x", paceStep)
					if c.paced {
						a.Before = func(int) error { return nil }
					}
					return a, nil
				})
				r.warm(t, 3)
				result := make(chan error, 1)
				go func() { _, err := r.call(t.Context(), new(note)); result <- err }()
				synctest.Wait()
				start := time.Now()
				r.stop()
				if took, err := time.Since(start), <-result; took > c.most || took < min(c.wait, c.most) || (err == nil) != (c.wait < drainLimit) {
					t.Errorf("stopping took %s, and the call gave %v", took, err)
				}
			})
		})
	}
}

func sized(b []byte) []byte { return append(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b...) }

func flat(n *note) []byte {
	m, _ := encode(n)
	return bytes.Join(m.chunks, nil)
}

func frame(name string, q *note) []byte {
	name = Endpoint[note, note]{Name: name}.Address(release.Supported)
	return slices.Concat([]byte{byte(len(name))}, []byte(name), sized(flat(q)))
}

// cut takes a front of n bytes, a size and that many bytes off b.
func cut(b []byte, n int) (front, body, rest []byte, whole bool) {
	if len(b) < n+4 || int64(binary.BigEndian.Uint32(b[n:])) > int64(len(b)-n-4) {
		return nil, nil, nil, false
	}
	end := n + 4 + int(binary.BigEndian.Uint32(b[n:]))
	return b[:n], b[n+4 : end], b[end:], true
}

func parse(body []byte) (*note, bool) {
	n := new(note)
	return n, Decode(bytes.NewReader(body), int64(len(body)), n) == nil
}

// FuzzQuestions wants the right reply to each whole frame, in order, and nothing else.
func FuzzQuestions(f *testing.F) {
	k, valid := makeKeys(f), frame("echo", noteOf("abc", 5))
	for _, first := range []string{
		"", string(valid), string(valid[:len(valid)-1]), string(frame("other", noteOf("x", 9))), "\x00\x00\x00\x00\x00",
		"\x081-1/echo\x00\x00\x00\x06\x00\x00\x00\x01\xff!", "\x081-1/echo\xff\xff\xff\xff", "POST /v1/echo HTTP/1.1\r\n\r\n",
	} {
		f.Add([]byte(first))
		f.Add(append([]byte(first), valid...))
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		synctest.Test(t, func(t *testing.T) {
			l, err := newRig(t, k, echoes).dial("")
			must(t, err)
			defer l.hangUp()
			go l.Write(in)
			out, _ := io.ReadAll(l) // until the server gives up
			for in := in; len(in) > 0; {
				name, body, rest, whole := cut(in, 1+int(in[0]))
				if in = rest; !whole {
					break
				}
				var kind, reply []byte
				if kind, reply, out, whole = cut(out, 1); !whole {
					t.Fatalf("no reply to %q %q", name, body)
				}
				q, ok := parse(body)
				a, _ := echoes(t.Context(), q)
				formats, called, _ := strings.Cut(string(name[1:]), "/")
				ok = ok && called == "echo" && release.Check(release.ParseFormats(formats), release.Supported) == nil
				if ok != (kind[0] == answered) || ok && !bytes.Equal(reply, flat(a)) {
					t.Fatalf("%q %q got %d %q", name, body, kind[0], reply)
				}
			}
			if len(out) > 0 {
				t.Fatalf("%q answers nothing", out)
			}
		})
	})
}

// FuzzAnswers wants a call to pass, or be refused, only by a whole frame that says so.
func FuzzAnswers(f *testing.F) {
	k, valid := makeKeys(f), sized(flat(noteOf("abc", 5)))
	for kind := range byte(3) {
		for _, rest := range [][]byte{nil, valid, valid[:len(valid)-1], sized(nil), sized(make([]byte, maxError+1)), {255, 255, 255, 255}} {
			f.Add(append([]byte{kind}, rest...))
		}
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, k, echoes)
			r.pool.dial = func(string) (*line, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					conn := tls.Server(far, k.server.Server())
					io.CopyN(io.Discard, conn, int64(len(frame("echo", new(note)))))
					conn.Write(in)
				}()
				return k.shake(r.count(near))
			}
			defer r.caller.Close()
			a, err := r.call(t.Context(), new(note))
			refusal, _ := err.(*RemoteError)
			kind, body, _, whole := cut(in, 1)
			switch want, ok := parse(body); {
			case whole && kind[0] == answered && ok:
				if err != nil || !bytes.Equal(flat(a), flat(want)) {
					t.Fatalf("got %v: %v", a, err)
				}
			case whole && Code(kind[0]) == noFormats && len(body) <= maxError:
				if !errors.Is(err, Incompatible) {
					t.Fatalf("got %v", err)
				}
			case whole && kind[0] != answered && len(body) <= maxError:
				if refusal == nil || refusal.Code != Code(kind[0]) || refusal.Text != string(body) {
					t.Fatalf("got %v", err)
				}
			case err == nil || refusal != nil || r.open.Load() > 0:
				t.Fatalf("a broken answer gave %v, and left %d lines", err, r.open.Load())
			}
		})
	})
}
