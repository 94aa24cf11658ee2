package s3

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestListingsAgreeAtEveryPageSize(t *testing.T) {
	f := start(t)
	for _, key := range []string{"a", "d/1", "d/a b+\x01", "d/e/1", "d/e/2", "d/f/1", "d/z", "e"} {
		f.must(second(f.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: &key})))
	}
	want := []string{"d/1", "d/a b+\x01", "d/e/", "d/f/", "d/z"}
	for limit := int32(1); limit <= 6; limit++ {
		var got []string
		add := func(objects []types.Object, prefixes []types.CommonPrefix) {
			for _, o := range objects {
				prefixes = append(prefixes, types.CommonPrefix{Prefix: o.Key})
			}
			if len(prefixes) > int(limit) {
				t.Errorf("%d entries on a page of %d", len(prefixes), limit)
			}
			for _, p := range prefixes {
				name, _ := url.QueryUnescape(*p.Prefix)
				got = append(got, name)
			}
		}
		check := func(version string) {
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("%s, pages of %d: %q", version, limit, got)
			}
			got = nil
		}

		for pages := sdk.NewListObjectsV2Paginator(f, &sdk.ListObjectsV2Input{
			Bucket: new(bucket), Prefix: new("d/"), Delimiter: new("/"), MaxKeys: &limit, EncodingType: "url",
		}); pages.HasMorePages(); {
			page, err := pages.NextPage(t.Context())
			f.must(err)
			add(page.Contents, page.CommonPrefixes)
		}
		check("V2")

		for marker := ""; ; {
			page, err := f.ListObjects(t.Context(), &sdk.ListObjectsInput{
				Bucket: new(bucket), Prefix: new("d/"), Delimiter: new("/"), MaxKeys: &limit, EncodingType: "url",
				Marker: &marker,
			})
			f.must(err)
			if add(page.Contents, page.CommonPrefixes); !*page.IsTruncated {
				break
			}
			marker, _ = url.QueryUnescape(*page.NextMarker)
		}
		check("V1")
	}
	f.want(400, "GET", "?max-keys=-1", nil)
	f.want(400, "GET", "?list-type=2&continuation-token=*", nil)
}

func TestListUploads(t *testing.T) {
	f := start(t)
	var want, got []string
	for _, key := range []string{"a", "a", "a", "b"} {
		want = append(want, key+" "+f.createUpload(key, "", "").id)
	}
	for pages := sdk.NewListMultipartUploadsPaginator(f, &sdk.ListMultipartUploadsInput{
		Bucket: new(bucket), MaxUploads: new(int32(2)),
	}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		f.must(err)
		for _, u := range page.Uploads {
			got = append(got, *u.Key+" "+*u.UploadId)
		}
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestBuckets(t *testing.T) {
	f := start(t)
	create := func(name string) error {
		return second(f.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: &name}))
	}
	f.must(create("healthz"))
	f.refused("BucketAlreadyOwnedByYou", create("healthz"))
	f.refused("InvalidBucketName", create("No_Such"))
	f.must(second(f.ListObjectsV2(t.Context(), &sdk.ListObjectsV2Input{Bucket: new("healthz")})))
	page, err := f.ListBuckets(t.Context(), &sdk.ListBucketsInput{MaxBuckets: new(int32(1))})
	f.must(err)
	page, err = f.ListBuckets(t.Context(), &sdk.ListBucketsInput{ContinuationToken: page.ContinuationToken})
	if f.must(err); len(page.Buckets) != 1 || *page.Buckets[0].Name != bucket {
		t.Errorf("the second page holds %d buckets", len(page.Buckets))
	}
	f.want(204, "DELETE", "", nil)
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		if r := f.want(404, method, "/k", nil); r.code != "NoSuchBucket" {
			t.Errorf("%s: %s", method, r.code)
		}
	}
}

// XML 1.0 cannot hold most control characters, and a key may. A listing that was not asked to encode its keys may then
// fail, at either end, as it does with S3. It must not give other names, nor a marker that passes over keys.
func TestAListingWithoutAnEncodingGivesTheTrueKeysOrFails(t *testing.T) {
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

func TestNoAnswerGivesAKeyAnotherName(t *testing.T) {
	f := start(t)
	const key, written = "a\x01<\uffff/b", "a&#x1;&lt;&#xffff;/"
	u := f.createUpload(key, "", "")
	u.put(1, []byte("x"))
	f.must(second(u.complete()))
	f.createUpload(key, "", "")
	f.want(200, "PUT", "/z", nil)
	for _, query := range []string{"max-keys=1", "list-type=2", "versions&max-keys=1", "uploads", "delimiter=%2F&max-keys=1"} {
		if got := string(f.want(200, "GET", "?"+query, nil).body); !strings.Contains(got, written) || strings.Contains(got, "\ufffd") {
			t.Errorf("?%s gives %s", query, got)
		}
	}
	f.want(400, "GET", "?delimiter=%EF", nil)
}

// Some clients decode it, and ask for the next page by it. Others take it as it is.
func TestThePrefixOfAListingSurvivesDecoding(t *testing.T) {
	f := start(t)
	for prefix, want := range map[string]string{
		"a+b/": "a%2Bb/", "hour=08%3A00/": "hour%3D08%253A00/", "\xc3": "%C3", "\x01": "%01", "é a=b/\n": "é a=b/\n",
	} {
		page, err := f.ListObjects(t.Context(), &sdk.ListObjectsInput{Bucket: new(bucket), Prefix: &prefix, EncodingType: "url"})
		if f.must(err); *page.Prefix != want {
			t.Errorf("%q came back as %q, want %q", prefix, *page.Prefix, want)
		}
	}
}
