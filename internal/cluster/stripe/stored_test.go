package stripe

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestAnUnknownFramingIsRefused(t *testing.T) {
	for _, framing := range []any{len(trailers), 256, -1, "", nil} {
		extent, _ := cbor.Marshal([]any{ID{}, 2, 3, 40, 5, 6, framing, 0})
		label, _ := cbor.Marshal(map[int]any{16: framing})
		if cbor.Unmarshal(extent, new(Extent)) == nil || cbor.Unmarshal(label, new(Label)) == nil {
			t.Errorf("%#v is taken for a framing", framing)
		}
	}
}
