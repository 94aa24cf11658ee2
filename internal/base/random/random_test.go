package random

import "testing"

func TestASeedGivesEachPartItsOwnStreamAgain(t *testing.T) {
	first := func(s Seed) uint64 { return s.Rand().Uint64() }
	s := Named("TestSomething")
	if once := first(s.For("a", 1)); first(s.For("a", 1)) != once {
		t.Error("one part has two streams")
	}
	if first(s.For("a", 1)) == first(s.For("a1")) || first(s.For("a")) == first(Named("TestOther").For("a")) {
		t.Error("two parts have one stream")
	}
}

func TestWithoutASeedNoStreamRepeats(t *testing.T) {
	if once := Seed(0).For("a").Rand().Uint64(); Seed(0).For("a").Rand().Uint64() == once {
		t.Error("two real processes would draw the same numbers")
	}
}
