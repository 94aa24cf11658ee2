// Package units writes quantities for people, and reads theirs. Bytes are decimal, as links and disks are sold.
package units

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
)

// Number is any quantity.
type Number interface{ ~int | ~int64 | ~float64 }

// Bytes writes a size to three figures, as in "9.56 PB".
func Bytes[N Number](n N) string {
	v := float64(n)
	for _, unit := range []string{"B", "kB", "MB", "GB", "TB", "PB"} {
		if math.Abs(v) < 999.5 {
			return Figure(v) + " " + unit
		}
		v /= 1000
	}
	return Figure(v) + " EB"
}

// Rate writes bytes a second.
func Rate[N Number](n N) string { return Bytes(n) + "/s" }

// Figure writes a number with as many decimals, up to two, as make three figures, and no trailing zeros.
func Figure(v float64) string {
	scale := 1.0
	switch a := math.Abs(v); {
	case a < 10:
		scale = 100
	case a < 100:
		scale = 10
	}
	return strconv.FormatFloat(math.Round(v*scale)/scale, 'f', -1, 64)
}

// Count writes a whole number with separators, as in "1,200".
func Count[N Number](n N) string { return humanize.Comma(int64(math.Round(float64(n)))) }

// Plural writes a count of things, as in "1 node" and "1,200 nodes".
func Plural[N Number](n N, thing string) string {
	if n != 1 {
		thing += "s"
	}
	return Count(n) + " " + thing
}

// Dollars writes cents only where they matter.
func Dollars(v float64) string {
	switch {
	case v > 0 && v < 0.005:
		return "<$0.01"
	case v > 0 && v < 100:
		return fmt.Sprintf("$%.2f", v)
	}
	return "$" + Count(v)
}

// Percent writes a share of 1.
func Percent(share float64) string { return fmt.Sprintf("%.0f%%", share*100) }

// Seconds writes a span of time in the one unit that suits it.
func Seconds(s float64) string {
	const minute, hour, day = 60, 3600, 86400
	tenths := func(v float64) string { return Figure(math.Round(v*10) / 10) }
	switch {
	case s < 10:
		return tenths(s) + " s"
	case s < 2*minute:
		return Count(s) + " s"
	case s < 2*hour:
		return Count(s/minute) + " min"
	case s < 2*day:
		return tenths(s/hour) + " h"
	}
	return tenths(s/day) + " days"
}
