package main

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

// It goes through all commands, so a flag of a new numeric type cannot be left to kong's own reading.
func TestEveryNumericFlagNamesWhatIsWrongWithAValue(t *testing.T) {
	flags := 0
	err := kong.Visit(kong.Must(&commands{}, quantities...).Model, func(node kong.Visitable, next kong.Next) error {
		v, ok := node.(*kong.Value)
		if !ok || !isQuantity(v.Target.Type()) {
			return next(nil)
		}
		flags++
		for _, text := range []string{"1,5", "-1", "NaN", "0x10"} {
			if v.IsSlice() && text == "1,5" {
				continue // a list of two
			}
			typed := text
			if v.IsMap() {
				typed = "a:d=" + text
			}
			err := v.Parse(kong.ScanAsType(kong.FlagValueToken, typed), v.Target)
			if message := fmt.Sprint(err); !strings.Contains(message, fmt.Sprintf("%q ", text)) || !strings.Contains(message, "; ") {
				t.Errorf("%s %s: got %v, want the value, the cause and the remedy", v.Name, typed, err)
			}
		}
		return next(nil)
	})
	if err != nil || flags < 100 {
		t.Errorf("tried %d flags: %v", flags, err)
	}
}

func isQuantity(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return isQuantity(t.Elem())
	case reflect.String, reflect.Bool:
		return false
	}
	return t.String() != "slog.Level"
}

func TestFlagsAreReadAsMeant(t *testing.T) {
	parse := func(args ...string) *commands {
		var c commands
		if _, err := kong.Must(&c, quantities...).Parse(args); err != nil {
			t.Fatal(err)
		}
		return &c
	}
	o := parse("lab", "up", "--dir", "d", "--nodes-per-site", "016", "--grace-period", "7d", "--link", "2.5 Gbps",
		"--link-price", "a:d=0.08", "--link-price", "a:b=1;a:c=2").Lab.Up
	prices := map[string]float64{"a:d": 0.08, "a:b": 1, "a:c": 2}
	if o.NodesPerSite != 16 || o.GracePeriod != 168*time.Hour || o.Link != 3125e5 || !reflect.DeepEqual(o.LinkPrice, prices) {
		t.Errorf("got %+v", o)
	}
	log := parse("log", "commands", "--since", "2027-01-05T9", "--limit", "1,000").Log.Commands
	if logTime(log.Since) != "2027-01-05T09:00:00.000Z" || logTime(log.Before) != "" || log.Limit != 1000 {
		t.Errorf("got %+v", log)
	}
}
