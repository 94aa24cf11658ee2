package s3

import (
	"slices"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// XML 1.0 cannot hold most control characters, and a key may. A listing that was not asked to encode its keys may then
// fail, at either end, as it does with S3. It must not give other names, nor a marker that passes over keys.
func TestAListingWithoutAnEncodingGivesTheTrueKeysOrFails(t *testing.T) {
	bug.Known(t, "listing_mangles_keys")
	f := start(t)
	keys := []string{"scene\x01", "scene-1", "scene-2", "scene/3", "z"}
	for _, key := range keys {
		f.must(second(f.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: &key})))
	}
	list := func(pageSize int32) (got []string, _ error) {
		in := &sdk.ListObjectsInput{Bucket: new(bucket), MaxKeys: &pageSize}
		for {
			page, err := f.ListObjects(t.Context(), in)
			if err != nil {
				return nil, err
			}
			for _, o := range page.Contents {
				got = append(got, *o.Key)
			}
			if in.Marker = page.NextMarker; !*page.IsTruncated {
				return got, nil
			}
		}
	}
	for _, pageSize := range []int32{1000, 1} {
		if got, err := list(pageSize); err == nil && !slices.Equal(got, keys) {
			t.Errorf("in pages of %d, the bucket is listed as %+q, but it holds %+q", pageSize, got, keys)
		}
	}
}
