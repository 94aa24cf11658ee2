package units

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestParseSpeed(t *testing.T) {
	for text, want := range map[string]Speed{
		"0": 0, "100MB": 100e6, "2MiB/s": 2 << 20, "40Gbit": 5e9, "1.5 Mbit/s": 187500, "1bit": 1,
		"": -1, "fast": -1, "-1MB": -1, "1Gb": -1, "10EB": -1,
	} {
		got := Speed(-1)
		if err := got.UnmarshalText([]byte(text)); got != want || (err != nil) != (want < 0) {
			t.Errorf("%q: got %d, %v; want %d", text, got, err, want)
		}
	}
}

// asTyped checks the value of each text that is read, and the cause that is named for each that is refused.
func asTyped[T comparable](t *testing.T, parse func(string) (T, error), read map[string]T, refused map[string]string) {
	t.Helper()
	for text, want := range read {
		if got, err := parse(text); got != want || err != nil {
			t.Errorf("%q: got %v, %v; want %v", text, got, err, want)
		}
	}
	for text, cause := range refused {
		if got, err := parse(text); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%q: got %v, %v; want an error that says %q", text, got, err, cause)
		}
	}
}

func TestSizesAsTyped(t *testing.T) {
	asTyped(t, ParseSize, map[string]int64{
		"0": 0, "0GB": 0, "15TB": 15e12, " 15 tb ": 15e12, "15\u00a0TB": 15e12, "15T": 15e12, "1.5TB": 15e11, ".5GB": 5e8, "+2GiB": 2 << 30,
		"2Gi": 2 << 30, "15B": 15, "4096 bytes": 4096, "131072": 128 << 10, "1,500,000": 15e5, "1 500 GB": 15e11, "1,234.5kB": 1234500,
		"1_000_000": 1e6, "1'000MB": 1e9,
	}, map[string]string{
		"1,5TB": "with a point, as 1.5TB", "0,500TB": "decimal comma", "1,500TB": "write 1500TB or 1.500TB", "1.500,5GB": "misplaced",
		"1.000.000": "misplaced", "1 5TB": "misplaced", "1,50,000": "misplaced", "15": "no unit", "16000": "no unit", "500000.5": "no unit",
		"0.5B": "less than one byte", "-1GB": "negative", "15Tbit": "no unit of size", "1GB/s": "no unit of size", "10EB": "too large",
		"1TB 500GB": "no unit of size", "": "does not begin with a number", "TB": "does not begin with a number", "80%": "no unit of size",
	})
}

func TestSpeedsAsTyped(t *testing.T) {
	asTyped(t, ParseSpeed, map[string]int64{
		"40Gbps": 5e9, "40 gbps": 5e9, "40 GBit/s": 5e9, "40Gbits/sec": 5e9, "2.5Gbit": 3125e5, "100MBps": 1e8, "100 MB / s": 1e8,
		"100 MByte/s": 1e8, "125000000": 125e6, "1B": 1,
	}, map[string]string{
		"40G": "write 40Gbit or 40GB", "100M/s": "bits or bytes", "100mb": "bits or bytes", "40Gb/s": "bits or bytes", "40GBPS": "bits or bytes",
		"2,5Gbit": "as 2.5Gbit", "40": "no unit", "100000": "no unit", "1TB/h": "no unit of rate", "40GbE": "no unit of rate", "50%": "no unit of rate",
	})
}

func TestNumbersAsTyped(t *testing.T) {
	asTyped(t, ParseNumber, map[string]float64{
		"0": 0, "0.02": 0.02, ".5": 0.5, "1e-05": 1e-5, "1.4E8": 14e7, "140,000,000": 14e7, "140 000 000": 14e7, "010": 10,
	}, map[string]string{
		"0,02": "as 0.02", "2,000": "write 2000 or 2.000", "50%": "0.5 for 50%", "140M": "no unit", "0.02/GB": "no unit", "0x10": "no unit",
		"$0.02": "does not begin with a number", "NaN": "does not begin", "Inf": "does not begin", "-1": "negative", "1e999": "too large",
	})
}

