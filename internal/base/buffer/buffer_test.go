package buffer

import (
	"testing"
	"time"
)

func TestEachSizeHasOneClassThatWastesLittle(t *testing.T) {
	sizes := make(map[int]int)
	for n := 0; n < 1<<27; n += 1 + n/97 {
		index, size := class(n)
		if again, _ := class(size); size < n || size > max(minSize, n+n/4) || again != index {
			t.Fatalf("%d bytes get %d, in class %d and then %d", n, size, index, again)
		}
		if known, ok := sizes[index]; ok && known != size {
			t.Fatalf("class %d holds both %d and %d", index, known, size)
		}
		sizes[index] = size
	}
}

func TestStaleBuffersMakeWayForOtherSizes(t *testing.T) {
	var s shelf
	start := time.Now()
	for range 3 {
		s.put(make([]byte, 10), start)
	}
	if s.take(15, start) != nil || len(s.buffers) != 3 {
		t.Fatalf("%d of 3 buffers that were just in use are left", len(s.buffers))
	}
	later := start.Add(2 * inUse)
	if s.take(15, later) != nil || cap(s.take(10, later)) != 10 || s.take(10, later) != nil {
		t.Fatal("two stale buffers of 10 bytes should have made way for 15, and left the third")
	}
}

func TestTheShelfGrowsForSizesThatTakeTurnsIfThereIsRoom(t *testing.T) {
	for roomy, want := range map[bool]int{true: 3, false: 10} {
		var s shelf
		s.roomy.Store(roomy)
		made, now := 0, time.Now()
		for i := range 10 {
			size := 10 + i%2
			b := s.take(size, now)
			if b == nil {
				b, made = make([]byte, size), made+1
			}
			s.put(b, now)
			now = now.Add(2 * inUse)
		}
		if made != want {
			t.Errorf("with room %v, %d buffers were made, want %d", roomy, made, want)
		}
	}
}
