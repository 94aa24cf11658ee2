package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"text/tabwriter"
)

// example formats command lines for the end of a help text.
func example(lines ...string) string { return "Example:\n\n    " + strings.Join(lines, "\n    ") }

// outputFlags chooses between printing for a person and for a program.
type outputFlags struct {
	JSON bool `help:"Print JSON."`
}

// print writes result as JSON, or else calls human, whose tab-separated cells are lined up in columns.
func (f outputFlags) print(result any, human func(w io.Writer)) error {
	if f.JSON {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		return out.Encode(result)
	}
	out := bufio.NewWriter(os.Stdout)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	human(table)
	return errors.Join(table.Flush(), out.Flush())
}
