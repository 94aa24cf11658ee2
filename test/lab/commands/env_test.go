package commands_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

func TestLabEnvPointsCommandsAtTheLab(t *testing.T) {
	c := labtest.Start(t)
	c.Healed()
	shell := func(script string) string {
		cmd := exec.Command("sh", "-c", "unset REGROW_CLUSTER; "+script, labtest.Binary(t), c.Dir)
		cmd.Dir = t.TempDir()
		out, _ := cmd.CombinedOutput()
		return string(out)
	}
	if out := shell(`"$0" status`); !strings.Contains(out, "name a lab with --dir") || strings.Contains(out, "regrow init") {
		t.Errorf("with no cluster named: %s", out)
	}
	if out := shell(`eval "$("$0" lab env --dir "$1")" && "$0" status`); !strings.Contains(out, "Profile local") {
		t.Errorf("after lab env: %s", out)
	}
}
