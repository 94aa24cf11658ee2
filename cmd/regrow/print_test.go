package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

func TestAShellReadsAWordBackUnchanged(t *testing.T) {
	for _, text := range []string{"http://127.0.0.1:80", "/my labs/it's/$HOME/`pwd`/*", ""} {
		if out, err := exec.Command("sh", "-c", "x="+shellWord(text)+`; printf %s "$x"`).Output(); err != nil || string(out) != text {
			t.Errorf("%q came back as %q: %v", text, out, err)
		}
	}
}

func TestUsersTextStaysTextInATerminal(t *testing.T) {
	const hostile = "é\x1b[2K\u009b\u202e\xff\r\nforged\trow"
	var out strings.Builder
	fmt.Fprint(terminal{&out}, hostile)
	if want := `é\x1b[2K\u009b\u202e\xff\r` + "\nforged\trow"; out.String() != want {
		t.Errorf("a command prints %q, want %q", out.String(), want)
	}
	public := &catalog.AccessKey{ID: catalog.PublicKey("b"), Note: hostile, Permits: catalog.Permits{{Actions: []string{catalog.GetObject}, Resources: []string{"b/" + hostile}}}}
	if row := describeKey(public, time.Time{}).row(); strings.Count(row, "\t") != 7 || strings.ContainsAny(row, "\x1b\r\n") {
		t.Errorf("a key's row is %q", row)
	}
}
