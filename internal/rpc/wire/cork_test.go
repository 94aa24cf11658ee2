package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// tape is a connection that records what it is given.
type tape struct {
	net.Conn
	mu     sync.Mutex
	writes [][]byte
	err    error
	closed bool
}

func (c *tape) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	c.writes = append(c.writes, bytes.Clone(p))
	return len(p), nil
}

func (c *tape) Close() error {
	c.closed = true
	return nil
}

func (c *tape) sizes() (sizes []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.writes {
		sizes = append(sizes, len(w))
	}
	return sizes
}

func expire() {
	time.Sleep(corkDelay)
	synctest.Wait()
}

func TestFullRecordsWaitForAShortOneOrForTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		under := new(tape)
		c, full := &corked{Conn: under}, make([]byte, fullRecord)
		want := func(sizes ...int) {
			t.Helper()
			if got := under.sizes(); !slices.Equal(got, sizes) {
				t.Fatalf("the connection was given %v, want %v", got, sizes)
			}
		}
		c.Write(full[:5])
		c.Write(full)
		c.Write(full)
		want(5)
		c.Write(full[:1])
		want(5, 2*fullRecord+1)
		c.Write(full)
		expire()
		want(5, 2*fullRecord+1, fullRecord)
	})
}

func TestCorkingKeepsEveryByteInOrderAndHoldsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		under, random := new(tape), rand.NewChaCha8([32]byte{})
		c, rng, record := &corked{Conn: under}, rand.New(random), make([]byte, corkSize+1)
		sizes := append(slices.Repeat([]int{fullRecord + 22}, 40), 0, 1, fullRecord-1, fullRecord, corkSize, corkSize+1)
		var sent []byte
		for range 1000 {
			p := record[:sizes[rng.IntN(len(sizes))]] // reused, as TLS does
			random.Read(p)
			sent = append(sent, p...)
			n, err := c.Write(p)
			held := len(sent)
			for _, size := range under.sizes() {
				held -= size
			}
			if n != len(p) || err != nil || held > corkSize {
				t.Fatalf("wrote %d of %d with %d held: %v", n, len(p), held, err)
			}
			if rng.IntN(20) == 0 {
				expire()
			}
		}
		if expire(); !bytes.Equal(bytes.Join(under.writes, nil), sent) {
			t.Fatal("the bytes that came out are not those that went in")
		}
	})
}

func TestAnErrorInADelayedWriteIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broken := errors.New("broken pipe")
		under := &tape{err: broken}
		c := &corked{Conn: under}
		c.Write(make([]byte, fullRecord))
		if expire(); !under.closed {
			t.Fatal("the connection is open, so its writer may wait for an answer for ever")
		}
		under.err = nil
		if _, err := c.Write([]byte{1}); !errors.Is(err, broken) || len(under.writes) > 0 {
			t.Fatalf("a write went on after a gap: %v", err)
		}
	})
}
