package s3_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

// startCurrentTools is startTools for the clients that test/install-clients has installed.
func startCurrentTools(t *testing.T) tools {
	cache, _ := os.UserCacheDir()
	bin := filepath.Join(cache, "regrow/clients/bin")
	if _, err := os.Stat(bin); err != nil {
		t.Skipf("%v; test/install-clients needs micromamba", err)
	}
	x := startTools(t)
	x.bin = bin
	return x
}

func TestCurrentRclone(t *testing.T) {
	x := startCurrentTools(t)
	x.Note("%s", x.run(nil, "rclone", "--version"))
	x.useRclone()
}

func TestCurrentAWSCLI(t *testing.T) {
	x := startCurrentTools(t)
	x.Note("%s", x.run(nil, "aws", "--version"))
	x.aws(0, "s3", "mb", "s3://second")
	x.aws(0, "s3", "sync", x.folder("in"), s3URL+"a", "--metadata", "by=ana")
	if out := x.aws(1, "s3", "sync", "in", s3URL+"a"); out != "" {
		t.Errorf("a second sync found work to do:\n%s", out)
	}
	x.aws(1, "s3", "sync", s3URL+"a", s3URL+"b")
	x.aws(2, "s3", "cp", "--recursive", "--copy-props", "all", s3URL+"b", s3URL+"c")
	x.aws(3, "s3", "mv", "--recursive", s3URL+"c", "s3://second")
	for _, name := range []string{"scene.tif", "x/y/z/one"} {
		x.aws(0, "s3", "cp", "--no-overwrite", "in/"+name, "s3://second/empty")
		x.aws(0, "s3", "cp", "--no-overwrite", s3URL+"a/"+name, "s3://second/empty")
		if by := x.aws(1, "s3api", "head-object", "--bucket", "second", "--key", name, "--query", "Metadata.by"); by != `"ana"` {
			t.Errorf("the copy of %s is by %s", name, by)
		}
	}
	x.aws(0, "s3", "sync", "s3://second", "out")
	x.same("in", "out")

	// It learns the region from the refusal, and keeps its endpoint.
	x.aws(1, "--region", "ap-south-1", "s3api", "head-object", "--bucket", labtest.Bucket, "--key", "a/empty")
	if out := x.aws(2, "s3", "ls", "--bucket-region", x.key.Region); !strings.Contains(out, "second") {
		t.Errorf("the buckets are:\n%s", out)
	}
	x.aws(2, "s3", "rb", "--force", "s3://second")
	x.aws(3, "s3", "rm", "--recursive", s3URL)
	x.empty()
}
