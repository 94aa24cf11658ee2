package topology

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/regrow-archive/regrow/internal/base/units"
)

// parseSigned reads the text of an edition. A cluster runs by it already, so it must keep the meaning that it had when it
// was signed, and nothing in it is refused as a likely slip. Releases before 0.2.0 dropped every comma from a size, and took a rate
// of 40G for bytes.
//
// Parse refuses such spellings and gives none of them a new meaning. So an edition need not say which release signed it.
func parseSigned(path string, data []byte) (*Cluster, error) {
	return parse(&document{path: path, signed: true}, data)
}

// A quantity is how one kind of value is read.
type quantity[T any] struct {
	typed func(string) (T, error)
	// signed is the reading of releases before 0.2.0, for what typed refuses.
	signed func(string) (T, error)
}

var (
	sizes     = quantity[int64]{units.ParseSize, signedSize}
	speeds    = quantity[int64]{units.ParseSpeed, signedSpeed}
	durations = quantity[time.Duration]{units.ParseDuration, time.ParseDuration}
	numbers   = quantity[float64]{units.ParseNumber, func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }}
	integers  = quantity[int]{typedInteger, strconv.Atoi}
)

func typedInteger(text string) (int, error) {
	n, err := units.ParseCount(text, 31)
	return int(n), err
}

func signedSize(text string) (int64, error) {
	n, err := humanize.ParseBytes(text)
	return int64(min(n, math.MaxInt64)), err
}

func signedSpeed(text string) (int64, error) {
	text, inBits := strings.CutSuffix(strings.TrimSuffix(text, "/s"), "bit")
	n, err := signedSize(text)
	if inBits {
		n = units.BytesOfBits(n)
	}
	return n, err
}
