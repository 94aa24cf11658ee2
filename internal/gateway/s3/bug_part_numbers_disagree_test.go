package s3

import (
	"fmt"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// An upload may leave gaps between its part numbers. However the object's parts are numbered afterwards, the
// attributes and a GET must mean the same part by a number.
func TestAttributesAndReadsNumberThePartsAlike(t *testing.T) {
	bug.Known(t, "part_numbers_disagree")
	f := start(t)
	u := f.createUpload("k", "", "")
	u.put(2, random(minPartBytes))
	u.put(3, random(minPartBytes+1))
	u.put(7, random(10))
	f.must(second(u.complete()))

	attributes, err := f.GetObjectAttributes(t.Context(), &sdk.GetObjectAttributesInput{
		Bucket: new(bucket), Key: new("k"), ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts},
	})
	f.must(err)
	for _, p := range attributes.ObjectParts.Parts {
		got := f.send(f.request("GET", fmt.Sprint("/k?partNumber=", *p.PartNumber), nil))
		if got.StatusCode != 206 || int64(len(got.body)) != *p.Size {
			t.Errorf("part %d is said to have %d bytes, and a GET of it gives %s with %d", *p.PartNumber, *p.Size, got.Status, len(got.body))
		}
	}
}
