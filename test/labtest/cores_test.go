package labtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLabsGetCoresOfTheirOwn(t *testing.T) {
	for count, want := range map[int]string{1: "[[0 1 2 8 9]]", 2: "[[0 1] [2 8 9]]", 6: "[[0] [0] [1] [2] [8] [9]]"} {
		if got := fmt.Sprint(shareOut(strings.Fields("0 1 2 8 9"), count)); got != want {
			t.Errorf("%d labs get %s, want %s", count, got, want)
		}
	}
}

func TestALabsCommandsKeepToItsCores(t *testing.T) {
	last := allowedCores(t)[len(allowedCores(t))-1]
	ownCores.Store(t, []string{last})
	out, err := runProgram(t, "sh", "-c", "grep Cpus_allowed_list /proc/self/status; true")
	if want := "Cpus_allowed_list:\t" + last + "\n"; err != nil || string(out) != want {
		t.Errorf("a command's child has %q (%v), want %q", out, err, want)
	}
}

func TestNoLabTakesTheUnitTestsCoresUntilThoseHaveEnded(t *testing.T) {
	defer func(was string) { busyCores = was }(busyCores)
	busyCores = filepath.Join(t.TempDir(), "busy")
	if err := os.WriteFile(busyCores, []byte("0,1,12\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	shares := [][]string{{"11", "12"}, {"2", "10"}}
	take := func() int {
		return holdOneOf(t, fmt.Sprint(t.Name(), os.Getpid()), 2, func(i int) bool { return !takenByOthers(shares[i]) })
	}
	first := take()
	os.Remove(busyCores)
	if second := take(); first != 1 || second != 0 {
		t.Errorf("the labs took place %d and then %d, want 1 and then 0", first, second)
	}
}
