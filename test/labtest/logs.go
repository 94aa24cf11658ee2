package labtest

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// shownLines bounds how much of a failed lab's logs is printed.
const shownLines = 150

var (
	crashLine   = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)
	troubleLine = regexp.MustCompile(`(?m)^.* level=(?:WARN|ERROR) msg=("[^"]*"|\S*).*$`)
)

// logs yields the name and text of each process's log.
func (c *Cluster) logs(yield func(name string, text []byte) bool) {
	_ = filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".log") || filepath.Base(filepath.Dir(path)) != "logs" {
			return nil
		}
		if text, _ := os.ReadFile(path); !yield(entry.Name(), text) {
			return fs.SkipAll
		}
		return nil
	})
}

// Logged counts the lines of all the processes' logs that have this text.
func (c *Cluster) Logged(text string) (n int) {
	for _, log := range c.logs {
		n += bytes.Count(log, []byte(text))
	}
	return n
}

// lastWarnings gives the latest line of each kind of warning in the logs.
func (c *Cluster) lastWarnings() string {
	trouble := map[string][]string{} // by message
	for _, text := range c.logs {
		for _, line := range troubleLine.FindAllSubmatch(text, -1) {
			message := string(line[1])
			trouble[message] = append(trouble[message], fmt.Sprintf("%.400s", line[0]))
		}
	}
	var latest []string
	for _, lines := range trouble {
		latest = append(latest, fmt.Sprintf("%s (%d like it)", slices.Max(lines), len(lines))) // lines begin with their time
	}
	slices.Sort(latest)
	return strings.Join(latest, "\n")
}

// excerptOfLogs is what a failed test prints. A lab does not replay, so its logs are all that is left of the failure.
func (c *Cluster) excerptOfLogs() string {
	warnings := "the last warning of each kind:\n" + c.lastWarnings()
	if c.Sim != nil {
		return warnings
	}
	return "the end of all the processes' logs:\n" + c.lastLines(shownLines) + "\n" + warnings
}

// lastLines merges the logs in the order of time, and gives the last n lines.
func (c *Cluster) lastLines(n int) string {
	var latest []string
	for _, text := range c.logs {
		lines := bytes.Split(text, []byte("\n"))
		for _, line := range lines[max(len(lines)-1-n, 0):] {
			if bytes.HasPrefix(line, []byte("time=")) {
				latest = append(latest, fmt.Sprintf("%.300s", line))
			}
		}
	}
	slices.Sort(latest)
	return strings.Join(latest[max(len(latest)-n, 0):], "\n")
}
