package s3_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/undelete"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A request may fail while the cluster notices a fault, so each step can be repeated, and is. No answer may be wrong.
func TestAMistakeIsUndoneWhileNodesAndASiteFail(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.IdlesCheaply)...)
	const bucket, remote, odd = labtest.Bucket, "lab:" + labtest.Bucket, "a b+c/50% ü&=.txt"
	patiently := func(step func() (string, error)) (out string) {
		t.Helper()
		x.Eventually("", func() (err error) {
			if out, err = step(); err != nil && strings.Contains(err.Error(), "AssertionError") {
				t.Fatal(err)
			}
			return err
		})
		return out
	}
	aws := func(site int, args ...string) string {
		t.Helper()
		return patiently(func() (string, error) { return x.try(nil, "aws", append(args, "--endpoint-url", x.url(site))...) })
	}
	rclone := func(site int, args ...string) string {
		t.Helper()
		return patiently(func() (string, error) { return x.try(x.rcloneSettings(site), "rclone", args...) })
	}
	regrow := func(args ...string) string {
		t.Helper()
		return patiently(func() (string, error) { out, err := x.Try(args...); return string(out), err })
	}
	write := func(folder string, sizes map[string]int) {
		for name, size := range sizes {
			path := filepath.Join(x.home, folder, name)
			x.Must(os.MkdirAll(filepath.Dir(path), 0o700))
			x.Must(os.WriteFile(path, noise(size), 0o600))
		}
		aws(0, "s3", "cp", "--recursive", folder, s3URL+"in/")
	}

	aws(0, "s3api", "put-bucket-versioning", "--bucket", bucket, "--versioning-configuration", "Status=Enabled")
	write("good", map[string]int{"scene.tif": 9 << 20, odd: 100, "empty": 0, "tile": 300e3})
	asOf := x.afterEveryVersion().Format(time.RFC3339)

	victims := append(x.busiest(x.Sites[1], 1), x.busiest(x.Sites[2], 1)...)
	x.Lab("destroy", victims...)
	write("bad", map[string]int{"scene.tif": 1000, odd: 100})
	x.AwaitState("dead", victims...)
	x.Healed()
	x.Lab("cut", x.Sites[0]) // which commands try first
	aws(1, "s3", "rm", "--recursive", s3URL+"in/")
	if left := rclone(2, "ls", remote); left != "" {
		t.Fatalf("the delete left %s", left)
	}
	rclone(2, "copy", "--s3-version-at", asOf, remote+"/in", "then")
	x.same("good", "then")

	regrow("undelete", bucket+"/in/", "--as-of", asOf)
	aws(3, "s3", "cp", "--recursive", s3URL+"in/", "back")
	x.same("good", "back")
	script, err := filepath.Abs("testdata/boto3_versions.py")
	x.Must(err)
	patiently(func() (string, error) {
		return x.try(nil, "python3", script, x.url(3), bucket, fmt.Sprint(time.Now().UnixNano()))
	})

	x.Lab("join", x.Sites[0])
	var again undelete.Report
	x.Must(json.Unmarshal([]byte(regrow("undelete", bucket+"/in/", "--as-of", asOf, "--dry-run", "--json")), &again))
	if again.Unchanged != 4 || len(again.Changes) > 0 {
		t.Errorf("a second run finds %+v", again)
	}
	x.Eventually("a purge leaves no version", func() error {
		_, err := x.try(x.rcloneSettings(0), "rclone", "purge", remote+"/in") // which only adds markers if it cannot read the bucket's versioning
		if left := aws(1, "s3api", "list-object-versions", "--bucket", bucket, "--prefix", "in/"); strings.Contains(left, "VersionId") {
			return fmt.Errorf("it gave %v, and left %s", err, left)
		}
		return nil
	})
}

// afterEveryVersion waits for a whole second that is later than every version so far, and earlier than every one to come.
func (x tools) afterEveryVersion() (at time.Time) {
	fixture.EditCatalog(x.Cluster, func(c *catalog.Catalog) error {
		page, err := c.ListVersions(x.t.Context(), labtest.Bucket, catalog.Query{Limit: 1000})
		if err != nil {
			return err
		}
		for _, o := range page.Entries {
			if o.Modified.After(at) {
				at = o.Modified
			}
		}
		return nil
	})
	at = at.Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(at.Add(2 * time.Second))) // listings round dates down
	return at.UTC()
}
