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
		if got := (&subject{text: text}).matches(pattern); got != naive.MatchString(text) {
			t.Fatalf("%q matches %q: %v", pattern, text, got)
		}
	}
}

// BenchmarkTheDearestMatch has the longest key, and a session's policy that would make a matcher go back at every character.
func BenchmarkTheDearestMatch(b *testing.B) {
	pattern := "*" + strings.Repeat("a?", 256) + "b"
	permits, key := Permits{{Actions: []string{"*"}, Resources: []string{pattern, pattern, pattern, pattern}}}, strings.Repeat("a", 1024)
	for b.Loop() {
		permits.Allow(GetObject, key, nil)
	}
}
