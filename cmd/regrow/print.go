package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"
)

// example formats command lines for the end of a help text.
func example(lines ...string) string { return "Example:\n\n    " + strings.Join(lines, "\n    ") }

// paragraph writes text in lines of at most 100 columns. The first starts with lead, and the rest line up under it.
func paragraph(w io.Writer, lead, text string) {
	line := lead
	for word := range strings.FieldsSeq(text) {
		if len(line) > len(lead) && utf8.RuneCountInString(line+word) > 100 {
			io.WriteString(w, strings.TrimRight(line, " ")+"\n")
			line = strings.Repeat(" ", len(lead))
		}
		line += word + " "
	}
	io.WriteString(w, strings.TrimRight(line, " ")+"\n")
}

// row writes one line of a table.
func row(w io.Writer, cells ...string) { io.WriteString(w, "  "+strings.Join(cells, "\t")+"\n") }

// cell escapes all in a text that a terminal would obey or hide. It is for what users have chosen, which may have tabs and line breaks too.
func cell(text string) string { return escape(text, "") }

// terminal escapes all that is written but tabs and line breaks, so that no text from the cluster moves the cursor or erases a line.
type terminal struct{ io.Writer }

func (t terminal) Write(p []byte) (int, error) {
	_, err := io.WriteString(t.Writer, escape(string(p), "\t\n"))
	return len(p), err
}

func escape(text, kept string) string {
	var out strings.Builder
	for text != "" {
		c, size := utf8.DecodeRuneInString(text)
		if unicode.IsGraphic(c) && c != utf8.RuneError || strings.ContainsRune(kept, c) {
			out.WriteRune(c)
		} else {
			out.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return out.String()
}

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
	human(terminal{table})
	return errors.Join(table.Flush(), out.Flush())
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// shellWord quotes a text, if need be, so that a shell reads it back unchanged.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
