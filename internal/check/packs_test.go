package check

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// stockPacks scatters each pack's objects over all the keys.
func (w *world) stockPacks(packs, inEach int) (ids []stripe.ID) {
	var objects []*catalog.Object
	for pack := range packs {
		ids = append(ids, stripe.NewBlob(0, time.Now()).Stripe(0))
		for i := range inEach {
			e := stripe.Extent{Stripe: ids[pack], Volume: 1, PartSize: 10_000, Offset: uint32(100 * i), Length: 10, Sharers: uint16(inEach)}
			objects = append(objects, &catalog.Object{Key: fmt.Sprintf("%03d/%03d", i, pack), Size: 10, Extents: []stripe.Extent{e}})
		}
	}
	w.must(w.Catalog.Stock(w.t.Context(), bucket, objects))
	return ids
}

func TestAPatrolAsksAboutAPackOnceInEachPass(t *testing.T) {
	const packs, inEach = lookupsPerStep, 32
	w := start(t)
	ids, p := w.stockPacks(packs, inEach), w.patrol()
	pass := func() (steps int, objects int64) {
		for clear(w.asked); steps == 0 || !w.progress.Finished; steps++ {
			w.advance(p)
			objects += w.progress.Done
		}
		return steps, objects
	}
	if steps, objects := pass(); w.asked[0] != packs || steps > 4 || objects != packs*inEach {
		t.Errorf("%d steps asked about %d stripes, for %d objects", steps, w.asked[0], objects)
	}
	w.silent = code.SetOf(1)
	if pass(); w.asked[0] != packs*inEach {
		t.Errorf("a pack counts as checked although a node has not answered: it asked about %d", w.asked[0])
	}
	w.silent = code.Set{}
	w.lose(ids[7])
	if pass(); len(w.status().Check.Unreadable) != inEach {
		t.Errorf("the next pass names %d of a lost pack's objects", len(w.status().Check.Unreadable))
	}
}
