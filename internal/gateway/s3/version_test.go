package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

const unusedVersion = "00000000000000000000000000000001"

func versioningXML(elements string) []byte {
	return []byte("<VersioningConfiguration>" + elements + "</VersioningConfiguration>")
}

func (f *fixture) setVersioning(status string) {
	f.Helper()
	f.want(200, "PUT", "?versioning", versioningXML("<Status>"+status+"</Status>"))
}

func startVersioned(t *testing.T) *fixture {
	f := start(t)
	f.setVersioning("Enabled")
	return f
}

func (r reply) version() string { return r.Header.Get(versionHeader) }

func (f *fixture) putVersion(path, text string) string {
	f.Helper()
	return f.want(200, "PUT", path, []byte(text)).version()
}

// says demands headers, given as name, value, name, value...
func (f *fixture) says(r reply, headers ...string) {
	f.Helper()
	for pair := range slices.Chunk(headers, 2) {
		if got := r.Header.Get(pair[0]); got != pair[1] {
			f.Errorf("%s is %q, want %q", pair[0], got, pair[1])
		}
	}
}

func (f *fixture) keyWith(grants map[string]catalog.Access) aws.Credentials {
	key := catalog.NewAccessKey("", grants)
	f.must(f.catalog.CreateAccessKey(f.Context(), key))
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

func (f *fixture) deleteVersions(as aws.Credentials, key string, ids ...string) *sdk.DeleteObjectsOutput {
	batch := new(types.Delete)
	for _, id := range ids {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: &key, VersionId: &id})
	}
	out, err := f.as(as).DeleteObjects(f.Context(), &sdk.DeleteObjectsInput{Bucket: new(bucket), Delete: batch})
	f.must(err)
	return out
}

func TestVersioningIsSetOrRefusedWhole(t *testing.T) {
	f := start(t)
	is := func(want types.BucketVersioningStatus) {
		t.Helper()
		got, err := f.GetBucketVersioning(t.Context(), &sdk.GetBucketVersioningInput{Bucket: new(bucket)})
		if f.must(err); got.Status != want {
			t.Fatalf("versioning is %q, want %q", got.Status, want)
		}
	}
	for elements, status := range map[string]int{
		"": 400, "<Status>Off</Status>": 400,
		"<Status>Enabled</Status><MfaDelete>Enabled</MfaDelete>":                          501,
		"<Status>Enabled</Status><ExcludedPrefixes><Prefix>a</Prefix></ExcludedPrefixes>": 501,
	} {
		f.want(status, "PUT", "?versioning", versioningXML(elements))
	}
	is("")
	f.want(200, "PUT", "?versioning", versioningXML("<MfaDelete>Disabled</MfaDelete><Status>Enabled</Status>"))
	is("Enabled")
	f.setVersioning("Suspended")
	is("Suspended")
	f.must(f.catalog.CreateBucket(t.Context(), bucket+"-once", true))
	f.want(409, "PUT", "-once?versioning", versioningXML("<Status>Enabled</Status>"))
}

