package units

import "testing"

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
