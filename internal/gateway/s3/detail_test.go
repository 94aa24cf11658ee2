package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/logbook"
)

func TestAnEmptyVersionIDNamesNoVersion(t *testing.T) {
	f := startVersioned(t)
	f.setVersioning("Suspended")
	f.putVersion("/k", "current")
	if out := f.deleteVersions(root, "k", ""); len(out.Errors) != 1 || len(out.Deleted) != 0 {
		t.Errorf("the batch gave %+v", out)
	}
	f.want(400, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k?versionId=")
	f.holds("/k", []byte("current"))
}

func TestAListingDoesNotGoOnFromAVersionThatIsGone(t *testing.T) {
	f := startVersioned(t)
	older, marker, newer := f.putVersion("/k", ""), f.putVersion("/k", ""), f.putVersion("/k", "")
	next := f.putVersion("/next", "")
	f.deleteVersions(root, "k", marker)
	f.want(400, "GET", "?versions&key-marker=k&version-id-marker="+marker, nil)
	f.deleteVersions(root, "k", older, newer) // so that its place does not matter
	if page := f.want(200, "GET", "?versions&key-marker=k&version-id-marker="+marker, nil).body; !bytes.Contains(page, []byte(next)) {
		t.Errorf("the page is %s", page)
	}
}

func TestTheDatesOfVersionsAndMarkersGiveTheirOrder(t *testing.T) {
	f := startVersioned(t)
	const rounds = 5
	for range rounds {
		f.want(204, "DELETE", "/k", nil)
		f.putVersion("/k", "")
	}
	all, err := f.ListObjectVersions(t.Context(), &sdk.ListObjectVersionsInput{Bucket: new(bucket)})
	f.must(err)
	for i := range rounds {
		if version, marker := all.Versions[i].LastModified, all.DeleteMarkers[i].LastModified; !version.After(*marker) {
			t.Errorf("a version of %v has followed a marker of %v", version, marker)
		}
	}
}

func TestAKeyHasChangedSinceTheDateOfAVersionThatWasErased(t *testing.T) {
	f := startVersioned(t)
	old := &catalog.Object{Key: "k", Modified: time.Now().Add(-time.Hour)}
	f.must(f.catalog.Commit(t.Context(), bucket, old, catalog.Condition{}))
	bad := f.putVersion("/k", "bad")
	cached := f.want(200, "GET", "/k", nil).Header.Get("Last-Modified")
	f.want(204, "DELETE", "/k?versionId="+bad, nil)

	own := f.want(200, "HEAD", "/k", nil, "If-Modified-Since", cached).Header.Get("Last-Modified")
	f.want(412, "HEAD", "/k", nil, "If-Unmodified-Since", cached)
	f.want(304, "HEAD", "/k", nil, "If-Modified-Since", own)
	f.want(304, "HEAD", "/k", nil, "If-Modified-Since", time.Now().Add(time.Second).UTC().Format(http.TimeFormat))
	f.want(304, "HEAD", "/k?versionId="+old.VersionID, nil, "If-Modified-Since", cached)
}

func TestACompositeChecksumIsAnAttributeWithoutItsCount(t *testing.T) {
	f := start(t)
	part := sha256.Sum256([]byte("part"))
	whole := sha256.Sum256(part[:])
	upload, err := f.CreateMultipartUpload(t.Context(), &sdk.CreateMultipartUploadInput{
		Bucket: new(bucket), Key: new("k"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})
	f.must(err)
	path := "/k?uploadId=" + *upload.UploadId
	tag := f.want(200, "PUT", path+"&partNumber=1", []byte("part")).Header.Get("ETag")
	f.want(200, "POST", path, []byte("<C><Part><PartNumber>1</PartNumber><ETag>"+tag+"</ETag></Part></C>"))
	got := f.want(200, "GET", "/k?attributes", nil, "X-Amz-Object-Attributes", "Checksum").body
	if !bytes.Contains(got, []byte(">"+b64.EncodeToString(whole[:])+"<")) || !bytes.Contains(got, []byte("COMPOSITE")) {
		t.Errorf("the attributes are %s", got)
	}
}

func TestACopyCommitsOnlyOnTheBasisThatItStates(t *testing.T) {
	for meanwhile, status := range map[string]int{"nothing": 200, "the same bytes": 412, "a suspension": 409} {
		f := startVersioned(t)
		old := f.putVersion("/k", "old")
		f.putVersion("/k", "new")
		newest, err := f.catalog.Lookup(t.Context(), bucket, "k")
		f.must(err)
		f.archive.onWrite.Store(new(func() error {
			f.archive.onWrite.Store(nil)
			switch meanwhile {
			case "the same bytes":
				return f.catalog.Commit(t.Context(), bucket, &catalog.Object{Key: "k", MD5: newest.MD5}, catalog.Condition{})
			case "a suspension":
				return f.catalog.SetVersioning(t.Context(), bucket, catalog.Suspended)
			}
			return nil
		}))
		f.want(status, "PUT", "/k", nil, "X-Amz-Copy-Source", bucket+"/k?versionId="+old, catalog.NewestHeader, newest.Stamp())
	}
}

// The mark keeps a search for lost objects from bringing the version back, if its record was lost.
func TestEveryDeleteOfAVersionThatIsNotFoundLeavesAMark(t *testing.T) {
	f := start(t)
	limited := f.key(map[string]catalog.Access{bucket + "/in/": write})
	marks := func(key string, delete func(path string)) {
		t.Helper()
		lost := catalog.Found{Entry: catalog.Entry{Bucket: bucket, Object: &catalog.Object{Key: key}}, Began: time.Now()}
		before, err := f.catalog.Vacant(t.Context(), lost)
		f.must(err)
		delete("/" + key + "?versionId=" + unusedVersion)
		if after, err := f.catalog.Vacant(t.Context(), lost); !before || after || err != nil {
			t.Errorf("%s was free for a lost object: %t, and is: %t, %v", key, before, after, err)
		}
	}
	marks("unversioned", func(path string) { f.want(204, "DELETE", path, nil) })
	f.setVersioning("Enabled")
	marks("conditional", func(path string) { f.want(204, "DELETE", path, nil, "If-Match", "*") })
	marks("in/limited", func(path string) { f.answers(limited, 204, "DELETE "+path) })
}

func TestAWriteUnderWayEndsWithItsKey(t *testing.T) {
	f := start(t)
	key := f.key(map[string]catalog.Access{bucket: write})
	f.archive.onWrite.Store(new(func() error { return f.catalog.RevokeAccessKey(context.Background(), key.AccessKeyID) }))
	_, err := f.as(key).PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: bytes.NewReader([]byte("late"))})
	f.refused("InvalidAccessKeyId", err)
	f.want(404, "HEAD", "/k", nil)
}

