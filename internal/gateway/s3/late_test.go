package s3

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// A change that is on its way applies only to the record that it saw.
func TestARepeatedCompletionWritesItsRecordAnew(t *testing.T) {
	f := start(t)
	upload := "/k?uploadId=" + f.beginUpload(root, "k")
	tag := f.want(200, "PUT", upload+"&partNumber=1", []byte("scene")).Header.Get("ETag")
	manifest := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", tag)
	f.want(200, "POST", upload, manifest)
	first, err := f.catalog.Lookup(t.Context(), bucket, "k")
	f.must(err)
	f.want(200, "POST", upload, manifest)
	if now, err := f.catalog.Lookup(t.Context(), bucket, "k"); err != nil || !now.Relocates(first) {
		t.Errorf("%+v has become %+v, %v", first, now, err)
	}
	f.holds("/k", []byte("scene"))
}

// Somebody may delete the bucket as soon as a batch has emptied it.
func TestABatchIsRefusedAsAWholeOnlyIfItHasDeletedNothing(t *testing.T) {
	for _, c := range []struct{ first, want error }{
		{catalog.ErrNoSuchBucket, catalog.ErrNoSuchBucket}, {errAccessDenied, catalog.ErrNoSuchBucket}, {nil, nil}, {catalog.ErrUnknown, nil},
	} {
		if got := refusalOfBatch([]error{c.first, catalog.ErrNoSuchBucket}); got != c.want {
			t.Errorf("after %v for its first key it gets %v", c.first, got)
		}
	}
}
