package protocol

import (
	"math"
	"testing"
)

func TestANodeIsNotBelievedToHaveMoreSparesThanItHolds(t *testing.T) {
	for _, c := range []struct {
		sizes    []int64
		believed int
	}{{[]int64{60, 40}, 2}, {[]int64{60, 41}, 0}, {[]int64{-100, 100, 100}, 0}, {[]int64{math.MaxInt64, math.MaxInt64, 2}, 0}} {
		var s NodeState
		for _, size := range c.sizes {
			s.Spares = append(s.Spares, SlotUsage{Bytes: size})
		}
		if s.Tame(100); len(s.Spares) != c.believed {
			t.Errorf("of spares of %v bytes on a disk of 100, %d are believed", c.sizes, len(s.Spares))
		}
	}
}
