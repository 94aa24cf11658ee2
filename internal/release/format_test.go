package release

import (
	"errors"
	"testing"
)

func TestTwoProgramsWorkTogetherOnlyAtAFormatThatBothKnow(t *testing.T) {
	old, next, third := Formats{1, 1}, Formats{1, 2}, Formats{2, 3}
	for name, c := range map[string]struct {
		a, b Formats
		work bool
	}{
		"during an upgrade":                 {old, next, true},
		"one has not yet heard of the rise": {next, next.From(2), true},
		"an old one that slept through it":  {old, next.From(2), false},
		"a release was skipped":             {old, third, false},
		"one states nothing":                {ParseFormats("status"), next, false},
		"one states nonsense":               {ParseFormats("2-1"), next, false},
	} {
		for _, err := range []error{Check(ParseFormats(c.a.String()), c.b), Check(c.b, c.a)} {
			if errors.Is(err, ErrIncompatible) == c.work {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
