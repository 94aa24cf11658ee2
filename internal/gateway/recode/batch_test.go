package recode

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func coded(objects int, size, vacant int64) source {
	return source{Queued: &catalog.Queued{Objects: slices.Repeat([]*catalog.Object{{Size: size}}, objects), Vacant: vacant}}
}

func copies(stripes int, size int64) []source {
	return slices.Repeat([]source{{coded(1, size, 0).Queued, true}}, stripes)
}

func TestOnlyWhatGainsIsPacked(t *testing.T) {
	for name, c := range map[string]struct {
		sources []source
		want    int
	}{
		"too few copies":                {copies(31, 60e3), 0},
		"a crowd of copies":             {copies(32, 60e3), 32},
		"more objects than fit":         {copies(2000, 100), 1024},
		"more bytes than fit":           {copies(100, 1e6), 67},
		"a stripe that does not fit":    {append(copies(1000, 100), coded(30, 100, 0)), 1000},
		"a few large objects":           {slices.Repeat([]source{coded(1, 8<<20, 0)}, 4), 4},
		"a pack that would grow little": {append(copies(32, 60e3), coded(11, 60e3, 0)), 32},
		"a pack that grows fourfold":    {append(copies(96, 60e3), coded(32, 60e3, 0)), 128},
		"a pack that has lost a little": {[]source{coded(300, 60e3, 100*60e3)}, 0},
		"a thin pack":                   {[]source{coded(299, 60e3, 100*60e3)}, 299},
		"the last of a pack":            {append(copies(3, 60e3), coded(1, 60e3, 1e6)), 1},
	} {
		b := &batch{size: stripe.MaxRun}
		for _, s := range c.sources {
			if !b.full && !s.settled(b.size) {
				b.add(s)
			}
		}
		chosen := b.chosen()
		if len(chosen) != c.want {
			t.Errorf("%s: %d objects are packed, not %d", name, len(chosen), c.want)
		}
		again := &batch{size: stripe.MaxRun}
		again.add(source{Queued: &catalog.Queued{Objects: chosen}})
		if len(again.chosen()) > 0 {
			t.Errorf("%s: the new pack would be packed again", name)
		}
	}
}
