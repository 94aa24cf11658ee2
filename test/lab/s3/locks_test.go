package s3_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
)

func TestRealClientsUseLocksTagsAndEvents(t *testing.T) {
	var posted sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		posted.Store(string(body), true)
	}))
	defer receiver.Close()
	x := startTools(t, append(strings.Fields(fixture.IdlesCheaply), "--webhook", "scenes="+receiver.URL+"/in?a=1,2")...)
	api := func(site int, verb string, args ...string) string {
		t.Helper()
		return x.aws(site, append([]string{"s3api", verb, "--bucket", "records", "--output", "text"}, args...)...)
	}
	api(0, "create-bucket", "--object-lock-enabled-for-bucket")
	api(0, "put-object-lock-configuration", "--object-lock-configuration",
		`{"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 30}}}`)
	api(0, "put-bucket-notification-configuration", "--notification-configuration", `{"QueueConfigurations": [{
		"QueueArn": "arn:regrow:sqs::scenes:webhook", "Events": ["s3:ObjectCreated:*"], "Filter": {"Key": {"FilterRules": [{"Name": "suffix", "Value": "py"}]}}}]}`)
	script, err := filepath.Abs("testdata/boto3_locks.py")
	x.Must(err)
	x.run(nil, "python3", script, x.url(1), "records")

	x.aws(2, "s3", "cp", "s3://records/scene", "s3://records/copy") // in parts, so the client copies the tags
	if tags := api(3, "get-object-tagging", "--key", "copy", "--query", "TagSet"); tags != "checked\tyes + no" {
		t.Errorf("the copy has the tags %q", tags)
	}
	id := api(3, "head-object", "--key", "copy", "--query", "VersionId")
	x.Eventually("the copy is announced", func() error {
		for body := range posted.Range {
			if !strings.Contains(body.(string), `"versionId":"`+id) || !strings.Contains(body.(string), "ObjectCreated:CompleteMultipartUpload") {
				t.Errorf("the webhook got %s", body)
			}
			return nil
		}
		return errors.New("nothing was posted")
	})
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
