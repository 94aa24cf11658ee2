package wire

import (
	"bytes"
	"io"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

type message struct {
	Payload `cbor:"-"`
	Names   [][]byte
	Counts  map[int]int
}

func FuzzDecode(f *testing.F) {
	m, _ := encode(&message{Payload{Chunks: [][]byte{{1}, {}, {2, 3}}}, [][]byte{{4}}, map[int]int{5: 6}})
	valid, size := bytes.Join(m.chunks, nil), m.size
	for _, stated := range []int64{int64(size), int64(size) + 1, 0, -1, maxPayload, 1 << 62, -1 << 63} {
		f.Add(valid, stated)
	}
	f.Add([]byte{0xff, 0xff, 0xff, 0xff}, int64(1<<32+4))
	f.Add([]byte{0, 0, 0, 9, 0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, int64(13))
	f.Fuzz(func(t *testing.T, data []byte, stated int64) {
		in, m := &modest{t, bytes.NewReader(data)}, new(message)
		if Decode(in, stated, m) != nil {
			if m.Len() > 0 {
				t.Fatal("a failed message kept its payload")
			}
			return
		}
		defer m.Release()
		if read := int64(len(data) - in.r.Len()); read != stated || !bytes.HasSuffix(data[:read], m.Bytes()) {
			t.Fatalf("a message of %d bytes took %d, and has a payload of %d", stated, read, m.Len())
		}
	})
}

// modest sees every buffer that Decode takes on the sender's word.
type modest struct {
	t *testing.T
	r *bytes.Reader
}

func (m *modest) Read(p []byte) (int, error) {
	if len(p) > maxPayload {
		m.t.Fatalf("a buffer of %d bytes", len(p))
	}
	return m.r.Read(p)
}

// net/http may read a cancelled call's body after the caller has reused its buffers.
func TestALoanCannotBeReadAfterItsEnd(t *testing.T) {
	l := &loan{chunks: [][]byte{{1, 2}, {}, {3}}}
	if all, err := io.ReadAll(&loanReader{loan: l}); err != nil || !bytes.Equal(all, []byte{1, 2, 3}) {
		t.Fatalf("read %v: %v", all, err)
	}
	late := &loanReader{loan: l}
	late.Read(make([]byte, 1))
	l.end()
	if n, err := late.Read(make([]byte, 2)); n > 0 || err == nil || err == io.EOF {
		t.Fatalf("read %d bytes after the end: %v", n, err)
	}
}

type deadlined struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (w *deadlined) SetWriteDeadline(t time.Time) error {
	w.deadline = t
	return nil
}

func (w *deadlined) Write(p []byte) (int, error) {
	if time.Now().After(w.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return w.ResponseRecorder.Write(p)
}

// Under a small budget such an answer failed at its last bytes, and was paid for again and again.
func TestWaitingForTheBudgetDoesNotCountAgainstTheReceiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &message{Payload: Payload{Chunks: [][]byte{make([]byte, paceStep+1)}}}
		m.Before = func(int) error { time.Sleep(2 * time.Minute); return nil }
		answer, _ := encode(m)
		if err := answer.writeTo(&deadlined{httptest.NewRecorder(), time.Now().Add(transferLimit)}); err != nil {
			t.Fatal(err)
		}
	})
}
