package main

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/catalog"
)

func TestACommaInAPrefixNeverWidensAKey(t *testing.T) {
	for flags, want := range map[string][]string{ // nil if they are refused
		`--write incoming,scratch`:                 {"incoming", "scratch"},
		`--write photos/`:                          {"photos/"},
		`--write incoming,photos/2024/`:            {"incoming", "photos/2024/"},
		`--write photos/2024/ --write photos/raw/`: {"photos/2024/", "photos/raw/"},
		`--write photos/2024\,2025/`:               {"photos/2024,2025/"},
		`--write photos/2024,2025/`:                nil,
		`--write photos/a\\,two`:                   nil,
		`--read photos/2024,`:                      nil,
		`--add incoming,photos/,raw`:               nil,
	} {
		var c keyCreateCmd
		if _, err := kong.Must(&c).Parse(strings.Fields(flags)); err != nil {
			t.Fatal(err)
		}
		if grants, err := c.grants(); !slices.Equal(slices.Sorted(maps.Keys(grants)), want) || (err != nil) != (want == nil) {
			t.Errorf("%s gives %v, %v", flags, grants, err)
		}
	}
}

func TestAGrantWithAnEmptyPrefixIsLongerThanItsBuckets(t *testing.T) {
	for _, c := range []keyCreateCmd{
		{Write: []string{"photos"}, Read: []string{"photos/"}}, {Write: []string{"photos"}, Add: []string{"photos/"}},
	} {
		if grants, err := c.grants(); err != nil || (&catalog.AccessKey{Grants: grants}).Access("photos", "k") == catalog.ReadWrite {
			t.Errorf("%+v gives %v, %v", c, grants, err)
		}
	}
}
