package commands_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func runJSON(t *testing.T, result any, args ...string) {
	t.Helper()
	out, err := labtest.Regrow(t, append(args, "--json")...)
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(out, result); err != nil {
		t.Fatalf("%v in %s", err, out)
	}
}

func TestBenchHeal(t *testing.T) {
	labtest.Reserve(t)
	dir := t.TempDir()
	var got map[string]any
	runJSON(t, &got, "bench", "heal", "--scenario", "rack", "--profile", "mbr", "--data", "720MB", "--read-rate", "25",
		"--write-rate", "1", "--seed", "1", "--dir", dir)
	figure := func(name string) float64 {
		value, ok := got[name].(float64)
		if !ok {
			t.Errorf("no %s in %v", name, got)
		}
		return value
	}
	for _, name := range []string{"rebuilt_bytes", "same_site_per_rebuilt", "heal_seconds", "limit_seconds",
		"read_p99_quiet_ms", "read_p99_healing_ms", "optimum_per_rebuilt"} {
		if figure(name) <= 0 {
			t.Errorf("%s is %v", name, got[name])
		}
	}
	fixture.AtMost(t, "wrong and failed reads", figure("wrong_reads")+figure("failed_reads"), 0)
	fixture.AtMost(t, "the least time, over the time taken", figure("limit_seconds")/figure("heal_seconds"), 1)
	planned := figure("planned_per_rebuilt")
	fixture.AtMost(t, "cross-site bytes per byte rebuilt, under load", figure("cross_site_per_rebuilt"), 1.05*planned+0.02)
	if !labtest.Raced() { // the meter takes off an estimate for the clients, whose error grows with the time that the heal takes
		fixture.AtMost(t, "by how much that is below the plan", planned-figure("cross_site_per_rebuilt"), 0.05)
	}

	var lab struct {
		Processes []struct{ Name, State string }
	}
	runJSON(t, &lab, "lab", "ps", "--dir", dir)
	for _, p := range lab.Processes {
		if p.State != "stopped" {
			t.Errorf("%s is still %s", p.Name, p.State)
		}
	}
}

func TestBenchServe(t *testing.T) {
	c := labtest.Start(t)
	f := c.File()
	for _, target := range [][]string{
		{"--dir", c.Dir},
		{"--endpoint", f.Gateways[0].URL, "--access-key", f.AccessKey, "--secret-key", f.SecretKey, "--region", f.Region},
	} {
		var got bench.Served
		runJSON(t, &got, append([]string{"bench", "serve", "--preset", "mix", "--data", "16MB", "--bucket", labtest.Bucket,
			"--read-rate", "40", "--write-rate", "10", "--warmup", "0s", "--duration", "2s"}, target...)...)
		if got.Wrong+got.Failed > 0 || got.Reads.Bytes == 0 || got.Writes.Bytes == 0 || got.Get.Bytes < 16e6 {
			t.Errorf("%s: %+v", target[0], got)
		}
		if metered := got.Put.CrossSite != nil; metered != (target[0] == "--dir") {
			t.Errorf("%s: only a lab has a link meter, but got %v", target[0], got.Put.CrossSite)
		}
		if left, err := c.Clients[0].List(t.Context(), ""); err != nil || len(left) > 0 {
			t.Errorf("%s: left %d objects behind (%v)", target[0], len(left), err)
		}
	}
}

func TestDemo(t *testing.T) {
	labtest.Reserve(t)
	out, err := labtest.Regrow(t, "demo", "--data", "480MB")
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"0 failed, and 0 were wrong", "on the meter", "the optimum", "Reed-Solomon", "1.43×", "1.60×", tour(t)} {
		if !strings.Contains(string(out), want) {
			t.Errorf("no %q in:\n%s", want, out)
		}
	}
}
