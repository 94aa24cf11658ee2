package wire

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
)

func nearKeys(t *testing.T) keys {
	k := makeKeys(t)
	k.near = true
	return k
}

func TestAPayloadOfAnySizeAndShapeArrivesWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nearKeys(t), echoes)
		data := make([]byte, 3*segmentSize+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		for _, size := range []int{0, leastSealed - 1, leastSealed, segmentSize - 1, segmentSize, segmentSize + 1, 2 * segmentSize, len(data)} {
			for _, chunk := range []int{999, segmentSize, segmentSize + 7, len(data)} {
				q := &note{Payload: Payload{Chunks: slices.AppendSeq([][]byte{nil}, slices.Chunk(data[:size], chunk))}}
				for _, q.Bare = range []bool{false, true} {
					a, err := r.call(t.Context(), q)
					if err != nil || !bytes.Equal(a.Bytes(), data[:size]) || q.Len() != size {
						t.Fatalf("%d bytes in chunks of %d, bare %v: %v", size, chunk, q.Bare, err)
					}
				}
			}
		}
		unknown := Endpoint[note, note]{Name: "unknown"} // is refused before its payload is read
		if _, err := unknown.Call(t.Context(), r.caller, Bulk, r.keys.cluster.Process("node"), noteOf("x", len(data))); !Refused(err) {
			t.Errorf("an unknown call: %v", err)
		}
		r.works(t)
		r.want(t, 1, 1)
	})
}

// meddler is a network that may change what passes it, in either direction.
type meddler struct {
	net.Conn
	out, in func(offset int, b []byte)
	written int
	read    int
}

func (m *meddler) Write(b []byte) (int, error) {
	b = bytes.Clone(b)
	m.out(m.written, b)
	m.written += len(b)
	return m.Conn.Write(b)
}

func (m *meddler) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	m.in(m.read, b[:n])
	m.read += n
	return n, err
}

func (r *rig) dialThrough(out, in func(int, []byte)) {
	r.pool.dial = func(string) (*line, error) {
		near, far := net.Pipe()
		r.listener.conns <- far
		return r.shake(&meddler{Conn: near, out: out, in: in})
	}
}

func TestTheNetworkSeesNothingOfAPayloadAndNoneTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, seen, segments := newRig(t, nearKeys(t), echoes), []byte(nil), map[string]bool{}
		r.dialThrough(func(_ int, b []byte) {
			if seen = append(seen, b...); len(b) == segmentSize+tagSize {
				segments[string(b[:32])] = true
			}
		}, func(_ int, b []byte) { seen = append(seen, b...) })
		for range 2 {
			_, err := r.call(t.Context(), noteOf("a secret", 2*segmentSize))
			must(t, err)
		}
		if bytes.Contains(seen, []byte("a secret")) || len(segments) != 4 {
			t.Errorf("the text is on the wire, or 4 equal segments made %d different ones", len(segments))
		}
	})
}

func TestABarePayloadGoesAsItIsOnlyInsideASite(t *testing.T) {
	for _, near := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			k, seen := makeKeys(t), []byte(nil)
			k.near = near
			r, q := newRig(t, k, echoes), noteOf("ciphertext", 2*bareStep+1)
			r.dialThrough(func(_ int, b []byte) { seen = append(seen, b...) }, func(int, []byte) {})
			q.Bare, q.Text = true, "its head"
			a, err := r.call(t.Context(), q)
			must(t, err)
			if !bytes.Equal(a.Bytes(), q.Bytes()) || bytes.HasSuffix(seen, q.Bytes()) != near || bytes.Contains(seen, []byte(q.Text)) {
				t.Errorf("near %v: it came back wrong, or the wrong part was in the clear", near)
			}
		})
	}
}

func TestAChangedPayloadFailsItsCall(t *testing.T) {
	flip := func(at int) func(int, []byte) {
		return func(offset int, b []byte) {
			if at >= offset && at < offset+len(b) {
				b[at-offset] ^= 1
			}
		}
	}
	var first []byte
	replay := func(_ int, b []byte) {
		if len(b) == segmentSize+tagSize && first == nil {
			first = bytes.Clone(b)
		} else if len(b) == len(first) {
			copy(b, first)
		}
	}
	for name, c := range map[string]struct {
		out, in func(int, []byte)
		handled bool
	}{
		"a question's first segment": {flip(segmentSize / 2), flip(-1), false},
		"a question's last":          {flip(2*segmentSize - 1), flip(-1), false},
		"a segment sent twice":       {replay, flip(-1), false},
		"an answer's last":           {flip(-1), flip(2*segmentSize - 1), true},
	} {
		synctest.Test(t, func(t *testing.T) {
			handled := false
			r := newRig(t, nearKeys(t), func(ctx context.Context, q *note) (*note, error) {
				handled = true
				return echoes(ctx, q)
			})
			r.dialThrough(c.out, c.in)
			_, err := r.call(t.Context(), noteOf("x", 2*segmentSize))
			if err == nil || Refused(err) || handled != c.handled || handled && !errors.Is(err, errTampered) {
				t.Errorf("%s: handled %v, with the error %v", name, handled, err)
			}
		})
	}
}

type placed struct {
	Destination `cbor:"-"`
	Size        int
}

func TestAnAnswerIsReceivedInItsDestinationOnlyIfItFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetch := Endpoint[placed, note]{Name: "fetch", Callers: echo.Callers}
		r := newRig(t, nearKeys(t), echoes)
		r.stop()
		fetch.Handle(r.Server, func(_ context.Context, q *placed) (*note, error) { return noteOf("x", q.Size), nil })
		r.start(t)
		for _, size := range []int{leastSealed - 1, leastSealed, leastSealed + 1} {
			memory := make([]byte, 2*leastSealed)
			q := &placed{Destination{memory[:leastSealed]}, size}
			a, err := fetch.Call(t.Context(), r.caller, Bulk, r.keys.cluster.Process("node"), q)
			must(t, err)
			want := map[bool]int{true: size}[size == leastSealed]
			if got := bytes.Count(memory, []byte("x")); got != want || bytes.Count(a.Bytes(), []byte("x")) != size {
				t.Errorf("an answer of %d bytes put %d in its destination, not %d", size, got, want)
			}
		}
	})
}
