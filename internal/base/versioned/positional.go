package versioned

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

// The major types of CBOR, which are in the top three bits of a value's first byte.
const (
	cborArray = 4
	cborMap   = 5
)

// Positional is the Migration from a version that stored structs as arrays. At any depth, the first element of such
// an array goes to the field with the key 1, the second to that with the key 2, and so on.
func Positional(value []byte, into any) error {
	keyed, err := withKeys(value, reflect.TypeOf(into))
	if err != nil {
		return err
	}
	return Unchanged(keyed, into)
}

// withKeys rewrites a value that is to be read into the type t.
func withKeys(value cbor.RawMessage, t reflect.Type) (cbor.RawMessage, error) {
	if len(value) == 0 {
		return value, nil
	}
	switch major, kind := value[0]>>5, t.Kind(); {
	case kind == reflect.Pointer:
		return withKeys(value, t.Elem())
	case kind == reflect.Struct && major == cborArray && !isRow(t), kind == reflect.Struct && major == cborMap:
		return structWithKeys(value, t)
	case kind == reflect.Slice && major == cborArray:
		return sliceWithKeys(value, t)
	case kind == reflect.Map && major == cborMap:
		return mapWithKeys(value, t)
	}
	return value, nil
}

func structWithKeys(value cbor.RawMessage, t reflect.Type) (_ cbor.RawMessage, err error) {
	fields := make(map[any]cbor.RawMessage)
	if value[0]>>5 == cborMap {
		err = decoder.Unmarshal(value, &fields)
	} else {
		var elements []cbor.RawMessage
		err = decoder.Unmarshal(value, &elements)
		for i, element := range elements {
			fields[i+1] = element
		}
	}
	if err != nil {
		return nil, err
	}
	types := make(map[string]reflect.Type)
	for _, field := range reflect.VisibleFields(t) {
		key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		types[cmp.Or(key, field.Name)] = field.Type
	}
	for key, field := range fields {
		if of := types[fmt.Sprint(key)]; of != nil {
			if fields[key], err = withKeys(field, of); err != nil {
				return nil, err
			}
		}
	}
	return encoder.Marshal(fields)
}

func sliceWithKeys(value cbor.RawMessage, t reflect.Type) (_ cbor.RawMessage, err error) {
	var elements []cbor.RawMessage
	if err := decoder.Unmarshal(value, &elements); err != nil {
		return nil, err
	}
	for i, element := range elements {
		if elements[i], err = withKeys(element, t.Elem()); err != nil {
			return nil, err
		}
	}
	return encoder.Marshal(elements)
}

func mapWithKeys(value cbor.RawMessage, t reflect.Type) (cbor.RawMessage, error) {
	entries := reflect.New(reflect.MapOf(t.Key(), reflect.TypeFor[cbor.RawMessage]()))
	if err := decoder.Unmarshal(value, entries.Interface()); err != nil {
		return nil, err
	}
	for key, entry := range entries.Elem().Seq2() {
		keyed, err := withKeys(entry.Bytes(), t.Elem())
		if err != nil {
			return nil, err
		}
		entries.Elem().SetMapIndex(key, reflect.ValueOf(keyed))
	}
	return encoder.Marshal(entries.Interface())
}

// isRow says that a struct is still stored as an array. Rows hold no struct with keys.
func isRow(t reflect.Type) bool {
	marker, _ := t.FieldByName("_")
	return strings.Contains(marker.Tag.Get("cbor"), "toarray")
}
