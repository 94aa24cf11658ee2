// Package bug marks the test of an open bug as expected to fail.
//
// A marked test still runs, in a copy of the test binary, since package testing cannot take a failure back. Neither its
// failure nor its pass fails the suite, and both are reported. The environment changes that:
//
//	REGROW_TEST_BUGS=1      run marked tests as plain ones
//	REGROW_TEST_BUGS=skip   leave them out
//
// Unset, an open bug does not fail the suite. Set 1 to see the failure or to try a fix; test/run sets skip, and runs them in a
// step of their own. See docs/testing.md.
package bug

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"testing"
	"time"
)

const (
	mode = "REGROW_TEST_BUGS"
	// cores is what one copy may keep busy, which is enough for a lab.
	cores = 4
	// shown bounds what is logged of a copy's output.
	shown = 2000
)

var copies = make(chan struct{}, max(runtime.GOMAXPROCS(0)/cores, 1))

// Known must be the first statement of a top-level test. The bug is described in journal/bug-NAME.md, with hyphens for
// the name's underscores.
func Known(t *testing.T, name string) {
	t.Helper()
	switch os.Getenv(mode) {
	case "1":
		return
	case "skip":
		t.Skipf("known bug %s: left out", name)
	}
	t.Parallel()
	copies <- struct{}{}
	defer func() { <-copies }()

	out, err := alone(t).CombinedOutput()
	ended := func(how string) bool { return bytes.Contains(out, []byte("--- "+how+": "+t.Name()+" ")) }
	switch {
	case ended("FAIL"):
		t.Skipf("known bug %s: fails as expected\n%s", name, out[:min(len(out), shown)])
	case ended("PASS") && err == nil:
		t.Skipf("known bug %s: PASSED this time; if it is fixed, take the mark off %s", name, t.Name())
	default:
		t.Fatalf("known bug %s: its test came to no verdict (%v)\n%s", name, err, out)
	}
}

// alone is the command that runs only this test, as a plain one.
func alone(t *testing.T) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+regexp.QuoteMeta(t.Name())+"$")
	if deadline, ok := t.Deadline(); ok {
		cmd.Args = append(cmd.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	cmd.Env = append(os.Environ(), mode+"=1", fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), cores)))
	return cmd
}
