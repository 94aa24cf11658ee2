package units

import "testing"

func TestQuantitiesReadWell(t *testing.T) {
	for _, c := range [][2]string{
		{Bytes(0), "0 B"},
		{Bytes(999), "999 B"},
		{Bytes(999_600), "1 MB"},
		{Bytes(9.5625e15), "9.56 PB"},
		{Bytes(2e21), "2000 EB"},
		{Rate(120e9), "120 GB/s"},
		{Figure(1.625), "1.63"},
		{Figure(14.54), "14.5"},
		{Count(1200), "1,200"},
		{Dollars(0), "$0"},
		{Dollars(0.001), "<$0.01"},
		{Dollars(0.02), "$0.02"},
		{Dollars(737_280.4), "$737,280"},
		{Percent(0.8667), "87%"},
		{Seconds(0.54), "0.5 s"},
		{Seconds(90), "90 s"},
		{Seconds(3600), "60 min"},
		{Seconds(86400), "24 h"},
		{Seconds(3 * 86400), "3 days"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}
