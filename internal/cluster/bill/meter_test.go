package bill

import (
	"fmt"
	"testing"
)

func crossing(bytes int64) Crossing {
	return Crossing{From: "a", To: "b", Bytes: bytes, PricePerGB: 0.02}
}

func bytesOf(items []Item) map[string]int64 {
	all := make(map[string]int64)
	for _, item := range items {
		all[item.Name] = item.Bytes
	}
	return all
}

func TestSharedBytesAreDividedAndNoneIsCountedTwice(t *testing.T) {
	var m Meter
	m.Add(crossing(1100), nil)
	m.Move(crossing(1000), []Share{{Account{Writes, "small", "key"}, 1}, {Account{Writes, "large", "key"}, 2}})
	s := m.Sheet().Statement()
	got := fmt.Sprint(s.Bytes, bytesOf(s.Causes), bytesOf(s.Buckets), bytesOf(s.Keys), bytesOf(s.Links))
	if want := "1100 map[metadata:100 writes:1000] map[large:667 small:333] map[key:1000] map[a to b:1100]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestManyNamesTakeBoundedRoomAndTheDearestIsKept(t *testing.T) {
	const cheap = MostLines
	var m Meter
	for i := range cheap {
		m.Add(crossing(10), []Share{{Account{Reads, fmt.Sprint("bucket", i), fmt.Sprint("key", i)}, 1}})
		if i == cheap*3/4 {
			m.Add(crossing(500), []Share{{Account{Reads, "dear", "dear"}, 1}})
		}
	}
	sheet := m.Sheet()
	if len(sheet) > MostLines {
		t.Errorf("the sheet has %d lines", len(sheet))
	}
	if got := bytesOf(sheet.Top(1).Statement().Buckets); len(got) != 2 || got["dear"] != 500 || got[Others] != 10*cheap {
		t.Errorf("the buckets are %v", got)
	}
}
