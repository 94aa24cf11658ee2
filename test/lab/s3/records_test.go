package s3_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAnImageFromTheCLIKeeps700BytesAndIsStillFreed(t *testing.T) {
	x := startTools(t, "--audit-every", "1s", "--abandon-after", "4s", "--grace-period", "1s")
	url := func(i int) string { return fmt.Sprintf("s3://%s/"+fixture.SceneKey, labtest.Bucket, i) }
	image := noise(60e6)
	x.Must(os.WriteFile(filepath.Join(x.home, "image.tif"), image, 0o600))
	// On a busy machine the parts come apart, and share fewer stripes. And a node may be so late that a stripe is written again.
	fixture.KeepsLittle(t, x.Cluster, 700, fixture.PastTheLog, func(i int) { x.aws(0, "s3", "cp", "--quiet", "image.tif", url(i)) })

	time.Sleep(4 * time.Second) // until the audit takes them in
	site := func(s *report.Status) report.Site { return labtest.Site(s, "a") }
	before := site(x.Status())
	x.Await("more audits", func(s *report.Status) bool { return site(s).Audit.Passes > before.Audit.Passes+2 })
	for i := range fixture.Scenes - 1 {
		x.aws(0, "s3", "rm", url(i))
	}
	x.Await("the deleted are freed", func(s *report.Status) bool { return site(s).Used < before.Used/2 && len(s.Problems) == 0 })
	x.aws(1, "s3", "cp", "--quiet", url(fixture.Scenes-1), "copy.tif")
	if got, err := os.ReadFile(filepath.Join(x.home, "copy.tif")); err != nil || string(got) != string(image) {
		t.Fatalf("the last image came back changed; error %v", err)
	}
}
