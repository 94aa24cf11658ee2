package regrow_test

import (
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	anyMark     = regexp.MustCompile(`(?m)^\s*bug\.Known\(`)
	firstMark   = regexp.MustCompile(`(?m)^func Test\w+\(t \*testing\.T\) \{\n\tbug\.Known\(t, "(\w+)"\)$`)
	bugLink     = regexp.MustCompile(`\([./]*journal/(bug-[\w-]+\.md)\)`)
	knownIssues = regexp.MustCompile(`(?s)\n## Known issues\n.*?\n## `)
)

const lesserIssues = "docs/known-issues.md"

// markedBugs gives the journal entry of each bug that a test is marked with.
func markedBugs(t *testing.T) []string {
	entries := map[string]bool{}
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text := document(t, path)
		marks := firstMark.FindAllStringSubmatch(text, -1)
		if len(marks) != len(anyMark.FindAllString(text, -1)) {
			t.Errorf("%s: test/run finds a mark only on the first line of a test", path)
		}
		for _, mark := range marks {
			entries["bug-"+strings.ReplaceAll(mark[1], "_", "-")+".md"] = true
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(maps.Keys(entries))
}

func TestEachOpenBugHasAMarkedTestAnEntryAndALineInTheKnownIssues(t *testing.T) {
	var open, listed []string
	paths, _ := filepath.Glob("journal/bug-*.md")
	for _, path := range paths {
		if strings.Contains(document(t, path), "\n**Open.**") {
			open = append(open, filepath.Base(path))
		}
	}
	for _, link := range bugLink.FindAllStringSubmatch(knownIssues.FindString(document(t, "README.md"))+document(t, lesserIssues), -1) {
		listed = append(listed, link[1])
	}
	for what, entries := range map[string][]string{"marked test": markedBugs(t), "line in the known issues": listed} {
		for _, entry := range open {
			if !slices.Contains(entries, entry) {
				t.Errorf("journal/%s is open, and has no %s", entry, what)
			}
		}
		for _, entry := range entries {
			if !slices.Contains(open, entry) {
				t.Errorf("there is a %s for journal/%s, which is missing or not open", what, entry)
			}
		}
	}
}
