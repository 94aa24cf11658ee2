package bench

import (
	"errors"
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

func TestEachKindOfFailureIsKeptOnce(t *testing.T) {
	var all []Failure
	for i, text := range []string{"status 500 for live/7a", "status 503 for live/1b", "status 503 for live/2c", "volume 3 is silent", "volume 14 is silent"} {
		all = withFailures(all, load.Record{{Op: load.Read}, {Op: load.Read, Err: errors.New(text), Bytes: int64(i)}})
	}
	got := ""
	for _, f := range all {
		got += fmt.Sprintln(f.Requests, f.Example)
	}
	if want := "2 status 503 for live/1b\n2 volume 3 is silent\n1 status 500 for live/7a\n"; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}
