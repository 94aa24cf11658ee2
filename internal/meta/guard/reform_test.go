package guard

import "testing"

func TestWhichGroupIsReformedAndFromWhom(t *testing.T) {
	member := func(name string, generation Generation, seats int, index uint64) Report {
		return Report{Name: name, Voter: true, Sound: true, Generation: generation, Latest: generation, Seats: seats, Last: Position{1, index}}
	}
	a, b, c := member("a", 0, 5, 7), member("b", 0, 5, 9), member("c", 0, 5, 8)
	led, damaged := a, Report{Name: "d", Seats: 5, Last: Position{9, 9}}
	led.Leader = "x"
	for name, c := range map[string]struct {
		reports []Report
		from    string // empty if it is viable
	}{
		"a majority":                       {[]Report{a, b, c}, ""},
		"a leader that is out of reach":    {[]Report{led}, ""},
		"two of five":                      {[]Report{a, b, damaged}, "b"},
		"re-formed, with its one seat":     {[]Report{member("e", 1, 1, 2)}, ""},
		"an old majority, and half of two": {[]Report{led, b, c, member("e", 1, 2, 2)}, "e"},
		"retired by an attempt that ended": {[]Report{a.Since(1), b, c}, "b"},
	} {
		if viable := Viable(c.reports); viable != (c.from == "") || !viable && Survivor(c.reports) != c.from {
			t.Errorf("%s: viable %v, from %s", name, viable, Survivor(c.reports))
		}
	}
}

func TestNobodyFoundsAGroupThatWasReformed(t *testing.T) {
	only := Report{Name: "a", History: 7, Voter: true, Generation: 1, Latest: 1}
	v := View{Self: Report{Blank: true}, Size: 3, Peers: []Report{only, {Name: "b", Blank: true}}}
	if d := Decide(v); d.Step != Wait {
		t.Errorf("%+v", d)
	}
}
