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
	beginsWithDate = regexp.MustCompile(`^(\d+([-/]|\.\d+\.)\d|\d{8}T)`)
)

// ParseTime reads a moment: so long before now, a date that begins with its year, or one as HTTP and `date -u` write it.
// It is in UTC unless it has an offset.
func ParseTime(text string, now time.Time) (time.Time, error) { return parseTime(text, now, time.UTC) }

// ParseExactTime is ParseTime for a moment that must not be hours off. It refuses a date that may be meant in now's zone or in UTC.
func ParseExactTime(text string, now time.Time) (time.Time, error) {
	t, err := ParseTime(text, now)
	if local, _ := parseTime(text, now, now.Location()); !local.Equal(t) {
		return time.Time{}, fmt.Errorf("%q names no time zone; write %s for this machine's, or %s for UTC",
			text, local.Format(time.RFC3339Nano), t.Format(time.RFC3339Nano))
	}
	return t, err
}

func parseTime(text string, now time.Time, zone *time.Location) (time.Time, error) {
	words := strings.Join(strings.Fields(text), " ")
	for _, layout := range []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 -0700", "Mon Jan 2 15:04:05 UTC 2006"} {
		if t, err := time.Parse(layout, words); err == nil {
			return t, nil
		}
	}
	if !beginsWithDate.MatchString(words) {
		ago, err := ParseDuration(strings.TrimSuffix(words, " ago"))
		if err != nil {
			return time.Time{}, fmt.Errorf("%w, or give a date such as 2027-01-05T10:30", err)
		}
		return now.Add(-ago), nil
	}
	joined := timeAfterSpace.ReplaceAllString(strings.ReplaceAll(strings.ToUpper(words), "/", "-"), "${1}T$2")
	joined, inUTC := strings.CutSuffix(strings.NewReplacer(" ", "", "GMT", "UTC").Replace(joined), "UTC")
	if inUTC {
		zone = time.UTC
	}
	for _, layout := range []string{
		"2006-01", "2006-1-2", "2006-1-2T15", "2006-1-2T15:04", "2006-1-2T15:04:05",
		"2006-1-2T15:04Z07:00", "2006-1-2T15:04Z0700", "2006-1-2T15:04Z07",
		"2006-1-2T15:04:05Z07:00", "2006-1-2T15:04:05Z0700", "2006-1-2T15:04:05Z07", "20060102T150405Z0700",
	} {
		if t, err := time.ParseInLocation(layout, joined, zone); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is no date of the form year-month-day; write 2027-01-05, 2027-01-05T10:30 or 2027-01-05T10:30+01:00", text)
}