func TestEachVersionIsReadAndDeletedByItsID(t *testing.T) {
	f := start(t)
	f.says(f.want(200, "PUT", "/k", []byte("before")), versionHeader, "")
	f.says(f.want(200, "GET", "/k", nil), versionHeader, "")
	f.want(204, "DELETE", "/k?versionId="+unusedVersion, nil)
	f.setVersioning("Enabled")
	f.says(f.want(200, "GET", "/k", nil), versionHeader, "null")
	one, two := f.putVersion("/k", "one"), f.putVersion("/k", "second")
	deleted := f.want(204, "DELETE", "/k", nil)
	marker := deleted.version()
	f.says(deleted, markerHeader, "true")

	for id, text := range map[string]string{"null": "before", one: "one", two: "second"} {
		f.holds("/k?versionId="+id, []byte(text))
		f.says(f.want(200, "HEAD", "/k?versionId="+id, nil), versionHeader, id, "Content-Length", fmt.Sprint(len(text)))
		f.says(f.want(200, "GET", "/k?attributes&versionId="+id, nil, "X-Amz-Object-Attributes", "ObjectSize"), versionHeader, id)
	}
	for _, method := range []string{"GET", "HEAD"} {
		f.says(f.want(404, method, "/k", nil), markerHeader, "true", versionHeader, marker)
		f.says(f.want(405, method, "/k?versionId="+marker, nil), markerHeader, "true", "Allow", "DELETE")
		f.says(f.want(404, method, "/never", nil), markerHeader, "")
	}
	if r := f.want(404, "GET", "/other?versionId="+one, nil); r.code != "NoSuchVersion" {
		t.Errorf("another key's version: %s", r.code)
	}
	f.answers(root, 400, "GET /k?versionId=7", "DELETE /k?versionId=7", "DELETE /k?versionId=", "DELETE /k?versionId=at-1")
	f.want(409, "DELETE", "", nil)

	f.says(f.want(204, "DELETE", "/k?versionId="+marker, nil), markerHeader, "true", versionHeader, marker)
	f.holds("/k", []byte("second"))
	f.want(412, "DELETE", "/k?versionId="+two, nil, "If-Match", "other")
	f.says(f.want(204, "DELETE", "/k?versionId="+two, nil), markerHeader, "", versionHeader, two)
	f.want(204, "DELETE", "/k?versionId="+two, nil, "If-Match", "other")
	f.holds("/k", []byte("one"))

	f.setVersioning("Suspended")
	f.says(f.want(200, "PUT", "/k", []byte("after")), versionHeader, "")
	f.holds("/k?versionId=null", []byte("after"))
	plain, err := f.deleteBatch(root, "k")
	f.must(err)
	if d := plain.Deleted[0]; !aws.ToBool(d.DeleteMarker) || aws.ToString(d.DeleteMarkerVersionId) != "null" {
		t.Errorf("a batch's marker: %+v", d)
	}
	f.deleteVersions(root, "k", "null", one, two)
	f.want(204, "DELETE", "", nil)
}

func TestAnOldVersionIsCopied(t *testing.T) {
	f := start(t)
	f.putVersion("/k", "before")
	f.setVersioning("Enabled")
	one := f.putVersion("/k", "one")
	marker := f.want(204, "DELETE", "/k", nil).version()
	const source = "X-Amz-Copy-Source"
	f.want(404, "PUT", "/copy", nil, source, bucket+"/k")
	f.want(400, "PUT", "/copy", nil, source, bucket+"/k?versionId="+marker)
	for id, text := range map[string]string{"null": "before", one: "one"} {
		copied := f.want(200, "PUT", "/k", nil, source, bucket+"/k?versionId="+id)
		f.says(copied, sourceVersionHeader, id)
		for _, path := range []string{"/k", "/k?versionId=" + id, "/k?versionId=" + copied.version()} {
			f.holds(path, []byte(text))
		}
	}

	upload := "/up?uploadId=" + f.beginUpload(root, "up")
	f.says(f.want(200, "PUT", upload+"&partNumber=1", nil, source, bucket+"/k?versionId="+one), sourceVersionHeader, one)
	parts := onePart(f.want(200, "HEAD", "/k?versionId="+one, nil))
	completed := f.want(200, "POST", upload, parts).version()
	f.putVersion("/up", "later")
	f.says(f.want(200, "POST", upload, parts), versionHeader, completed) // as if the first answer was lost
	f.holds("/up?versionId="+completed, []byte("one"))
	f.holds("/up", []byte("later"))
}

func onePart(tagged reply) []byte {
	return []byte("<C><Part><PartNumber>1</PartNumber><ETag>" + tagged.Header.Get("ETag") + "</ETag></Part></C>")
}

