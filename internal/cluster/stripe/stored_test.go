package stripe

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestAnExtentNamesItsKeyInEitherLayout(t *testing.T) {
	key, other := NewKey("one"), NewKey("another")
	other.band = key.band
	inBand := Blob{1}.Stripe(uint16(4096 + 1024*key.band + 7))
	for name, c := range map[string]struct {
		stored            []any
		own, other, table bool
	}{
		"0.1.0":                        {[]any{Blob{1}.Stripe(7), 2, 3, 40, 5}, false, false, false},
		"0.1.1":                        {[]any{inBand, 2, 3, 40, 5}, true, true, true},
		"today":                        {[]any{Blob{1}.Stripe(7), 2, 3, 40, 5, key.ID(), Authenticated, 0}, true, false, false},
		"today, far into a long write": {[]any{inBand, 2, 3, 40, 5, key.ID(), Authenticated, 0}, true, false, false},
	} {
		stored, _ := cbor.Marshal(c.stored)
		var e Extent
		if err := cbor.Unmarshal(stored, &e); err != nil || e != (Extent{Stripe: c.stored[0].(ID), Volume: 2, PartSize: 3, Offset: 40, Length: 5, Key: e.Key, Framing: e.Framing}) {
			t.Errorf("%s: got %+v: %v", name, e, err)
		}
		if key.Authenticates(e) != c.own || other.Authenticates(e) != c.other || e.HasMACTable() != c.table {
			t.Errorf("%s: %+v is taken for another key's", name, e)
		}
	}
}

func TestAnUnknownFramingIsRefused(t *testing.T) {
	for _, framing := range []any{len(trailers), 256, -1, "", nil} {
		extent, _ := cbor.Marshal([]any{ID{}, 2, 3, 40, 5, 6, framing, 0})
		label, _ := cbor.Marshal(map[int]any{16: framing})
		if cbor.Unmarshal(extent, new(Extent)) == nil || cbor.Unmarshal(label, new(Label)) == nil {
			t.Errorf("%#v is taken for a framing", framing)
		}
	}
}
