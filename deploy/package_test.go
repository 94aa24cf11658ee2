package deploy_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/release"
)

func output(t *testing.T, command ...string) string {
	t.Helper()
	out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, out)
	}
	return strings.TrimSpace(string(out))
}

func TestThePackageHasThisReleaseAndUnitsThatSystemdAccepts(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("this needs systemd, which test/run installs")
	}
	root := t.TempDir()
	output(t, "env", "CGO_ENABLED=1", "GOFLAGS=-trimpath=false", "debian/build", root) // as the other tests compile it
	packages, _ := filepath.Glob(filepath.Join(root, "regrow_"+release.Version+"_*.deb"))
	if len(packages) != 1 {
		t.Fatalf("no package is of version %s; CHANGELOG.md must begin with it", release.Version)
	}
	output(t, "dpkg-deb", "--extract", packages[0], root)
	var says struct{ Version, Commit string }
	if err := json.Unmarshal([]byte(output(t, root+"/usr/bin/regrow", "version", "--json")), &says); err != nil || says.Version != release.Version || says.Commit == "" {
		t.Errorf("it says %+v: %v", says, err)
	}

	units, _ := filepath.Glob(root + "/usr/lib/systemd/system/*.service")
	if len(units) != 6 {
		t.Fatalf("it has the units %v", units)
	}
	output(t, "sh", "-c", "cp -r /usr/lib/systemd/system/*.target "+root+"/usr/lib/systemd/system")
	// It only warns of a setting that it does not know.
	if warnings := output(t, append([]string{"systemd-analyze", "verify", "--root", root}, units...)...); warnings != "" {
		t.Error(warnings)
	}
}

// ProtectSystem=strict makes all but a unit's own state folder read-only. The cluster file offers another folder for
// the gateways' backups, so either the unit must open that, or the operator must be told how to.
func TestTheGatewaysUnitCanWriteToTheFolderThatIsOfferedForBackups(t *testing.T) {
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
