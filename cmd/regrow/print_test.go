package main

import (
	"os/exec"
	"testing"
)

func TestAShellReadsAWordBackUnchanged(t *testing.T) {
	for _, text := range []string{"http://127.0.0.1:80", "/my labs/it's/$HOME/`pwd`/*", ""} {
		if out, err := exec.Command("sh", "-c", "x="+shellWord(text)+`; printf %s "$x"`).Output(); err != nil || string(out) != text {
			t.Errorf("%q came back as %q: %v", text, out, err)
		}
	}
}
