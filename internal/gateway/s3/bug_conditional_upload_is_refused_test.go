package s3

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// minio-go sends an upload's condition at its start too.
func TestAnUploadMayBeginWithACondition(t *testing.T) {
	bug.Known(t, "conditional_upload_is_refused")
	start(t).want(200, "POST", "/k?uploads", nil, "If-None-Match", "*")
}
