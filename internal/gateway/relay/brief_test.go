package relay

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

func TestBriefNamesGiveTheSameStripesWhateverTheListsAre(t *testing.T) {
	const parts = 3
	all := make([]stripe.Entry, 2000)
	for i := range all {
		binary.BigEndian.PutUint64(all[i].ID[:], uint64(i/3)<<16|uint64(i%3))
		all[i].Length = uint32(parts * (1 + i%50))
	}
	without := func(list []stripe.Entry, every int) (rest []stripe.Entry) {
		for i, e := range list {
			if i%every != 1 {
				rest = append(rest, e)
			}
		}
		return rest
	}
	live := without(all, 10)
	longer := slices.Clone(live)
	longer[5].Length += parts
	for name, c := range map[string]struct {
		own, theirs []stripe.Entry
		mostBytes   float64 // for each stripe; zero if they must be named in full
	}{
		"the lists agree":                   {live, live, 0.05},
		"both have deleted stripes":         {all, all, 0.2},
		"only they have deleted stripes":    {live, all, 3.7},
		"only this site has deleted ones":   {all, live, 3.4},
		"this site has lost everything":     {nil, live, 3.1},
		"they lack a stripe":                {live, without(live, 5000), 0},
		"they give a stripe another length": {live, longer, 0},
	} {
		q := &protocol.SumRequest{Batch: protocol.Batch{Class: pace.Repair, Parts: parts}}
		for _, e := range live {
			q.Batch.Cuts = append(q.Batch.Cuts, protocol.Cut{Stripe: e.ID, PartSize: e.Length / parts, Length: e.Length / parts})
		}
		span, worth := spanOf(q)
		if !worth {
			t.Fatal("the stripes are named in full")
		}
		sent := 0
		_, err := askBriefly(q, span, c.own, func(brief *protocol.BriefRequest) (*protocol.Pieces, error) {
			encoded, _ := cbor.Marshal(brief)
			sent += len(encoded)
			full, err := spellOut(brief, c.theirs)
			if err != nil {
				return nil, &wire.RemoteError{Code: wire.Mismatch}
			}
			if !slices.Equal(full.Batch.Cuts, q.Batch.Cuts) {
				t.Errorf("%s: other stripes were understood", name)
			}
			return new(protocol.Pieces), nil
		}, func() (*[]byte, error) {
			sent += hintBytes * len(c.theirs)
			return new(hintsOf(c.theirs)), nil
		})
		each := float64(sent) / float64(len(live))
		if inFull := err == errOtherList || wire.Refused(err); inFull != (c.mostBytes == 0) || !inFull && each > c.mostBytes {
			t.Errorf("%s: %.2f bytes for each stripe, and %v", name, each, err)
		}
	}
}
