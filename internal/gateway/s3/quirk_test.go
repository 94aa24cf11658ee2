package s3

import (
	"net/url"
	"testing"
)

func TestAConditionThatAChangeWouldIgnoreIsRefused(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("kept"))
	upload := "/k?uploadId=" + f.beginUpload(root, "k")
	f.want(501, "POST", "?delete", []byte("<Delete><Object><Key>k</Key></Object></Delete>"), "If-Match", `"no"`)
	f.answers(root, 501, "DELETE "+upload+" If-Match no", "DELETE  If-None-Match *", "DELETE ?cors If-Match no", "PUT -new If-Match no")
	f.want(501, "DELETE", upload, nil, "If-Match", "")
	f.answers(root, 200, "GET /k", "GET "+upload)
}

func TestABatchDeletesTheKeysThatItNamesAndNoOthers(t *testing.T) {
	f := start(t)
	names := map[string]string{
		"a&#x1;": "a\x01", "a&#0031;": "a\x1f", "a\x02": "a\x02", "a&#xFFFE;": "a\ufffe", "a\uffff": "a\uffff",
		"a\x7fB": "a\x7fB", "a&#x7f;C": "a\x7fC", "a&amp;#x1;": "a&#x1;", "<![CDATA[a&#x2;\x03]]>": "a&#x2;\x03",
		"<!-- <![CDATA[ -->a&#x4;": "a\x04", "&#x1F600;": "😀", "&#xFFFD;&#xFFFD;": "\ufffd\ufffd",
	}
	remove := func(status int, name string) {
		f.want(status, "POST", "?delete", []byte("<Delete><Object><Key>"+name+"</Key></Object></Delete>"))
	}
	for _, key := range names {
		f.want(200, "PUT", "/"+url.QueryEscape(key), nil)
	}
	for _, malformed := range []string{"&#xD83D;&#xDE00;", "&#55357;&#56832;", "a&#0;", "a&#x100000001;"} {
		remove(400, malformed)
	}
	for name, key := range names {
		f.want(200, "HEAD", "/"+url.QueryEscape(key), nil)
		remove(200, name)
		f.want(404, "HEAD", "/"+url.QueryEscape(key), nil)
	}
}

func TestHeadersAreTakenAsOtherSDKsWriteThem(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("bytes"))
	f.want(200, "GET", "/k?attributes", nil, "X-Amz-Object-Attributes", "ETag, ObjectSize")
	f.want(412, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k", "X-Amz-Copy-Source-If-Unmodified-Since", "Wed, 1 Jan 2020 00:00:00 GMT")

	const note, sent = "X-Amz-Meta-Note", "a\t b"
	for signed, status := range map[string]int{sent: 200, "a b": 200, "a c": 403} {
		data := random(2 * prefetched)
		r := f.request("PUT", "/k", data, note, signed)
		r.Header.Set(note, sent)
		if got := f.send(r); got.StatusCode != status {
			t.Errorf("signed as %q: %s", signed, got.Status)
		} else if status == 200 {
			f.holds("/k", data)
		}
		if got := f.want(200, "HEAD", "/k", nil).Header.Get(note); status == 200 && got != sent {
			t.Errorf("signed as %q, it comes back as %q", signed, got)
		}
	}
}
