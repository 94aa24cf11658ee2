package object

import "testing"

func TestADownloadReadsFurtherAheadOnlyAsItsClientTakesMore(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ span, taken, want int }{
		{8 * mib, earnest, 2}, {16 * mib, earnest, 1}, {16 * mib, 48 * mib, 2}, {16 * mib, 1000 * mib, 3}, {8 * mib, 1000 * mib, 7}, {60 * mib, 1000 * mib, 1},
	} {
		r := &reader{current: &fetch{whole: c.span}, taken: int64(c.taken)}
		for r.mayFetch(c.span) {
			r.ahead = append(r.ahead, &fetch{whole: c.span})
		}
		if len(r.ahead) != c.want {
			t.Errorf("%+v: %d spans are read ahead", c, len(r.ahead))
		}
	}
}
