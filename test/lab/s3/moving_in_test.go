package s3_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

// The guide's own lines are run, with another bucket of the lab as the old store.
func TestTheGuideToMovingInFindsAndMendsASpoiltMultipartObject(t *testing.T) {
	x := startTools(t)
	guide, err := os.ReadFile("../../../docs/moving-in.md")
	x.Must(err)
	line := func(pattern string) string {
		found := regexp.MustCompile(`(?m)^ +(rclone ` + pattern + `)$`).FindSubmatch(guide)
		if found == nil {
			t.Fatalf("the guide has no line like %s", pattern)
		}
		return strings.NewReplacer("old:imagery", "lab:"+labtest.Bucket, "regrow:imagery", "lab:imagery").Replace(string(found[1]))
	}
	sh := func(script string) { x.run(x.rcloneSettings(0), "bash", "-ec", script) }
	scene := bytes.Repeat([]byte("pixels"), 2e6)
	upload := func(bucket string) {
		x.Must(os.WriteFile(filepath.Join(x.home, "scene"), scene, 0o600))
		sh("touch -d 2020-01-01 scene; rclone copyto --ignore-times --s3-disable-checksum scene 'lab:" + bucket + "/#a scene'")
	}
	upload(labtest.Bucket)
	sh(line("mkdir .*") + "\n" + line("copy .*--progress") + "\n" + line("check .*"))

	scene[len(scene)/2]++
	upload("imagery")
	sh("if " + line("check .*") + "; then echo the check passes a spoilt object; exit 1; fi")
	sh(line("copy .*differ.txt") + "\n" + line("check .*"))
}
