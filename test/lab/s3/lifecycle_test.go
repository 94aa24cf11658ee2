package s3_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
)

func TestARuleIsTriedAndThenRemovesOldVersions(t *testing.T) {
	x := startTools(t, append(strings.Fields(fixture.IdlesCheaply), "--lifecycle-day", "2s")...)
	api := func(verb string, args ...string) string {
		t.Helper()
		return x.aws(0, append([]string{"s3api", verb, "--bucket", "scenes", "--output", "text"}, args...)...)
	}
	script, err := filepath.Abs("testdata/boto3_lifecycle.py")
	x.Must(err)
	x.run(nil, "python3", script, x.url(1), "scenes")

	if _, err := x.Try("bucket", "lifecycle", "scenes"); err == nil || !strings.Contains(err.Error(), "old versions") {
		t.Errorf("with every rule disabled, the preview gives %v", err)
	}
	preview := strings.Join(strings.Fields(string(x.Run("bucket", "lifecycle", "scenes", "--rule", "old versions", "--in-days", "2"))), " ")
	if !strings.Contains(preview, `"old versions" old version 2 3 B`) || !strings.Contains(preview, `"raw/scene" old version`) {
		t.Errorf("the preview is %s", preview)
	}
	api("put-bucket-lifecycle-configuration", "--lifecycle-configuration",
		`{"Rules": [{"ID": "old versions", "Status": "Enabled", "Filter": {"Prefix": "raw/"}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}]}`)
	x.Eventually("the old versions gone, and logged", func() error {
		sizes := strings.Join(strings.Fields(api("list-object-versions", "--query", "Versions[].Size")), " ")
		if log := string(x.Run("log", "access", "scenes/raw/", "--changes")); sizes != "3 2 1 3" || !strings.Contains(log, "rule old versions") {
			return fmt.Errorf("the sizes are %s, and the log has %s", sizes, log)
		}
		return nil
	})
	api("delete-bucket-lifecycle")
}
