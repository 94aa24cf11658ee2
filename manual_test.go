package regrow_test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// budgets are the most words that each page may have. Past that, leave something out; do not write more densely.
var budgets = map[string]int{
	"README.md":      750,
	"docs/README.md": 400,

	"docs/lab.md":        800,
	"docs/planning.md":   1000,
	"docs/risk.md":       300,
	"docs/install.md":    1150,
	"docs/operations.md": 1900,
	"docs/recovery.md":   1400,
	"docs/lost-log.md":   750,
	"docs/runbook.md":    2425,
	"docs/encryption.md": 800,
	"docs/sites.md":      600,
	"docs/slow-parts.md": 750,
	"docs/spares.md":     750,
	"docs/cache.md":      400,
	"docs/backlogs.md":   550,
	"docs/bill.md":       400,
	"docs/logs.md":       400,
	"docs/moving-in.md":  975,
	"docs/access.md":     750,
	"docs/lifecycle.md":  700,
	"docs/versions.md":   775,
	"docs/locks.md":      850,
	"docs/events.md":     550,
	"docs/tags.md":       325,

	"docs/old-releases.md": 500,

	"docs/glossary.md":    750,
	"docs/performance.md": 1150,
	"docs/promises.md":    1900,
	"docs/s3.md":          1900,
	"docs/security.md":    1600,

	"docs/architecture.md":  1200,
	"docs/codes.md":         1200,
	"docs/metadata.md":      1600,
	"docs/new-ledger.md":    450,
	"docs/reclaim.md":       1200,
	"docs/spares-repair.md": 600,
	"docs/repair.md":        1200,

	"docs/benchmarks.md":    950,
	"docs/compatibility.md": 600,
	"docs/testing.md":       950,
}

// generated pages are as long as the code makes them.
var generated = []string{"docs/commands.md", "docs/metrics.md", "docs/settings.md"}

var (
	word        = regexp.MustCompile(`\S*[\pL\pN]\S*`)
	journalLink = regexp.MustCompile(`\]\([./]*journal/`)
	hexWord     = regexp.MustCompile(`\b[0-9a-f]{7,12}\b|\b[0-9a-f]{40}\b`)
	codeBlock   = regexp.MustCompile("(?m)^    .*$|(?s:```.*?```)")
)

func manualPages() []string {
	pages, _ := filepath.Glob("docs/*.md")
	return append(pages, "README.md")
}

// manual leaves out the known issues, which take as many words as they need, and link to the journal.
func manual(t *testing.T, page string) string {
	if page == lesserIssues {
		return ""
	}
	return knownIssues.ReplaceAllString(document(t, page), "\n## ")
}

func TestEachPageKeepsToItsBudgetOfWords(t *testing.T) {
	for _, page := range manualPages() {
		words := len(word.FindAllString(manual(t, page), -1))
		if budget := budgets[page]; words > budget && !slices.Contains(generated, page) {
			t.Errorf("%s has %d words, and a budget of %d", page, words, budget)
		}
	}
}

func TestTheManualLeavesHistoryToTheJournal(t *testing.T) {
	for _, page := range append(manualPages(), "CHANGELOG.md") {
		text := manual(t, page)
		switch links := len(journalLink.FindAllString(text, -1)); {
		case page == "docs/README.md" && links == 1:
		case links > 0:
			t.Errorf("%s links into the journal; give the fact in place", page)
		}
		for _, hex := range hexWord.FindAllString(codeBlock.ReplaceAllString(text, ""), -1) {
			if strings.ContainsAny(hex, "abcdef") && strings.ContainsAny(hex, "0123456789") {
				t.Errorf("%s names the commit %s; describe today's product", page, hex)
			}
		}
	}
}
