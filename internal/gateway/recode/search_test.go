package recode

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/jobs"
)

// oneList is that of the volume on three sites, five stripes at a time.
type oneList struct {
	ids      []stripe.ID
	complete bool
}

func (l oneList) Complete(context.Context) bool { return l.complete }

func (l oneList) Next(_ context.Context, after stripe.Ref) ([]stripe.ID, stripe.Ref, bool) {
	rest := slices.DeleteFunc(slices.Clone(l.ids), func(id stripe.ID) bool { return id.Compare(after.ID) <= 0 })
	if len(rest) == 0 {
		return nil, after, false
	}
	rest = rest[:min(len(rest), 5)]
	return rest, stripe.Ref{Volume: three, ID: rest[len(rest)-1]}, true
}

func (w *world) narrowStripes() []stripe.ID {
	ids := make(map[stripe.ID]bool)
	for _, e := range w.entries() {
		for _, x := range e.Extents() {
			if x.Volume == three {
				ids[x.Stripe] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(ids), stripe.ID.Compare)
}

func TestRecodingLooksOnlyAtWhatTheNodesListUnlessTheSiteCannotListAll(t *testing.T) {
	const others, elsewhere = 300, volume.ID(5)
	for _, complete := range []bool{true, false} {
		w := newWorld(t, false)
		for i := range others {
			w.must(w.put(fmt.Sprint(i), "ab", elsewhere))
		}
		w.must(w.put("mixed", "0123456789", four, three))
		w.upload("parts", "abcdefgh", three, four, three)
		w.upload("paged", long, three, three)
		w.must(w.SetVersioning(t.Context(), bucket, catalog.Enabled))
		w.must(w.put("mixed", "an old version", three))
		w.upload("mixed", "in parts", three)
		w.must(w.put("mixed", "the newest", four))

		var looked atomic.Int64
		r := w.recoder()
		r.Lists = oneList{w.narrowStripes(), complete}
		r.Narrow = func(v volume.ID) bool {
			if v == elsewhere {
				looked.Add(1)
			}
			return v == three
		}
		for p := (jobs.Progress{}); !p.Finished; {
			var err error
			p, err = r.step(t.Context(), Shard{Of: 1}, p.Cursor)
			w.must(err)
		}
		if left := w.narrowStripes(); len(left) > 0 || (looked.Load() == 0) != complete {
			t.Errorf("complete %t: %d stripes are left on three sites, and it looked at %d other objects", complete, len(left), looked.Load())
		}
	}
}
