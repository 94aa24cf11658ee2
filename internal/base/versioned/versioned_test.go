package versioned

import (
	"bytes"
	"errors"
	"maps"
	"testing"
)

var value = map[string]int{"b": 2, "a": 1, "\xff": 3}

func TestTheBytesAreFixed(t *testing.T) {
	want := []byte("\x07\xa3\x61a\x01\x61b\x02\x61\xff\x03")
	for range 20 {
		if got := Format(7).Encode(value); !bytes.Equal(got, want) {
			t.Fatalf("got %q", got)
		}
	}
}

func TestDamageIsToldFromAnotherVersion(t *testing.T) {
	file := Format(7).EncodeFile(value)
	var got map[string]int
	if err := Format(7).DecodeFile(file, &got); err != nil || !maps.Equal(got, value) {
		t.Errorf("got %v, %v", got, err)
	}
	if err := Format(8).DecodeFile(file, &got); err == nil || errors.Is(err, ErrChecksum) {
		t.Errorf("another version: %v", err)
	}
	for i := range file {
		flipped := bytes.Clone(file)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, file[:i]} {
			if err := Format(7).DecodeFile(damaged, &got); !errors.Is(err, ErrChecksum) {
				t.Errorf("%q: %v", damaged, err)
			}
		}
	}
	if Format(7).Decode(nil, &got) == nil {
		t.Error("nothing was read as a record")
	}
}
