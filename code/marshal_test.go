package code

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

// usualSources come from repairs of one or two fragments, and from reads with none or one lost.
func usualSources(c *Code) (sources []*Source) {
	for _, lost := range []Set{SetOf(0), SetOf(1, 7)} {
		sources = append(sources, must(c.PlanRepair(lost, Situation{Unusable: lost})).Sources...)
	}
	for _, lost := range []Set{{}, SetOf(0)} {
		for _, count := range []int{1, c.DataParts() / 16, c.DataParts()} {
			sources = append(sources, must(c.PlanRead(0, count, Situation{Site: 2, Unusable: lost})).Sources...)
		}
	}
	return sources
}

func TestUsualMessagesAreShortAndRoundTrip(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		keys := map[uint64][]byte{}
		for _, source := range usualSources(c) {
			b := must(source.MarshalBinary())
			back := must(ParseSource(b))
			if len(b) > 160 || back.Key() != source.Key() || back.Rows() != source.Rows() {
				t.Fatalf("%d bytes for %d rows came back as %d rows", len(b), source.Rows(), back.Rows())
			}
			if other, ok := keys[source.Key()]; ok && !bytes.Equal(other, b) {
				t.Fatal("two sources have one key")
			}
			keys[source.Key()] = b
			for _, h := range source.Helpers {
				b := must(h.MarshalBinary())
				if back := must(ParseHelper(b)); len(b) > 16 || back.Position != h.Position ||
					!slices.Equal(back.Parts, h.Parts) || back.Rows() != h.Rows() {
					t.Fatalf("%d bytes for %+v came back as %+v", len(b), h, back)
				}
			}
		}
	})
}

func TestWireFormatNeverChanges(t *testing.T) {
	c := mustNew(t, Shape{"local", 4, 10, 0, 0, false})
	source := must(c.PlanRead(70, 3, Situation{Site: 1, Unusable: SetOf(1)})).Sources[0]
	if got := must(source.MarshalBinary()); !bytes.Equal(got, []byte{1, 4, 4, 10, 0, 0, 0b10, 1, 70, 3, 0}) {
		t.Errorf("source: %v", got)
	}
	h := must(ParseHelper([]byte{1, 12, 0b101, 1, 7, 9}))
	if got := must(h.MarshalBinary()); h.Position != 12 || !slices.Equal(h.Parts, []int{0, 2}) || h.Rows() != 1 ||
		!bytes.Equal(got, []byte{1, 12, 0b101, 1, 7, 9}) {
		t.Errorf("helper: %+v, %v", h, got)
	}
}

func TestDamagedMessagesAreRefused(t *testing.T) {
	for _, source := range usualSources(mustNew(t, Shape{"msr", 4, 10, 0, 0, false})) {
		for i, b := range [][]byte{must(source.MarshalBinary()), must(source.Helpers[0].MarshalBinary())} {
			parse := func(b []byte) error { return [2]error{resultOf(ParseSource(b)).err, resultOf(ParseHelper(b)).err}[i] }
			for n := range len(b) {
				if parse(b[:n]) == nil {
					t.Fatalf("took %d bytes of %v", n, b)
				}
			}
			if parse(append(b, 0)) == nil {
				t.Fatalf("took a byte after %v", b)
			}
			if err := parse(append([]byte{2}, b[1:]...)); err == nil || !strings.Contains(err.Error(), "format 2") {
				t.Fatalf("a later format: %v", err)
			}
		}
	}
}

// Whatever is accepted must run, and must send the rows that it says it does.
func FuzzParse(f *testing.F) {
	for _, profile := range Profiles() {
		for _, source := range usualSources(mustNew(f, Shape{profile, 4, 10, 0, 0, false})) {
			if source.Sum != nil {
				f.Add(must(source.MarshalBinary()))
				f.Add(must(source.Helpers[0].MarshalBinary()))
			}
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := ParseHelper(b); err == nil {
			(&stripe{partSize: 1}).run(h.Combine, split(make([]byte, len(h.Parts)), 1))
		}
		source, err := ParseSource(b)
		if err != nil {
			return
		}
		s := smallStripe(source.order.code)
		if rows := s.fetch(source, new(traffic)); len(rows) != source.Rows() {
			t.Fatalf("%d rows, not %d", len(rows), source.Rows())
		}
		lost := SetOf(source.Helpers[0].Position)
		s.repair(t, lost, Situation{Unusable: lost, Have: []*Source{source}})
	})
}
