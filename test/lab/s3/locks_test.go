package s3_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
)

func TestRealClientsUseLocksAndTags(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.IdlesCheaply)...)
	api := func(site int, verb string, args ...string) string {
		t.Helper()
		return x.aws(site, append([]string{"s3api", verb, "--bucket", "records", "--output", "text"}, args...)...)
	}
	api(0, "create-bucket", "--object-lock-enabled-for-bucket")
	api(0, "put-object-lock-configuration", "--object-lock-configuration",
		`{"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 30}}}`)
	script, err := filepath.Abs("testdata/boto3_locks.py")
	x.Must(err)
	x.run(nil, "python3", script, x.url(1), "records")

	x.aws(2, "s3", "cp", "s3://records/scene", "s3://records/copy") // in parts, so the client copies the tags
	if tags := api(3, "get-object-tagging", "--key", "copy", "--query", "TagSet"); tags != "checked\tyes + no" {
		t.Errorf("the copy has the tags %q", tags)
	}
	id := api(3, "head-object", "--key", "copy", "--query", "VersionId")
	api(3, "put-object-retention", "--key", "copy", "--bypass-governance-retention", "--retention", "Mode=COMPLIANCE,RetainUntilDate=2134-01-01T00:00:00Z")
	_, err = x.try(nil, "aws", "--endpoint-url", x.url(0), "s3api", "delete-object", "--bucket", "records", "--key", "copy",
		"--version-id", id, "--bypass-governance-retention")
	if err == nil || !strings.Contains(err.Error(), "compliance mode until 2134") {
		t.Errorf("its delete gives %v", err)
	}
	if list := string(x.Run("bucket", "list")); !strings.Contains(list, "under Object Lock") {
		t.Errorf("the buckets are %s", list)
	}
	x.Run("bucket", "release-holds", "records", "--yes")
}
