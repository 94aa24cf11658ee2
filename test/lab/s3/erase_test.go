package s3_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheManualsWayToEraseOldVersionsCanBeStoppedAnywhere(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.IdlesCheaply)...)
	page, err := os.ReadFile("../../../docs/versions.md")
	x.Must(err)
	_, script, _ := strings.Cut(string(page), "```python\n")
	script, _, _ = strings.Cut(script, "```")
	driver, err := filepath.Abs("testdata/boto3_stopped_erasing.py")
	x.Must(err)
	x.run(nil, "python3", driver, x.url(0), labtest.Bucket, script)
}
