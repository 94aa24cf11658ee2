package load

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"
)

func bytesOf(t *testing.T, r io.Reader) []byte {
	t.Helper()
	data, err := io.ReadAll(r)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAnyRangeMatchesTheWhole(t *testing.T) {
	o := Object{Key: "a", Seed: 1, Size: 300_000}
	whole := bytesOf(t, o.Reader(0, o.Size))
	r := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		offset := r.Int64N(o.Size)
		length := r.Int64N(o.Size - offset + 1)
		want := whole[offset : offset+length]
		if !bytes.Equal(bytesOf(t, o.Reader(offset, length)), want) {
			t.Fatalf("Reader(%d, %d) differs from the whole", offset, length)
		}
		if err := o.Verify(iotest.HalfReader(bytes.NewReader(want)), offset, length); err != nil {
			t.Fatal(err)
		}
	}
}

func TestVerifyTellsWrongFromBrokenOff(t *testing.T) {
	o := Object{Key: "a", Seed: 1, Size: 300_000}
	flipped := bytesOf(t, o.Reader(0, o.Size))
	flipped[o.Size-1] ^= 1
	broken := iotest.ErrReader(io.ErrUnexpectedEOF)
	for name, c := range map[string]struct {
		answer io.Reader
		want   error
	}{
		"last bit flipped":       {bytes.NewReader(flipped), ErrWrong},
		"short":                  {o.Reader(0, o.Size-1), ErrWrong},
		"long":                   {o.Reader(0, o.Size+1), ErrWrong},
		"shifted":                {o.Reader(16, o.Size), ErrWrong},
		"another version":        {Object{Key: "a", Seed: 2}.Reader(0, o.Size), ErrWrong},
		"another key":            {Object{Key: "b", Seed: 1}.Reader(0, o.Size), ErrWrong},
		"broken off":             {io.MultiReader(o.Reader(0, 1000), broken), io.ErrUnexpectedEOF},
		"wrong, then broken off": {io.MultiReader(o.Reader(1, 1000), broken), ErrWrong},
	} {
		if err := o.Verify(c.answer, 0, o.Size); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestZipfFollowsItsExponent(t *testing.T) {
	z, r := newZipf(100, 1.1), rand.New(rand.NewPCG(1, 1))
	var hits [100]float64
	for range 500_000 {
		hits[z.draw(r)]++
	}
	if got, want := hits[0]/hits[9], math.Pow(10, 1.1); math.Abs(got/want-1) > 0.05 {
		t.Errorf("rank 1 is drawn %.1f times as often as rank 10, want %.1f", got, want)
	}
}

func serve(t *testing.T, h http.HandlerFunc) Clients {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return Clients{NewClient(server.URL, "b", Credentials{"access", "secret", "here"})}
}

func TestFailuresAreCountedAndNotRetried(t *testing.T) {
	objects := Dataset("d", 1, 3000, Sizes{Large: 1000})
	var calls atomic.Int64
	clients := serve(t, func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		if r.URL.Path == "/b/"+objects[2].Key {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			return
		}
		_, _ = io.Copy(w, objects[0].Reader(0, 1000)) // right for one key, wrong for the other
	})
	record := clients.GetAll(t.Context(), objects, Batch{Workers: 2})
	if s := record.Summary(); s.Requests != 3 || s.Wrong != 1 || s.Failed != 1 || s.Bytes != 1000 || calls.Load() != 3 {
		t.Errorf("after %d calls: %+v", calls.Load(), s)
	}
	if !errors.Is(record.Err(), ErrWrong) || StatusOf(record[2].Err) != http.StatusServiceUnavailable {
		t.Errorf("got %v and %v", record.Err(), record[2].Err)
	}
}

func TestTrafficGoesOnWhileTheServerStalls(t *testing.T) {
	const stalled = 50
	var arrived atomic.Int64
	var released time.Time
	var stall sync.WaitGroup
	stall.Add(1)
	clients := serve(t, func(http.ResponseWriter, *http.Request) {
		if arrived.Add(1) == stalled {
			released = time.Now()
			stall.Done()
		}
		stall.Wait()
	})
	traffic := clients.Start(t.Context(), Mix{WriteRate: 500, Prefix: "w", Sizes: Sizes{Large: 10}})
	stall.Wait()
	record := traffic.Stop()
	if got := len(record.Acknowledged()); got < stalled {
		t.Fatalf("%d writes acknowledged, want at least %d: %v", got, stalled, record.Err())
	}
	if first := record[0]; first.Latency < released.Sub(first.Due) {
		t.Errorf("the first latency, %s, leaves out some of the stall of %s", first.Latency, released.Sub(first.Due))
	}
}

func BenchmarkGenerateAndVerify(b *testing.B) {
	o := Object{Key: "a", Size: 60e6}
	b.SetBytes(2 * o.Size)
	for b.Loop() {
		if err := o.Verify(o.Reader(0, o.Size), 0, o.Size); err != nil {
			b.Fatal(err)
		}
	}
}
