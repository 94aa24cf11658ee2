package catalog

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestPatternsMatchAsRegularExpressionsDo(t *testing.T) {
	draw := func(letters ...string) (text string) {
		for range rand.N(7) {
			text += letters[rand.N(len(letters))]
		}
		return text
	}
	for range 5000 {
		pattern, text := draw("a", "é", "/", "*", "?"), draw("a", "é", "/", "*", "\n")
		naive := regexp.MustCompile("(?s)^" + strings.NewReplacer("*", ".*", "?", ".").Replace(pattern) + "$")
		if got := matches(pattern, text); got != naive.MatchString(text) {
			t.Fatalf("%q matches %q: %v", pattern, text, got)
		}
	}
}
