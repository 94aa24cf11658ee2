package release

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

// `regrow apply` and the status know an unfinished upgrade only by the versions, so changed code needs a new one at once.
func TestTheProgramIsOfTheFirstEntryInTheChangelog(t *testing.T) {
	text, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	entries := regexp.MustCompile(`(?m)^## (.*)`).FindAllSubmatch(text, -1)
	if len(entries) == 0 || string(entries[0][1]) != Version {
		t.Fatalf("the program calls itself %s, and the changelog begins with another entry", Version)
	}
	for _, earlier := range entries[1:] {
		if !Follows(string(earlier[1])) {
			t.Errorf("%s does not follow %s", Version, earlier[1])
		} else if !slices.Contains(Published, string(earlier[1])) {
			t.Errorf("%s is not listed as published, so no test asks for its recordings", earlier[1])
		}
	}
}