func TestACopyOfANullVersionOntoItselfUndoesNoWrite(t *testing.T) {
	f := start(t)
	for _, suspend := range []bool{false, true} {
		if suspend {
			f.setVersioning("Suspended")
		}
		f.putVersion("/k", "old")
		f.archive.onWrite.Store(new(func() error {
			f.archive.onWrite.Store(nil)
			return second(f.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader("new")}))
		}))
		f.want(200, "PUT", "/k", nil, "X-Amz-Copy-Source", bucket+"/k?versionId=null", "X-Amz-Metadata-Directive", "REPLACE")
		f.holds("/k", []byte("new"))
	}
}

func TestAnAnswerThatBeginsEarlyNamesItsVersionOrFails(t *testing.T) {
	for _, name := range []string{"copy", "completion", "suspended meanwhile"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startVersioned(t)
			f.putVersion("/k", "scene")
			request := f.request("PUT", "/new", nil, append([]string{"X-Amz-Copy-Source", bucket + "/k"}, fromSDK...)...)
			if name == "completion" {
				upload := "/new?uploadId=" + f.beginUpload(root, "new")
				request = f.request("POST", upload, onePart(f.want(200, "PUT", upload+"&partNumber=1", []byte("scene"))), fromSDK...)
			}
			begun := make(chan struct{})
			f.archive.onWrite.Store(new(func() error { <-begun; return nil }))
			answer, err := f.Options().HTTPClient.Do(request)
			suspends := name == "suspended meanwhile"
			if suspends {
				f.setVersioning("Suspended")
			}
			close(begun)
			r := f.read(answer, err)
			if failed := bytes.Contains(r.body, []byte("<Error>")); failed != suspends {
				t.Fatalf("the answer is %s", r.body)
			} else if !failed {
				f.putVersion("/new", "later")
				f.holds("/new?versionId="+r.version(), []byte("scene"))
			}
		})
	}
}

func TestAReadByIDDoesNotFallBackOnAnotherVersion(t *testing.T) {
	f := startVersioned(t)
	one := f.putVersion("/k", "one")
	f.putVersion("/k", "two")
	f.archive.onRead.Store(new(func(io.Reader) (io.Reader, error) {
		f.archive.onRead.Store(nil)
		_, err := f.catalog.DeleteVersion(t.Context(), bucket, "k", one, catalog.Condition{})
		return nil, fmt.Errorf("its stripes were freed (%v)", err)
	}))
	f.want(404, "GET", "/k?versionId="+one, nil)
}

func TestAReadUnderWayFollowsARecodedOldVersion(t *testing.T) {
	f := startVersioned(t)
	data := random(700_000)
	old := f.putVersion("/k", string(data))
	f.putVersion("/k", string(random(len(data))))
	f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
		f.archive.onRead.Store(nil)
		o, err := f.catalog.LookupVersion(t.Context(), bucket, "k", old)
		if err == nil {
			copied, _ := f.archive.Write(t.Context(), f.catalog.Group(bucket, "k"), stripe.Label{}, bytes.NewReader(data), -1)
			err = f.catalog.Relocate(t.Context(), bucket, o, catalog.Write{Extents: o.Extents}, copied.Extents)
		}
		return io.MultiReader(io.LimitReader(r, 300_001), iotest.ErrReader(stripe.ErrUnreadable)), err
	}))
	f.holds("/k?versionId="+old, data)
}

