package catalog

import "testing"

func TestAReferenceOfVersion2IsRead(t *testing.T) {
	const part, cancelledThen = "\x02\x84\x61b\x61k\x61u\x03", "\x02\x84\x60\x60\x60\x00"
	if got, err := decode[reference]([]byte(part)); err != nil || got != (reference{Bucket: "b", Key: "k", Upload: "u", Part: 3}) {
		t.Errorf("got %+v: %v", got, err)
	}
	for value, want := range map[string]bool{cancelled: true, cancelledThen: true, part: false, "junk": false} {
		if isCancelled([]byte(value)) != want {
			t.Errorf("%q is cancelled: %v", value, !want)
		}
	}
}
