package object

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

var fullBlock = newBlock(stripe.Authenticated, make([]byte, stripe.Authenticated.Stride()))

func extent(number, blocks int) (e stripe.Extent) {
	binary.BigEndian.PutUint32(e.Stripe[:], uint32(number))
	e.Length = uint32(blocks * stripe.BlockSize)
	return e
}

// readRange gives how many of the blocks were missed.
func (h *hot) readRange(e stripe.Extent, first, count int) (missed int) {
	for n := first; n < first+count; n++ {
		if h.read(keyOf(e, n)) == nil {
			missed++
			h.offer(keyOf(e, n), fullBlock)
		}
	}
	return missed
}

// The best cache knows the popularity beforehand, and holds the most popular tenth.
func TestATenthCachedMissesLittleMoreThanTheBestCacheWould(t *testing.T) {
	const objects, blocks, perRead, reads = 200, 1000, 20, 20_000
	sums, sum := make([]float64, objects), 0.0
	for i := range sums {
		sum += math.Pow(float64(i+1), -1.1)
		sums[i] = sum
	}
	h, r := newHot(objects*blocks*stripe.BlockSize/10), rand.New(rand.NewPCG(1, 1))
	// The second time, other objects are the popular ones.
	for _, firstObject := range []int{0, objects} {
		missed := 0
		for i := range 2 * reads {
			rank, _ := slices.BinarySearch(sums, r.Float64()*sum)
			if n := h.readRange(extent(firstObject+rank, blocks), r.IntN(blocks/perRead)*perRead, perRead); i >= reads {
				missed += n
			}
		}
		got, best := float64(missed)/(reads*perRead), 1-sums[objects/10-1]/sum
		if t.Logf("missed %.3f, and the best would %.3f", got, best); got > 1.15*best {
			t.Fail()
		}
	}
}

func TestAScanPushesNothingHotOut(t *testing.T) {
	h := newHot(1000 * stripe.BlockSize)
	for range 5 {
		h.readRange(extent(0, 900), 0, 900)
	}
	for e := range 10 {
		h.readRange(extent(1+e, 1000), 0, 1000)
	}
	if missed := h.readRange(extent(0, 900), 0, 900); missed > 9 {
		t.Errorf("%d of 900 hot blocks are gone", missed)
	}
}

// So is the index at the start of a tiled image.
func TestAHotBlockOfAColdExtentIsKept(t *testing.T) {
	h := newHot(1000 * stripe.BlockSize)
	for range 3 {
		h.readRange(extent(0, 1000), 0, 1000)
	}
	for range 10 {
		h.readRange(extent(1, 1000), 0, 1)
	}
	if h.readRange(extent(1, 1000), 0, 1) > 0 {
		t.Error("it was not")
	}
}

func TestTheCacheStaysWithinItsSize(t *testing.T) {
	for _, size := range []int64{1, 50_000, 1 << 20} {
		h, r := newHot(size), rand.New(rand.NewPCG(1, 1))
		for range 20_000 {
			n := r.IntN(1 + r.IntN(500))
			if k := keyOf(extent(n, 1), 0); h.read(k) == nil {
				h.offer(k, &block{data: make([]byte, 1+n*31)})
			}
		}
		var held int64
		for i, e := range h.entries {
			if held += e.weight(); h.index[e.blockKey] != i {
				t.Fatalf("entry %d is not in the index", i)
			}
		}
		if held > size || held < size/2 || len(h.index) != len(h.entries) {
			t.Errorf("%d of %d bytes are held, in %d entries of which %d are indexed", held, size, len(h.entries), len(h.index))
		}
	}
}