func TestVersionsAreListedInOrderAtEveryPageSize(t *testing.T) {
	f := start(t)
	f.putVersion("/plain", "")
	f.setVersioning("Enabled")
	var want []string
	for _, key := range []string{"a+b c", "k"} {
		key = urlEncoding.Replace(url.QueryEscape(key))
		path := "/" + key
		first, marker, last := f.putVersion(path, ""), f.want(204, "DELETE", path, nil).version(), f.putVersion(path, "")
		want = append(want, "Version "+key+" "+last+" true", "DeleteMarker "+key+" "+marker+" false", "Version "+key+" "+first+" false")
	}
	want = append(want, "Version plain null true")
	f.want(204, "DELETE", "/d/gone", nil)
	entry := regexp.MustCompile(`<(Version|DeleteMarker)><Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId><IsLatest>(\w+)`)
	next := regexp.MustCompile(`<NextKeyMarker>(.*)</NextKeyMarker>(?:<NextVersionIdMarker>(.*)</NextVersionIdMarker>)?`)
	for size := 1; size < 10; size++ {
		var got []string
		var folders int
		for resume := []string{"", "", ""}; resume != nil && len(got) < 20; {
			query := fmt.Sprintf("?versions&encoding-type=url&delimiter=/&max-keys=%d&key-marker=%s&version-id-marker=%s", size, resume[1], resume[2])
			page := string(f.want(200, "GET", query, nil).body)
			for _, e := range entry.FindAllStringSubmatch(page, -1) {
				got = append(got, strings.Join(e[1:], " "))
			}
			folders += strings.Count(page, "<Prefix>d/</Prefix>")
			resume = next.FindStringSubmatch(page)
		}
		if !slices.Equal(got, want) || folders != 1 {
			t.Errorf("pages of %d give %d folders and %q, want %q", size, folders, got, want)
		}
	}
	f.answers(root, 400, "GET ?versions&version-id-marker=null", "GET ?versions&key-marker=k&version-id-marker=7")
}

func TestOnlyABucketsOwnerUndoesWhatVersioningKeeps(t *testing.T) {
	f := start(t)
	type grants = map[string]catalog.Access
	inPrefix, owner := f.keyWith(grants{bucket + "/in/": write}), f.keyWith(grants{bucket: write})
	f.putVersion("/in/k", "")
	f.answers(inPrefix, 204, "DELETE /in/k?versionId=null") // which is a plain delete
	f.want(404, "HEAD", "/in/k", nil)

	f.putVersion("/in/k", "before")
	f.setVersioning("Enabled")
	one, outside := f.putVersion("/in/k", "one"), f.putVersion("/out", "secret")
	f.answers(inPrefix, 204, "DELETE /in/k")
	marker := f.want(404, "HEAD", "/in/k", nil).version()
	suspend := func(as aws.Credentials) error {
		return second(f.as(as).PutBucketVersioning(t.Context(), &sdk.PutBucketVersioningInput{
			Bucket: new(bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: "Suspended"},
		}))
	}
	adder := f.keyWith(grants{bucket: add})
	for _, key := range []aws.Credentials{inPrefix, adder, f.keyWith(grants{bucket: write, bucket + "/raw/": read})} {
		f.answers(key, 403, "DELETE /in/k?versionId="+one, "DELETE /in/k?versionId=null")
		f.answers(key, 200, "GET /in/k?versionId="+one, "GET ?versions&prefix=in/")
		f.refused("AccessDenied", suspend(key))
	}
	if out := f.deleteVersions(inPrefix, "in/k", one, "null"); len(out.Errors) != 2 {
		t.Errorf("a batch erased %d versions", len(out.Deleted))
	}
	f.answers(inPrefix, 403, "GET ?versions", "GET /out?versionId="+outside, "PUT /in/c X-Amz-Copy-Source "+bucket+"/out?versionId="+outside)
	f.answers(adder, 403, "DELETE /in/k", "DELETE /in/k?versionId="+marker)

	f.must(suspend(owner))
	f.answers(adder, 403, "PUT /in/k") // which would replace the null version under the marker
	f.answers(inPrefix, 204, "DELETE /in/k?versionId="+marker, "DELETE /in/k?versionId="+marker)
	f.holds("/in/k", []byte("one"))
	f.answers(owner, 204, "DELETE /in/k?versionId="+one)
	f.holds("/in/k", []byte("before"))
}

