package protocol

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/mod/semver"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/release"
)

// fill sets all that is sent of a value, each part to something that follows from its path. So two fields of an array
// that change places are noticed, at the price that one cannot be renamed.
func fill(v reflect.Value, path string) {
	n := crc32.ChecksumIEEE([]byte(path))%126 + 1
	switch t := v.Type(); {
	case t == reflect.TypeFor[stripe.Framing](): // of which an unknown one is refused
		v.SetUint(uint64(stripe.Authenticated))
	case v.CanInt():
		v.SetInt(int64(n) << (t.Bits() - 8)) // which a narrower type cannot take
	case v.CanUint():
		v.SetUint(uint64(n) << (t.Bits() - 8))
	case v.CanFloat():
		v.SetFloat(float64(n) + 0.5)
	case t.Kind() == reflect.Bool:
		v.SetBool(true)
	case t.Kind() == reflect.String:
		v.SetString(fmt.Sprint("s", n))
	case t.Kind() == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		fill(v.Elem(), path)
	case t.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(t, 1, 1))
		fill(v.Index(0), path)
	case t.Kind() == reflect.Array:
		fill(v.Index(0), path)
	case t.Kind() == reflect.Map:
		key, value := reflect.New(t.Key()).Elem(), reflect.New(t.Elem()).Elem()
		fill(key, path+".key")
		fill(value, path)
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(key, value)
	case t.Kind() == reflect.Struct:
		for f, field := range v.Fields() {
			if f.Anonymous && t == reflect.TypeFor[CheckedIn]() { // which was the whole message when it was recorded
				fill(field, path)
			} else if f.IsExported() && f.Tag.Get("cbor") != "-" {
				fill(field, path+"."+f.Name)
			}
		}
	}
}

// differs names the first part of an earlier release's message that today's lacks. Today's maps may have more keys.
func differs(was, is any) (where string) {
	switch was := was.(type) {
	case map[any]any:
		is, _ := is.(map[any]any)
		for key := range was {
			if where := differs(was[key], is[key]); where != "" {
				return fmt.Sprint(key, ": ", where)
			}
		}
		return ""
	case []any:
		if is, _ := is.([]any); len(is) == len(was) {
			for i := range was {
				if where := differs(was[i], is[i]); where != "" {
					return fmt.Sprint(i, ": ", where)
				}
			}
			return ""
		}
	}
	if reflect.DeepEqual(was, is) {
		return ""
	}
	return fmt.Sprintf("%v has become %v", was, is)
}

func TestTheCallsOfEachReleaseAreUnderstood(t *testing.T) {
	types, today := map[string]reflect.Type{}, map[string][]byte{}
	for _, d := range doors {
		maps.Copy(types, d.messages)
	}
	for name, message := range types {
		v := reflect.New(message).Elem()
		fill(v, name)
		var err error
		today[name], err = cbor.Marshal(v.Interface())
		must(t, err)
		must(t, cbor.Unmarshal(today[name], reflect.New(message).Interface())) // or its recording would be of no use
	}
	own := filepath.Join("testdata", release.Version+".json")
	// REGROW_TEST_RECORD saves what later releases must still understand. It is off because it overwrites this version's recording.
	// Set it once, when making a release. See journal/releases.md.
	if os.Getenv("REGROW_TEST_RECORD") != "" {
		text, _ := json.MarshalIndent(today, "", "\t")
		must(t, os.MkdirAll("testdata", 0o755))
		must(t, os.WriteFile(own, append(text, '\n'), 0o644))
	}
	for _, version := range release.Published {
		if semver.Compare("v"+version, "v0.3.0") < 0 { // whose calls are refused
			continue
		}
		file := filepath.Join("testdata", version+".json")
		text, err := os.ReadFile(file)
		must(t, err)
		var recorded map[string][]byte
		must(t, json.Unmarshal(text, &recorded))
		for name, sent := range recorded {
			if slices.ContainsFunc(strings.Fields(name), func(word string) bool { return word == "write" || word == "examine" }) {
				continue // 0.3.0 makes these calls only at earlier formats
			} else if types[name] == nil {
				t.Errorf("%s: the %s is gone", file, name)
				continue
			}
			var was, is any
			must(t, cbor.Unmarshal(sent, &was))
			must(t, cbor.Unmarshal(today[name], &is))
			if err := cbor.Unmarshal(sent, reflect.New(types[name]).Interface()); err != nil {
				t.Errorf("%s: the %s cannot be read: %v; see docs/compatibility.md", file, name, err)
			} else if where := differs(was, is); where != "" {
				t.Errorf("%s: in the %s, %s; see docs/compatibility.md", file, name, where)
			}
		}
	}
}
