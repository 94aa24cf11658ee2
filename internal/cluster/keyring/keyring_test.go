package keyring

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

var day = time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func everywhere(stripe.KeyID) int { return LeastSites }

func TestAnExtentNamesItsKeyInEitherLayout(t *testing.T) {
	ring, other := OfRootKey("c", "one", day), OfRootKey("c", "another", day)
	key := ring.Entries[0]
	other.Entries[0].Band = key.Band
	blob := stripe.Blob{1}
	inBand := blob.Stripe(uint16(4096 + 1024*key.Band + 7))
	for name, c := range map[string]struct {
		stored            []any
		own, other, table bool
	}{
		"0.1.0":                        {[]any{blob.Stripe(7), 2, 3, 40, 5}, false, false, false},
		"0.1.1":                        {[]any{inBand, 2, 3, 40, 5}, true, true, true},
		"today":                        {[]any{blob.Stripe(7), 2, 3, 40, 5, uint32(key.ID), stripe.Authenticated, 0}, true, false, false},
		"today, far into a long write": {[]any{inBand, 2, 3, 40, 5, uint32(key.ID), stripe.Authenticated, 0}, true, false, false},
	} {
		var e stripe.Extent
		err := cbor.Unmarshal(must(cbor.Marshal(c.stored)), &e)
		want := stripe.Extent{Stripe: c.stored[0].(stripe.ID), Volume: 2, PartSize: 3, Offset: 40, Length: 5, Key: e.Key, Framing: e.Framing}
		if err != nil || e != want {
			t.Errorf("%s: got %+v: %v", name, e, err)
		}
		_, own := ring.Keys(key).ToVerify(e)
		_, others := other.Keys(other.Entries[0]).ToVerify(e)
		if own != c.own || others != c.other || e.HasMACTable() != c.table {
			t.Errorf("%s: %+v is taken for another key's", name, e)
		}
	}
}

func TestCopiesThatWentTheirOwnWaysMergeIntoOneInAnyOrder(t *testing.T) {
	first := must(OfRootKey("c", "one", day).WithNewKey(day))
	copies := []Ring{
		first,
		must(first.WithNewKey(day)).Readied(everywhere),
		must(first.WithNewKey(day.Add(time.Hour))), // another operator's, with the same number
		must(first.Distrusting(first.Entries[1].ID)),
		OfRootKey("c", "one", day.Add(time.Hour)),
		OfRootKey("c", "two", day.Add(time.Hour)),
	}
	merged := func(order []Ring) Ring {
		all := Ring{Cluster: "c"}
		for _, r := range order {
			all = must(all.Merge(r))
		}
		return all
	}
	want := merged(copies)
	for i := range copies {
		order := slices.Concat(copies[i:], copies[:i])
		forwards := merged(order)
		if slices.Reverse(order); !forwards.Equal(want) || !merged(order).Equal(want) {
			t.Errorf("the order from copy %d on gives another ring", i)
		}
	}
	newest, _ := want.Newest()
	if len(want.Entries) != 5 || newest.ID != copies[1].Entries[2].ID || !want.Entries[2].Distrusted {
		t.Errorf("the ring is %+v, and new data gets %v", want, newest.ID)
	}
}

func TestOnlyAKeyThatIsReadyAndTrustedIsForNewData(t *testing.T) {
	ring := must(OfRootKey("c", "one", day).WithNewKey(day))
	if e, found := ring.Readied(func(stripe.KeyID) int { return LeastSites - 1 }).Newest(); found {
		t.Errorf("%v is used, although too few sites have it", e.ID)
	}
	ring = ring.Readied(everywhere)
	drawn, _ := ring.Newest()
	extent := stripe.Extent{Framing: stripe.Authenticated, Key: drawn.ID}
	if key, found := must(ring.WithNewKey(day)).Keys(ring.Entries[0]).ToVerify(extent); !drawn.Drawn() || !found || key.ID() != drawn.ID {
		t.Errorf("what %v wrote is not verified by it", drawn.ID)
	}
	ring = must(ring.Distrusting(drawn.ID))
	_, writes := ring.Newest()
	_, verifies := ring.Keys(ring.Entries[0]).ToVerify(extent)
	if writes || verifies || ring.HasOwnKey() || !must(ring.WithOwnKey(day)).HasOwnKey() {
		t.Errorf("a distrusted key writes (%v) or verifies (%v), or gets no successor", writes, verifies)
	}
	if _, err := ring.Distrusting(7); !errors.Is(err, ErrNoSuchKey) {
		t.Errorf("an unknown id gives %v", err)
	}
}

func TestAWrongRingIsRefusedWhole(t *testing.T) {
	ring := OfRootKey("c", "one", day)
	spoilt, short, long := must(ring.WithNewKey(day)), must(ring.WithNewKey(day)), Ring{Cluster: "c"}
	spoilt.Entries[1].Secret[3] ^= 1
	short.Entries[1].Secret = nil
	for range MostKeys {
		long.Entries = append(long.Entries, must(Ring{Cluster: "c"}.WithNewKey(day)).Entries...)
	}
	for says, wrong := range map[string]Ring{"of the cluster": OfRootKey("d", "two", day), "damaged": spoilt, "fit its id": short, "at most": long} {
		if got, err := ring.Merge(wrong); err == nil || !strings.Contains(err.Error(), says) || !got.Equal(ring) {
			t.Errorf("want %q and the ring as it was, got %v and %d keys", says, err, len(got.Entries))
		}
	}
}
