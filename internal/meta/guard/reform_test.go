package guard

import "testing"

func TestWhichGroupIsReformedAndFromWhom(t *testing.T) {
	member := func(name string, generation Generation, seats int, index uint64) Report {
		return Report{Name: name, Voter: true, Sound: true, History: History(1 + generation), Origin: 1, Generation: generation, Latest: generation, Seats: seats, Last: Position{1, index}}
	}
	a, b, c := member("a", 0, 5, 7), member("b", 0, 5, 9), member("c", 0, 5, 8)
	led, damaged := a, Report{Name: "d", Seats: 5, Last: Position{9, 9}}
	led.Leader = "x"
	retired, doubtful, foreign := a, b, member("f", 9, 1, 99)
	retired.Latest, doubtful.Doubtful, foreign.Origin = 1, true, 2
	for name, c := range map[string]struct {
		reports []Report
		from    string // empty if it is viable
	}{
		"a majority":                       {[]Report{a, b, c}, ""},
		"a leader that is out of reach":    {[]Report{led}, ""},
		"two of five":                      {[]Report{a, b, damaged}, "b"},
		"re-formed, with its one seat":     {[]Report{member("e", 1, 1, 2)}, ""},
		"an old majority, and half of two": {[]Report{led, b, c, member("e", 1, 2, 2)}, "e"},
		"retired by an attempt that ended": {[]Report{retired, b, c}, "b"},
		"a database in doubt":              {[]Report{a, doubtful}, "a"},
		"a majority, and another founding": {[]Report{a, b, c, foreign}, ""},
		"two, and another founding":        {[]Report{a, b, foreign}, "b"},
	} {
		if viable := Viable(c.reports); viable != (c.from == "") || !viable && Survivor(c.reports).Name != c.from {
			t.Errorf("%s: viable %v, from %s", name, viable, Survivor(c.reports).Name)
		}
	}
}

func TestAStrangerFoundsNothing(t *testing.T) {
	only := Report{Name: "a", History: 7, Voter: true, Stranger: true}
	v := View{Self: Report{Blank: true}, Size: 3, Peers: []Report{only, {Name: "b", Blank: true}}}
	if d := Decide(v); d.Step != Wait {
		t.Errorf("%+v", d)
	}
}
