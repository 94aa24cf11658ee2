package units

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is bytes as a flag or the cluster file states them: 15TB or 2GiB.
type Size int64

// Speed is bytes a second as a flag or the cluster file states them: 100MB, or in bits 40Gbit. It may end in /s.
type Speed int64

const (
	sizeExample  = "15TB or 2GiB"
	speedExample = "40Gbit or 100MB"

	// Programs write plain bytes. But a number up to this, with no unit, is likelier to be a person's terabytes or megabits.
	mostThatNeedsAUnit = 100_000
)

var (
	sizeUnit  = regexp.MustCompile(`^(?i)([kmgtpe]i?)?(b|bytes?)?$`)
	speedUnit = regexp.MustCompile(`^(?i)([kmgtpe]i?)?(b|bytes?|bits?|bps)?(?: ?/ ?s(?:ec)?)?$`)
)

// UnmarshalText parses a size.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := ParseSize(string(text))
	if err == nil {
		*s = Size(n)
	}
	return err
}

// UnmarshalText parses a speed.
func (s *Speed) UnmarshalText(text []byte) error {
	n, err := ParseSpeed(string(text))
	if err == nil {
		*s = Speed(n)
	}
	return err
}

// ParseSize reads a Size.
func ParseSize(text string) (int64, error) { return quoting(text, parseSize) }

// ParseSpeed reads a Speed.
func ParseSpeed(text string) (int64, error) { return quoting(text, parseSpeed) }

// Exact writes bytes, or bytes a second, so that they are read back unchanged.
func Exact(n int64) string {
	if n > 0 && n <= mostThatNeedsAUnit {
		return fmt.Sprint(n, "B")
	}
	return fmt.Sprint(n)
}

// quoting makes the text the subject of a parser's error.
func quoting(text string, parse func(string) (int64, error)) (int64, error) {
	n, err := parse(text)
	if err != nil {
		return 0, fmt.Errorf("%q %w", text, err)
	}
	return n, nil
}

func parseSize(text string) (int64, error) {
	number, unit, err := cutDecimal(text, sizeExample)
	if err != nil {
		return 0, err
	}
	m := sizeUnit.FindStringSubmatch(unit)
	if m == nil {
		return 0, fmt.Errorf("ends in %q, which is no unit of size; write it like %s", unit, sizeExample)
	}
	return scale(number, m[1], m[2], sizeExample)
}

func parseSpeed(text string) (int64, error) {
	number, unit, err := cutDecimal(text, speedExample)
	if err != nil {
		return 0, err
	}
	m := speedUnit.FindStringSubmatch(unit)
	if m == nil {
		return 0, fmt.Errorf("ends in %q, which is no unit of rate; write it like %s", unit, speedExample)
	}
	prefix, word := m[1], m[2]
	inBits := word == "bps" || strings.HasPrefix(strings.ToLower(word), "bit")
	inBytes := word == "B" || word == "Bps" || strings.HasPrefix(strings.ToLower(word), "byte")
	if prefix+word != "" && !inBits && !inBytes {
		return 0, fmt.Errorf("could be bits or bytes; write %[1]sbit or %[1]sB", number+prefix)
	}
	n, err := scale(number, prefix, word, speedExample)
	if inBits {
		n = BytesOfBits(n)
	}
	return n, err
}

// BytesOfBits rounds up, since rounding down could turn a cap into no cap.
func BytesOfBits(n int64) int64 { return n/8 + min(n%8, 1) }

// scale multiplies a number by a prefix such as G or Gi. The word is what followed that, such as B or bit.
func scale(number, prefix, word, example string) (int64, error) {
	n, err := humanize.ParseBytes(number + prefix)
	switch {
	case err != nil || n > math.MaxInt64:
		return 0, errors.New("is too large")
	case strings.Trim(number, "0.") == "":
		return 0, nil
	case prefix+word == "" && (n <= mostThatNeedsAUnit || strings.Contains(number, ".")):
		return 0, fmt.Errorf("has no unit; write it like %s, or as %sB if you mean bytes", example, number)
	case n == 0: // which would mean no limit
		return 0, errors.New("is less than one byte")
	}
	return int64(n), nil
}
