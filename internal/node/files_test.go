package node

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// sameFiles has three slots, each with an object's stripe and four files.
type sameFiles struct{ Inventory }

func (sameFiles) Slots() []store.SlotUsage {
	return []store.SlotUsage{{Slot: volume.Slot{}}, {Slot: volume.Slot{Position: 1}}, {Slot: volume.Slot{Volume: 1}}}
}

func (sameFiles) ListArrivals(_ volume.Slot, after stripe.ID, limit int) (entries []stripe.Entry, _ []uint64, _ error) {
	const first = stripe.FirstLedgerByte
	for _, id := range []stripe.ID{{1}, {first, 1}, {first, 2}, {first, 3}, {first + 1}} {
		if id.Compare(after) > 0 && len(entries) < limit {
			entries = append(entries, stripe.Entry{ID: id})
		}
	}
	return entries, nil, nil
}

func TestPagesOfAnySizeListEachFileOnce(t *testing.T) {
	list := func(room int) (files []protocol.FilesAfter) {
		var after protocol.FilesAfter
		for more := true; more && len(files) < 100; {
			page, err := pageOfFiles(sameFiles{}, after, room)
			if more = page.More; err != nil {
				t.Fatal(err)
			}
			for _, s := range page.Slots {
				for _, f := range s.Files {
					after = protocol.FilesAfter{Slot: s.Slot, File: f.ID}
					files = append(files, after)
				}
			}
		}
		return files
	}
	for room, whole := 1, list(100); room <= 13; room++ {
		if got := list(room); len(whole) != 12 || !slices.Equal(got, whole) {
			t.Errorf("pages of %d give %v, and one gives %v", room, got, whole)
		}
	}
}
