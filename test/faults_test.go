package test

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

// Each run checks docs/promises.md against its record. A failure names the folder that it kept.
func TestPromisesHoldUnderFaults(t *testing.T) {
	for _, flags := range []string{
		"--seed=1 --profile=local --rounds=2",
		"--seed=2 --profile=mbr --rounds=2",
		"--seed=3 --profile=hybrid --rounds=2 --beyond",
	} {
		t.Run(flags, func(t *testing.T) {
			labtest.Reserve(t)
			out, err := labtest.Regrow(t, strings.Fields("bench faults --rate=50 "+flags)...)
			if t.Logf("%s", out); err != nil {
				t.Error(err)
			}
		})
	}
}
