package s3

import (
	"encoding/xml"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"
)

// s3fs raises FileExistsError only if the condition is If-None-Match.
func TestARefusalNamesTheConditionThatFailed(t *testing.T) {
	f := start(t)
	complete := f.uploadOnePart("/k", "If-None-Match", "*")
	tag := f.want(200, "PUT", "/k", []byte("first")).Header.Get("ETag")
	const past, future = "Wed, 01 Jan 2020 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
	copyIf := func(name, value string) reply {
		return f.want(412, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k", "X-Amz-Copy-Source-"+name, value)
	}
	for i, c := range []struct {
		got  reply
		want string
	}{
		{f.want(412, "PUT", "/k", nil, "If-None-Match", "*"), "If-None-Match"},
		{f.want(412, "PUT", "/k", nil, "If-None-Match", "*", "If-Match", tag), "If-None-Match"},
		{f.want(412, "PUT", "/k", nil, "If-None-Match", "other", "If-Match", "other"), "If-Match"},
		{f.want(412, "PUT", "/k", nil, "If-None-Match", "*", "X-Amz-Copy-Source", bucket+"/k", "X-Amz-Metadata-Directive", "REPLACE"), "If-None-Match"},
		{f.want(412, "POST", "/k?uploads", nil, "If-None-Match", "*"), "If-None-Match"},
		{complete(412), "If-None-Match"},
		{f.want(412, "DELETE", "/k", nil, "If-Match", "other"), "If-Match"},
		{f.want(412, "GET", "/k", nil, "If-Match", "other"), "If-Match"},
		{f.want(412, "GET", "/k", nil, "If-Unmodified-Since", past), "If-Unmodified-Since"},
		{copyIf("If-Match", "other"), "x-amz-copy-source-If-Match"},
		{copyIf("If-None-Match", tag), "x-amz-copy-source-If-None-Match"},
		{copyIf("If-Modified-Since", future), "x-amz-copy-source-If-Modified-Since"},
	} {
		var refusal struct{ Code, Condition string }
		f.must(xml.Unmarshal(c.got.body, &refusal))
		if refusal.Code != "PreconditionFailed" || refusal.Condition != c.want {
			t.Errorf("request %d got %+v, want %s", i, refusal, c.want)
		}
	}
}

// uploadOnePart leaves an upload ready for its completion.
func (f *fixture) uploadOnePart(path string, headers ...string) (complete func(status int) reply) {
	var u struct{ UploadId string }
	f.must(xml.Unmarshal(f.want(200, "POST", path+"?uploads", nil, headers...).body, &u))
	tag := f.want(200, "PUT", path+"?partNumber=1&uploadId="+u.UploadId, []byte("part")).Header.Get("ETag")
	return func(status int) reply {
		return f.want(status, "POST", path+"?uploadId="+u.UploadId,
			[]byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+tag+"</ETag></Part></CompleteMultipartUpload>"))
	}
}

func TestAPlusInAPathIsASpace(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/a%20b", []byte("space"))
	var done struct{ Location string }
	f.must(xml.Unmarshal(f.uploadOnePart("/a%2Bb")(200).body, &done))
	if !strings.HasSuffix(done.Location, "/a%2Bb") {
		t.Errorf("the upload's link is %s", done.Location)
	}
	for sent, want := range map[string]string{"/a+b": "space", "/a%20b": "space", "/a%2Bb": "part"} {
		signed := strings.ReplaceAll(sent, "+", "%20")
		for _, r := range []*http.Request{f.request("GET", signed, nil), f.presigned("GET", signed, nil, time.Now())} {
			r.URL = &url.URL{Scheme: "http", Host: r.URL.Host, Opaque: "/" + bucket + sent, RawQuery: r.URL.RawQuery}
			if got := f.send(r); string(got.body) != want {
				t.Errorf("%s gives %s, want %s", r.URL, got.body, want)
			}
		}
	}
}
