package catalog

import (
	"context"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func (w *world) onlyPart(u *Upload) []stripe.Extent {
	parts, _, err := w.Parts(ctx, u, 0, MaxParts)
	if err != nil || len(parts) != 1 {
		w.t.Fatalf("the upload has %+v: %v", parts, err)
	}
	return parts[0].Extents
}

func TestPartsThatBeginLaterStarveNoOtherOfTheirNumber(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	send := func(ctx context.Context, c *Catalog) error {
		return c.PutPart(ctx, u, &Part{Number: 1, Size: 100, Extents: w.written(key, 1)})
	}
	w.must(w.againstLaterRivals(send, send, 0, 2))
}

// Ten rivals began before it, and one lands before each of its tries.
func TestAPartIsNotStarvedByOthersOfItsNumber(t *testing.T) {
	t.Parallel()
	const rivals = 10
	w := start(t, 1).ofMembers()
	u := w.upload(key)
	var replaced [][]stripe.Extent
	slow := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && len(c.Success[0].GetRequestTxn().GetCompare()) > 0 && len(replaced) < rivals {
			replaced = append(replaced, w.part(u, 1, 1).Extents)
		}
		return c.send()
	})
	own := Part{Number: 1, Size: 100, Extents: w.written(key, 1)}
	w.must(slow.PutPart(ctx, u, &own))
	if len(replaced) != 2 || !slices.Equal(w.onlyPart(u), own.Extents) {
		t.Errorf("it took until %d rivals had landed, or is not the part", len(replaced))
	}
	if got := w.released(); !slices.Equal(got, ids(replaced...)) {
		t.Errorf("%d stripes are released for %d parts that were replaced", len(got), len(replaced))
	}
}

// A part loses some races. Its client gives up while the next try is on its way, and sends the part elsewhere.
func TestAPartThatFollowsALostRaceUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for lost := 1; lost <= 2; lost++ {
		w, races := start(t, 1), lost
		u := w.upload(key)
		asked, giveUp := context.WithCancel(ctx)
		defer giveUp()
		var held *call
		slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
			switch {
			case !sent.writes():
			case races > 0:
				races--
				w.part(u, 1, 1)
			default:
				held = sent
				giveUp()
				return nil, errLost
			}
			return sent.send()
		})
		w.want(slow.PutPart(asked, u, &Part{Number: 1, Size: 100, Extents: w.written(key, 1)}), ErrUnknown)
		later := w.part(u, 1, 1)
		if _, err := held.send(); err != nil || !slices.Equal(w.onlyPart(u), later.Extents) {
			t.Errorf("after %d lost races it has landed on the later part: %v", lost, err)
		}
	}
}
