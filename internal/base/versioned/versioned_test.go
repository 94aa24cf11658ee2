package versioned

import (
	"bytes"
	"errors"
	"maps"
	"reflect"
	"testing"
)

var seventh = Format{Version: 7}

var value = map[string]int{"b": 2, "a": 1, "\xff": 3}

func TestTheBytesAreFixed(t *testing.T) {
	want := []byte("\x07\xa3\x61a\x01\x61b\x02\x61\xff\x03")
	for range 20 {
		if got := seventh.Encode(value); !bytes.Equal(got, want) {
			t.Fatalf("got %q", got)
		}
	}
}

func TestDamageIsToldFromAnotherVersion(t *testing.T) {
	file := seventh.EncodeFile(value)
	var got map[string]int
	if err := seventh.DecodeFile(file, &got); err != nil || !maps.Equal(got, value) {
		t.Errorf("got %v, %v", got, err)
	}
	if err := (Format{Version: 8}).DecodeFile(file, &got); err == nil || errors.Is(err, ErrChecksum) {
		t.Errorf("another version: %v", err)
	}
	for i := range file {
		flipped := bytes.Clone(file)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, file[:i]} {
			if err := seventh.DecodeFile(damaged, &got); !errors.Is(err, ErrChecksum) {
				t.Errorf("%q: %v", damaged, err)
			}
		}
	}
	if seventh.Decode(nil, &got) == nil {
		t.Error("nothing was read as a record")
	}
}

func TestArraysOfAnEarlierVersionGetKeysAtAnyDepth(t *testing.T) {
	type row struct {
		_    struct{} `cbor:",toarray"`
		A, B int
	}
	type inner struct {
		Text  string  `cbor:"1,keyasint"`
		Added int     `cbor:"4,keyasint"`
		Rows  []row   `cbor:"2,keyasint"`
		More  []inner `cbor:"3,keyasint"`
	}
	type link struct{ From, To int }
	type outer struct{ ByLink map[link]*inner }

	stored := seventh.Encode(map[string]any{"ByLink": map[link]any{
		{1, 2}: []any{"\xff", [][]int{{3, 4}}, []any{[]any{"deep", nil, nil}}},
		{2, 1}: nil,
	}})
	want := outer{map[link]*inner{{1, 2}: {Text: "\xff", Rows: []row{{A: 3, B: 4}}, More: []inner{{Text: "deep"}}}, {2, 1}: nil}}
	eighth := Format{Version: 8, Earlier: Migrations{7: Positional}}
	for _, record := range [][]byte{stored, eighth.Encode(want)} {
		var got outer
		if err := eighth.Decode(record, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("version %d gives %+v: %v", record[0], got, err)
		}
	}
	for i := range stored {
		if eighth.Decode(stored[:i], new(outer)) == nil {
			t.Errorf("its first %d bytes were read as a record", i)
		}
	}
}