func TestARationStopsMarkersButNotWhatFreesRoom(t *testing.T) {
	spent, cluster := new(Rations), new(topology.Cluster)
	spent.of, spent.lasts = cluster, time.Hour
	spent.byKey, _ = lru.New[string, *rate.Limiter](1)
	f := startVersioned(t)
	one, marker := f.putVersion("/k", "one"), f.want(204, "DELETE", "/k", nil).version()
	f.must(f.catalog.Configure(t.Context(), bucket, func(s *catalog.Settings) { s.Quota = 1e9 }))
	s := &server{Options: Options{Catalog: f.catalog, Rations: spent, Cluster: func() *topology.Cluster { return cluster }}}
	r := &request{ctx: t.Context(), commit: t.Context(), bucket: bucket, caller: rootKey}
	f.eventually("the quota is known", func() bool { return s.ration(r, "k") != nil })
	if _, err := s.deleteKey(r, objectName{bucket, "k", marker}, catalog.Condition{}); err != admission.ErrOverloaded {
		t.Errorf("removing a marker gave %v", err)
	}
	f.must(second(s.deleteKey(r, objectName{bucket, "k", one}, catalog.Condition{})))
	f.want(404, "GET", "/k?versionId="+one, nil)
}

func TestThePublicSeesOnlyWhatIsCurrent(t *testing.T) {
	f := start(t)
	f.must(f.catalog.Publish(t.Context(), bucket))
	f.putVersion("/k", "secret")
	f.setVersioning("Enabled")
	old := f.putVersion("/k", "secret")
	f.putVersion("/k", "public")
	f.answers(anyone, 200, "GET /k")
	f.want(204, "DELETE", "/k", nil)
	f.answers(anyone, 403, "GET /k?versionId="+old, "HEAD /k?versionId="+old, "GET /k?versionId=null", "GET ?versions")
	f.answers(anyone, 404, "GET /k?versionId=&versionId="+old)
	r := f.request("GET", "/k", nil)
	r.Header.Del("Authorization")
	gone := f.send(r)
	if f.says(gone, markerHeader, "", versionHeader, ""); gone.code != "NoSuchKey" || bytes.Contains(gone.body, []byte("marker")) {
		t.Errorf("a deleted object gives %s", gone.body)
	}
}

func TestAKeyThatMayNotWritePartOfABucketCannotChangeItsCORSRules(t *testing.T) {
	f := start(t)
	f.answers(f.key(map[string]catalog.Access{bucket: write, bucket + "/raw/": read}), 403, "PUT ?cors", "DELETE ?cors")
}

func TestAListedDateHasMicrosecondsOnlyIfItNeedsThem(t *testing.T) {
	for micros, want := range map[int64]string{0: ":00.000Z<", 999_000: ":00.999Z<", 999_010: ":00.999010Z<"} {
		text, err := xml.Marshal(listedVersion{Object: &catalog.Object{Listed: time.UnixMicro(micros)}})
		if err != nil || !strings.Contains(string(text), want) {
			t.Errorf("got %s, %v, want %s", text, err, want)
		}
	}
}

func TestAKeyForAnEmptyPrefixHasEveryObjectButNotTheBucket(t *testing.T) {
	f := start(t)
	f.setVersioning("Enabled")
	kept := f.putVersion("/k", "kept")
	for _, grants := range []map[string]catalog.Access{{bucket + "/": write}, {bucket + "/": write, catalog.AnyBucket: read}} {
		key := f.keyWith(grants)
		f.answers(key, 200, "PUT /k", "HEAD ", "GET ?versions")
		f.answers(key, 204, "DELETE /k")
		f.answers(key, 403, "DELETE /k?versionId="+kept, "PUT ?versioning", "DELETE ?cors", "DELETE ", "PUT ")
	}
	f.answers(f.keyWith(map[string]catalog.Access{bucket + "/": write, bucket: write}), 204, "DELETE /k?versionId="+kept)
}
