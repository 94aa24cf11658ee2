package deploy_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// ProtectSystem=strict makes all but a unit's own state folder read-only. The cluster file offers another folder for
// the gateways' backups, so either the unit must open that, or the operator must be told how to.
func TestTheGatewaysUnitCanWriteToTheFolderThatIsOfferedForBackups(t *testing.T) {
	bug.Known(t, "backups_dir_is_read_only")
	read := func(paths ...string) (text string) {
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			text += string(data)
		}
		return text
	}
	unit := read("systemd/regrow-gateway@.service")
	offered := regexp.MustCompile(`(?m)^\s*#? *dir: (/\S+)`).FindStringSubmatch(read("cluster.yaml"))
	if offered == nil || !strings.Contains(unit, "\nProtectSystem=strict") {
		return
	}
	opened := regexp.MustCompile(`(?m)^ReadWritePaths=.*` + regexp.QuoteMeta(offered[1])).MatchString(unit)
	told := strings.Contains(read("cluster.yaml", "README.md", "../docs/recovery.md", "../docs/operations.md"), "ReadWritePaths")
	if !opened && !told {
		t.Errorf("under its unit a gateway cannot write to %s, and no document says so", offered[1])
	}
}
