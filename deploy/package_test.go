package deploy_test

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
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
	if len(units) != 7 {
		t.Fatalf("it has the units %v", units)
	}
	output(t, "sh", "-c", "cp -r /usr/lib/systemd/system/*.target "+root+"/usr/lib/systemd/system")
	// It only warns of a setting that it does not know.
	if warnings := output(t, append([]string{"systemd-analyze", "verify", "--root", root}, units...)...); warnings != "" {
		t.Error(warnings)
	}
}
