package main

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/base/units"
)

// quantities makes every flag read its number or time as the cluster file does. Left to itself, kong takes 010 for eight,
// accepts NaN and negative times, and knows no days. Sizes and rates have types of their own.
var quantities = []kong.Option{
	flagType(units.ParseDuration),
	flagType(units.ParseNumber),
	flagType(countOf[int](31)),
	flagType(countOf[int64](63)),
	flagType(countOf[uint64](64)),
	flagType(func(text string) (time.Time, error) { return units.ParseTime(text, time.Now()) }),
	kong.TypeMapper(reflect.TypeFor[map[string]float64](), kong.MapperFunc(decodePrices)),
}

func flagType[T any](parse func(string) (T, error)) kong.Option {
	return kong.TypeMapper(reflect.TypeFor[T](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("a", &text); err != nil {
			return err
		}
		value, err := parse(text)
		target.Set(reflect.ValueOf(value))
		return err
	}))
}

func countOf[T int | int64 | uint64](bits int) func(string) (T, error) {
	return func(text string) (T, error) {
		n, err := units.ParseCount(text, bits)
		return T(n), err
	}
}

// decodePrices adds NAME=NUMBER;... to a map. kong's own decoder would hide why a number is refused.
func decodePrices(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("a", &text); err != nil {
		return err
	}
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	for pair := range strings.SplitSeq(text, ";") {
		name, number, found := strings.Cut(pair, "=")
		if !found {
			return fmt.Errorf("%q has no price; write it like a:d=0.08", pair)
		}
		price, err := units.ParseNumber(number)
		if err != nil {
			return err
		}
		target.SetMapIndex(reflect.ValueOf(name), reflect.ValueOf(price))
	}
	return nil
}