func TestCountsAsTyped(t *testing.T) {
	asTyped(t, func(text string) (uint64, error) { return ParseCount(text, 31) }, map[string]uint64{
		"0": 0, "010": 10, "+7": 7, "1,000": 1000, "1_000_000": 1e6,
	}, map[string]string{
		"1.000": "whole number", "1,5": "whole number", "-1": "0 or more", "1k": "digits alone", "0x10": "digits alone", "": "whole number",
		"2147483648": "too large",
	})
}

func TestDurationsAsTyped(t *testing.T) {
	const day = 24 * time.Hour
	asTyped(t, ParseDuration, map[string]time.Duration{
		"0": 0, "7d": 7 * day, "1.5 days": 36 * time.Hour, "1w": 7 * day, "1d12h": 36 * time.Hour, "1h 30m": 90 * time.Minute,
		"15 min": 15 * time.Minute, "4H": 4 * time.Hour, "168h0m0s": 7 * day, "100µs": 100 * time.Microsecond, "8 ms ": 8 * time.Millisecond,
	}, map[string]string{
		"15": "no unit after 15", "1h30": "no unit after 30", "1:30": "no unit after 1", "1,5h": "as 1.5h", "1M": "m for minutes",
		"1h, 30m": "misplaced", "1 month": `unit "month"`, "1y": `unit "y"`, "-5s": "negative", "": "does not begin", "200000d": "too long", "100000d100000d": "too long",
	})
}

func TestTimesAsTyped(t *testing.T) {
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	parse := func(text string) (string, error) {
		at, err := ParseTime(text, now)
		return at.UTC().Format("Jan 2 15:04:05.999"), err
	}
	asTyped(t, parse, map[string]string{
		"2h": "Jan 8 10:00:00", "1.5h": "Jan 8 10:30:00", "7 days ago": "Jan 1 12:00:00", "2027-01": "Jan 1 00:00:00", "2027-01-05": "Jan 5 00:00:00",
		"2027-01-05T9": "Jan 5 09:00:00", "2027-01-05 9:30": "Jan 5 09:30:00", "2027-01-05 10:30 UTC": "Jan 5 10:30:00",
		"2027-01-05T10:30 +01:00": "Jan 5 09:30:00",
		"2027-01-05T10:30+01:00":  "Jan 5 09:30:00", "2027-01-05 10:30:07 -0800": "Jan 5 18:30:07", "2027-01-05T10:30:07.250Z": "Jan 5 10:30:07.25",
		"Tue, 05 Jan 2027 10:30:07 GMT": "Jan 5 10:30:07", "Tue Jan  5 10:30:07 UTC 2027": "Jan 5 10:30:07", "20270105T103007Z": "Jan 5 10:30:07",
		"Tue, 05 Jan 2027 10:30:07 +0100": "Jan 5 09:30:07",
		"2027/01/05 10:30:07":             "Jan 5 10:30:07", "2027-1-5 10:30 gmt": "Jan 5 10:30:00", "2027-01-05 10:30:07,25+01": "Jan 5 09:30:07.25",
	}, map[string]string{
		"2": "no unit", "3600": "no unit", "01/05/2027": "year-month-day", "5.1.2027": "year-month-day", "2027-13-01": "year-month-day",
		"2027-01-05 10:30 PST": "year-month-day", "yesterday": "give a date", "-2h": "negative",
		"Tue Jan  5 10:30:07 PST 2027": "give a date", "2027-01-05 10:30 PM": "year-month-day", "10:30": "give a date", "27-01-05": "year-month-day",
	})
}

func TestAnExactTimeNeedsAZoneOutsideUTC(t *testing.T) {
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.FixedZone("", 3600))
	asTyped(t, func(text string) (string, error) {
		at, err := ParseExactTime(text, now)
		return at.UTC().Format("Jan 2 15:04"), err
	}, map[string]string{
		"2h": "Jan 8 09:00", "2027-01-05T10:30Z": "Jan 5 10:30", "2027-01-05 10:30 UTC": "Jan 5 10:30", "2027-01-05T10:30+01:00": "Jan 5 09:30",
	}, map[string]string{"2027-01-05 10:30": "2027-01-05T10:30:00+01:00", "2027-01-05": "no time zone", "soon": "give a date"})
	if _, err := ParseExactTime("2027-01-05 10:30", now.UTC()); err != nil {
		t.Error(err)
	}
}
