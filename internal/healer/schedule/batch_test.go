package schedule

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestTheSizeOfABatch(t *testing.T) {
	const kB, MB = 1 << 10, 1 << 20
	for name, c := range map[string]struct {
		crossSite float64
		backlog   int64
		length    uint32
		want      int
	}{
		"a node takes in 16 MB":                {1, 0, 100 * kB, 10},
		"a large stripe goes alone":            {1, 0, 5 * MB, 1},
		"tiny stripes fill the protocol's cap": {1, 0, 10, 500},
		"a budget holds 16 batches":            {2, 16 * MB, 128 * kB, 4},
		"a budget binds only what crosses":     {0, 16 * kB, 128 * kB, 8},
		"a tiny budget does not pay for calls": {1, 16 * kB, kB, 64},
	} {
		b := Batching{Intake: 16, CrossSite: c.crossSite, Backlog: c.backlog, MostStripes: 500, MostBytes: 4 * MB}
		n, size := b.Take(slices.Repeat([]stripe.Entry{{Length: c.length}}, 1000))
		if n != c.want || size != int64(n)*int64(c.length) {
			t.Errorf("%s: %d stripes and %d bytes, want %d stripes", name, n, size, c.want)
		}
	}
}
