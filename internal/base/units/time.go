package units

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
	"unicode"
)

const durationExample = "30s, 15m, 6h or 7d"

// A timeUnit is a multiple of one that package time knows.
type timeUnit struct {
	names *regexp.Regexp
	times time.Duration
	of    string
}

// Months and years have no one length, and a capital M may be meant for months.
var timeUnits = []timeUnit{
	{regexp.MustCompile(`^ns$`), 1, "ns"},
	{regexp.MustCompile(`^[uµμ]s$`), 1, "us"},
	{regexp.MustCompile(`^(?i)(ms|msecs?|milliseconds?)$`), 1, "ms"},
	{regexp.MustCompile(`^(?i)(s|secs?|seconds?)$`), 1, "s"},
	{regexp.MustCompile(`^(m|(?i:mins?|minutes?))$`), 1, "m"},
	{regexp.MustCompile(`^(?i)(h|hrs?|hours?)$`), 1, "h"},
	{regexp.MustCompile(`^(?i)(d|days?)$`), 24, "h"},
	{regexp.MustCompile(`^(?i)(w|weeks?)$`), 7 * 24, "h"},
}

// ParseDuration reads a span of time that is not negative, such as 90s, 1h30m, 7d or "15 min". Only 0 needs no unit.
func ParseDuration(text string) (total time.Duration, _ error) {
	if strings.TrimSpace(text) == "0" {
		return 0, nil
	}
	for rest := text; ; {
		term, after, err := cutDuration(rest)
		if err != nil {
			return 0, fmt.Errorf("%q %w", text, err)
		}
		if term > math.MaxInt64-total {
			return 0, fmt.Errorf("%q %w", text, errTooLong)
		}
		total, rest = total+term, after
		if rest == "" {
			return total, nil
		}
	}
}

var errTooLong = errors.New("is too long a time")

// cutDuration reads one number and its unit.
func cutDuration(text string) (_ time.Duration, rest string, _ error) {
	number, after, err := cutDecimal(text, durationExample)
	if err != nil {
		return 0, "", err
	}
	rest = strings.TrimLeftFunc(after, unicode.IsLetter)
	name := strings.TrimSuffix(after, rest)
	if name == "" {
		return 0, "", fmt.Errorf("has no unit after %s; use a time such as %s", number, durationExample)
	}
	for _, unit := range timeUnits {
		if !unit.names.MatchString(name) {
			continue
		}
		d, err := time.ParseDuration(number + unit.of)
		if err != nil || d > math.MaxInt64/unit.times {
			return 0, "", errTooLong
		}
		return d * unit.times, rest, nil
	}
	return 0, "", fmt.Errorf("has the unit %q; use ms, s, m for minutes, h, d or w", name)
}

var (
	timeAfterSpace = regexp.MustCompile(`^([\d-]+) (\d)`)
	beginsWithDate = regexp.MustCompile(`^\d+([-/]|\.\d+\.)\d`)
)

// ParseTime reads a moment: so long before now, or a date that begins with its year. It is in UTC unless it has an offset.
func ParseTime(text string, now time.Time) (time.Time, error) {
	words := strings.Fields(text)
	if len(words) == 0 || !beginsWithDate.MatchString(words[0]) {
		ago, err := ParseDuration(strings.TrimSuffix(strings.Join(words, " "), " ago"))
		if err != nil {
			return time.Time{}, fmt.Errorf("%w, or give a date such as 2027-01-05T10:30", err)
		}
		return now.Add(-ago), nil
	}
	joined := timeAfterSpace.ReplaceAllString(strings.ToUpper(strings.Join(words, " ")), "${1}T$2")
	joined = strings.TrimSuffix(strings.ReplaceAll(joined, " ", ""), "UTC")
	for _, layout := range []string{
		"2006-01", time.DateOnly, "2006-01-02T15", "2006-01-02T15:04", "2006-01-02T15:04:05",
		"2006-01-02T15:04Z07:00", "2006-01-02T15:04Z0700", time.RFC3339, "2006-01-02T15:04:05Z0700",
	} {
		if t, err := time.Parse(layout, joined); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is no date of the form year-month-day; write 2027-01-05, 2027-01-05T10:30 or 2027-01-05T10:30+01:00", text)
}
