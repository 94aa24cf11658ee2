package units

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is bytes as a flag or the cluster file states them: 15TB or 2GiB.
type Size int64

// Speed is bytes a second as a flag or the cluster file states them: 100MB, or in bits 40Gbit. It may end in /s.
type Speed int64

// UnmarshalText parses a size.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size; write it like 15TB or 2GiB", text)
	}
	*s = Size(n)
	return nil
}

// UnmarshalText parses a speed.
func (s *Speed) UnmarshalText(text []byte) error {
	amount, inBits := strings.CutSuffix(strings.TrimSuffix(string(text), "/s"), "bit")
	if strings.HasSuffix(amount, "b") {
		return fmt.Errorf("%q could be bits or bytes; write it like 40Gbit or 100MB", text)
	}
	var n Size
	if n.UnmarshalText([]byte(amount)) != nil {
		return fmt.Errorf("%q is not a rate; write it like 40Gbit or 100MB", text)
	}
	if inBits {
		n = n/8 + min(n%8, 1) // rounding down could turn a cap into no cap
	}
	*s = Speed(n)
	return nil
}
