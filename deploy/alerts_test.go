package deploy_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestPromtoolAcceptsTheConfigurationAndTheAlertsFire(t *testing.T) {
	for _, args := range [][]string{{"check", "config", "prometheus.yml"}, {"test", "rules", "alerts_test.yml"}} {
		if out, err := exec.Command("promtool", args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v, which test/run installs: %v\n%s", args, err, out)
		}
	}
}

func TestEveryAlertHasATestAndARunbookEntry(t *testing.T) {
	read := func(path string) string {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	rules, tests, runbook := read("alerts.yml"), read("alerts_test.yml"), read("../docs/runbook.md")
	alerts := regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(rules, -1)
	if entries := strings.Count(runbook, "\n## Regrow"); entries != len(alerts) || entries == 0 {
		t.Errorf("%d alerts, and %d entries in the runbook", len(alerts), entries)
	}
	for _, match := range alerts {
		name := match[1]
		if !strings.Contains(tests, "alertname: "+name+"\n") {
			t.Errorf("%s has no test", name)
		}
		if !strings.Contains(runbook, "\n## "+name+"\n") || !strings.Contains(rules, "runbook.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s has no entry in the runbook, or no link to it", name)
		}
	}
}
