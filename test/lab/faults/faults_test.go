package faults_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Each run checks docs/promises.md against its record. A failure names the folder that it kept.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{
		"--seed=1 --profile=local --rounds=2",
		"--seed=2 --profile=mbr --rounds=2",
		"--seed=3 --profile=hybrid --rounds=2 --beyond",
		"--seed=4 --profile=msr --rounds=0 --ailing=1",
		"--seed=5 --profile=local --rounds=1 --tiny-steps",
		"--seed=6 --profile=local --local-parities=3 --rounds=2",
	} {
		t.Run(flags, func(t *testing.T) { runFaults(t, "--rate=50 "+flags) })
	}
}

func TestPromisesHoldUnderFaultsOfLedgers(t *testing.T) {
	runFaults(t, "--rate=50 --seed=9 --profile=local --rounds=2")
}

// Two cores cannot serve 50 requests a second and heal as well.
func TestPromisesHoldUnderFaultsAndALightLoad(t *testing.T) {
	runFaults(t, "--rate=10 --seed=7 --profile=local --rounds=1")
}

// The requests and faults that the runs above leave out, so that their seeds keep their schedules.
func TestPromisesHoldUnderCopiesMergesAndPartialFaults(t *testing.T) {
	labtest.Reserve(t)
	out, err := labtest.Regrow(t, faultsCommand(t, "--rate=50 --seed=8 --profile=local --rounds=0 --partial=2 --copies --merge")...)
	t.Logf("%s", out)
	if err != nil && strings.Contains(err.Error(), lab.ErrCannotHang.Error()) {
		t.Skip(err)
	} else if err != nil {
		t.Error(err)
	}
}

// faultsCommand keeps the seed that the flags have, except in a soak.
func faultsCommand(t *testing.T, flags string) []string {
	if labtest.RunSeed(t) != 0 {
		flags += fmt.Sprint(" --seed=", uint32(labtest.Seed(t)))
	}
	return append(strings.Fields("bench faults "+flags), "--dir", labtest.Folder(t))
}

func runFaults(t *testing.T, flags string) {
	labtest.Reserve(t)
	out, err := labtest.Regrow(t, faultsCommand(t, flags)...)
	t.Logf("%s", out)
	if err != nil {
		t.Error(err)
	}
}

// Here every stripe needs every node. The writes begin before anyone can know that one is dead, so only the wait for
// its answer keeps them from being acknowledged.
func TestNoWriteIsAcknowledgedWithoutItsLastFragment(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{
		"coded":  "--nodes-per-site=10 --copies-up-to=0",
		"copies": "--nodes-per-site=3 --fragments-per-site=3",
	} {
		t.Run(name, func(t *testing.T) {
			c := labtest.Start(t, strings.Fields("--sites=3 --profile=mbr "+flags)...)
			objects := load.Dataset("late", 1, 16<<20, load.Sizes{Large: 1 << 20, SmallShare: 0.5})
			c.Must(c.Clients.PutAll(t.Context(), objects, load.Batch{Workers: 8}).Err())

			nodes := c.Processes("node", "c")
			c.Must(syscall.Kill(nodes[len(nodes)-1].PID, syscall.SIGKILL))
			record := c.Clients.PutAll(t.Context(), objects, load.Batch{Workers: len(objects)})
			if n := len(record.Acknowledged()); n > 0 {
				t.Errorf("%d of %d writes were acknowledged with a node dead", n, len(objects))
			}
		})
	}
}
