package catalog

import "testing"

func TestACRCShowsBytesOfAnotherObjectOrInAnotherOrder(t *testing.T) {
	part := func(text string) Part { return Part{Size: int64(len(text)), CRC: CRC(0).With([]byte(text))} }
	whole := &Object{CRC: part("leftmore").CRC}
	inParts := &Object{CRC: JoinCRCs([]Part{part("left"), part("more"), part("")}), Parts: []PartSize{{1, 4}, {2, 4}, {3, 0}}}
	for _, o := range []*Object{whole, inParts} {
		for _, text := range []string{"leftmore", "moreleft", "leftleft", "left", "leftmore!", ""} {
			d := NewCRC(o)
			d.Write([]byte(text))
			if err := d.Check(); (err == nil) != (text == "leftmore") {
				t.Errorf("%q, in %d parts: %v", text, len(o.Parts), err)
			}
		}
	}
	if crc := JoinCRCs([]Part{part("left"), {Size: 4}}); crc != 0 {
		t.Errorf("with a part from before the upgrade, an object has the CRC %x", crc)
	}
}