func TestACopyThatFailsAfterItsAnswerHasBegunIsRecordedAsItsClientHearsIt(t *testing.T) {
	statuses := make(chan int, 10)
	f := start(t, func(o *Options) {
		o.Record = func(_ logbook.Kind, entries ...logbook.Entry) {
			if entries[0].Op == "CopyObject" {
				statuses <- entries[0].Status
			}
		}
	})
	f.putVersion("/k", "scene")
	begun := make(chan struct{})
	f.archive.onWrite.Store(new(func() error {
		<-begun
		return f.catalog.SetVersioning(t.Context(), bucket, catalog.Enabled)
	}))
	answer := f.awaitSpaces(f.Options().HTTPClient.Do(f.request("PUT", "/copy", nil, append(fromSDK, "X-Amz-Copy-Source", bucket+"/k")...)))
	close(begun)
	body, err := io.ReadAll(answer.Body)
	f.must(err)
	if status := <-statuses; status != 503 || !bytes.Contains(body, []byte("<Error>")) {
		t.Errorf("the log has %d for %s", status, body)
	}
}

func TestAKeyThatMayNotWritePartOfABucketCannotDeleteIt(t *testing.T) {
	f := startVersioned(t)
	f.answers(f.key(map[string]catalog.Access{bucket: write, bucket + "/raw/": read}), 403, "DELETE ")
	f.want(200, "HEAD", "", nil)
}

func TestADateThatTwoVersionsShareGetsNo304(t *testing.T) {
	f := startVersioned(t)
	second := time.Now().Add(-time.Hour).Truncate(time.Second)
	date := second.UTC().Format(http.TimeFormat)
	for i, want := range []int{304, 200} {
		o := &catalog.Object{Key: "k", Modified: second.Add(time.Duration(i) * time.Millisecond)}
		f.must(f.catalog.Commit(t.Context(), bucket, o, catalog.Condition{}))
		f.want(want, "HEAD", "/k", nil, "If-Modified-Since", date)
		f.want(304, "HEAD", "/k?versionId="+o.VersionID, nil, "If-Modified-Since", date)
		f.want(304, "HEAD", "/k", nil, "If-Modified-Since", second.Add(time.Second).UTC().Format(http.TimeFormat))
		f.want(200, "HEAD", "/k", nil, "If-Unmodified-Since", date)
	}
}
