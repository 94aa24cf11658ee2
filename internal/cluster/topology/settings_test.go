package topology

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// leaves visits each value that the cluster file gives, however deep it lies.
func leaves(v reflect.Value, path string, visit func(path string, v reflect.Value)) {
	derived := []string{".Edition", ".Network", ".Meter", ".Dialed", ".ID"}
	switch {
	case slices.ContainsFunc(derived, func(s string) bool { return strings.HasSuffix(path, s) }):
	case v.Kind() == reflect.Pointer:
		leaves(v.Elem(), path, visit)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if f := v.Type().Field(i); f.IsExported() {
				leaves(v.Field(i), path+"."+f.Name, visit)
			}
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.String:
		for i := range min(v.Len(), 2) {
			leaves(v.Index(i), fmt.Sprint(path, "[", i, "]"), visit)
		}
	default:
		visit(path, v)
	}
}

func TestEverySettingHasAnEffect(t *testing.T) {
	was, is, count := mustParse(t, small), mustParse(t, small), 0
	leaves(reflect.ValueOf(is), "", func(path string, v reflect.Value) {
		before := reflect.ValueOf(v.Interface())
		switch {
		case v.CanInt():
			v.SetInt(v.Int() + 1)
		case v.CanUint():
			v.SetUint(v.Uint() ^ 1)
		case v.CanFloat():
			v.SetFloat(v.Float() + 1)
		case v.Kind() == reflect.Bool:
			v.SetBool(!v.Bool())
		case v.Kind() == reflect.String:
			v.SetString(v.String() + "x")
		default:
			v.Set(reflect.Append(v, reflect.ValueOf("x")))
		}
		if count++; len(Compare(was, is.Index())) == 0 {
			t.Errorf("add %s to the tables in settings.go, with how it takes effect", path)
		}
		v.Set(before)
	})
	if d := Compare(was, is.Index()); len(d) > 0 || count < 100 {
		t.Errorf("after %d changes were undone: %v", count, d)
	}
}

func TestWhoMustRestart(t *testing.T) {
	started := mustParse(t, small)
	now := mustParse(t, strings.NewReplacer("profile: mbr", "cache: 1GiB\nrepair_share: 0.1", "capacity: 2GiB", "capacity: 3GiB",
		`"cat{1..2}-a"`, `"cat{1..2}-new"`).Replace(small))
	for name, want := range map[string]string{"a-gw1": "cache", "b-healer": "", "c-n1": "capacity", "b-n1": "", "cat1-b": ""} {
		if got := strings.Join(Pending(started, now, started.Process(name)), " "); got != want {
			t.Errorf("%s waits for %q, want %q", name, got, want)
		}
	}
}

func TestOnlyASitesOwnProcessesWaitForItsProxy(t *testing.T) {
	started, now := mustParse(t, small), mustParse(t, small)
	now.Site("a").Proxy = "another:1"
	for name, want := range map[string]string{"a-gw1": "proxy", "b-healer": ""} {
		if got := strings.Join(Pending(started, now, started.Process(name)), " "); got != want {
			t.Errorf("%s waits for %q, want %q", name, got, want)
		}
	}
}

func TestTheRemovedNamesLeaveTheOperatorsTextAsItWas(t *testing.T) {
	const comment = "\n# regrow has removed: "
	for _, text := range []string{small, strings.TrimSpace(small), small + comment + "stale\n# a later line\n", small + comment + "forged\n"} {
		old := Edition{EditionID: EditionID{Version: 3}, Text: text + comment + "a-n9 b-n9\n", Removed: []string{"unsigned"}} // as 0.1.1 made it
		for _, e := range []Edition{old, old.Next(text), old.Next(small).Next(text)} {
			if _, err := e.Parse(); err != nil || e.File() != text || strings.Join(e.RemovedNames(), ",") != "a-n9,b-n9" {
				t.Errorf("%v, %v, from\n%s", err, e.RemovedNames(), e.Text)
			}
		}
	}
}
