package s3

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// signedFields gives a form's fields, as name, value..., with a policy that has these conditions beside those for the signature.
func signedFields(key aws.Credentials, lasts time.Duration, conditions string, fields ...string) []string {
	day := time.Now().UTC().Format("20060102")
	scope := strings.Join([]string{key.AccessKeyID, day, region, "s3", terminator}, "/")
	policy := b64.EncodeToString(fmt.Appendf(nil, `{"expiration": %q, "conditions": [{"bucket": %q}, {"x-amz-credential": %q}, %s]}`,
		time.Now().Add(lasts).UTC().Format(time.RFC3339), bucket, scope, conditions))
	signature := hex.EncodeToString(signV4(key.SecretAccessKey, day, region, "s3", terminator, policy))
	return append(fields, "x-amz-credential", scope, "Policy", policy, "X-Amz-Signature", signature)
}

func (f *fixture) form(fields []string, file []byte, after ...string) *http.Request {
	var body bytes.Buffer
	w := multipart.NewWriter(&body)
	for pair := range slices.Chunk(slices.Concat(fields, []string{"file", string(file)}, after), 2) {
		if pair[0] != "file" {
			f.must(w.WriteField(pair[0], pair[1]))
			continue
		}
		part, err := w.CreateFormFile("file", "née 1.tif")
		f.must(err)
		io.WriteString(part, pair[1])
	}
	f.must(w.Close())
	r, err := http.NewRequest("POST", "http://"+f.addr+"/"+bucket, &body)
	f.must(err)
	r.Header.Set("Content-Type", w.FormDataContentType())
	return r
}

func TestAFormStoresItsFileWhateverFollowsIt(t *testing.T) {
	f := start(t)
	for _, size := range []int{0, 1, 5000, shortForm - 900, shortForm, 3 * shortForm} {
		for _, after := range [][]string{nil, {"submit", "Upload"}} {
			data := random(size)
			r := f.form(signedFields(root, time.Hour,
				fmt.Sprintf(`["starts-with", "$key", "in/"], ["content-length-range", %d, %[1]d], {"content-type": "image/tiff"}, {"x-amz-meta-by": "ana"}`, size),
				"key", "in/${filename}", "Content-Type", "image/tiff", "x-amz-meta-by", "ana"), data, after...)
			r.URL.RawQuery = "delete"
			r.Header.Set("X-Amz-Meta-Unsigned", "1")
			r.Header.Set("Content-Disposition", "unsigned")
			posted := f.send(r)
			if posted.StatusCode != 204 {
				t.Fatalf("%d bytes: %s", size, posted.body)
			}
			path := strings.TrimPrefix(posted.Header.Get("Location"), "http://"+f.addr+"/"+bucket)
			got := f.want(200, "GET", path, nil)
			if h := got.Header; path != "/in/n%C3%A9e%201.tif" || !bytes.Equal(got.body, data) || h.Get("ETag") != posted.Header.Get("ETag") ||
				h.Get("Content-Type")+h.Get("X-Amz-Meta-By")+h.Get("X-Amz-Meta-Unsigned")+h.Get("Content-Disposition") != "image/tiffana" {
				t.Errorf("%d bytes came back from %s as %d, with %v", size, path, len(got.body), h)
			}
		}
	}
}

func TestAFormOutsideItsPolicyStoresNothing(t *testing.T) {
	f := start(t)
	const named = `{"key": "k"}`
	valid, small := signedFields(root, time.Hour, named, "key", "k"), []byte("data")
	sized := func(least, most int) []string {
		return signedFields(root, time.Hour, fmt.Sprintf(`%s, ["content-length-range", %d, %d]`, named, least, most), "key", "k")
	}
	cut := f.form(valid, random(2*shortForm))
	cut.ContentLength -= 20
	cut.Body = io.NopCloser(io.LimitReader(cut.Body, cut.ContentLength))
	for what, c := range map[string]struct {
		code string
		form *http.Request
	}{
		"unsigned":       {"AccessDenied", f.form([]string{"key", "k"}, small)},
		"wrong secret":   {"SignatureDoesNotMatch", f.form(signedFields(aws.Credentials{AccessKeyID: "ROOT", SecretAccessKey: "x"}, time.Hour, named, "key", "k"), small)},
		"read-only key":  {"AccessDenied", f.form(signedFields(f.key(map[string]catalog.Access{bucket: read}), time.Hour, named, "key", "k"), small)},
		"expired":        {"AccessDenied", f.form(signedFields(root, -time.Minute, named, "key", "k"), small)},
		"another key":    {"AccessDenied", f.form(signedFields(root, time.Hour, `{"key": "other"}`, "key", "k"), small)},
		"an added field": {"AccessDenied", f.form(slices.Concat(valid, []string{"Content-Type", "text/html"}), small)},
		"a public ACL":   {"NotImplemented", f.form(signedFields(root, time.Hour, named+`, {"acl": "public-read"}`, "key", "k", "acl", "public-read"), small)},
		"wrong MD5": {"BadDigest", f.form(signedFields(root, time.Hour, named+`, ["starts-with", "$Content-MD5", ""]`,
			"key", "k", "Content-MD5", b64.EncodeToString(make([]byte, 16))), small)},
		"short, too large": {"EntityTooLarge", f.form(sized(0, 3), small)},
		"short, too small": {"EntityTooSmall", f.form(sized(5, 9), small)},
		"long, too large":  {"EntityTooLarge", f.form(sized(0, 2*shortForm), random(2*shortForm+1))},
		"long, too small":  {"EntityTooSmall", f.form(sized(2*shortForm+1, 1<<30), random(2*shortForm))},
		"two files":        {"InvalidArgument", f.form(valid, small, "file", "second")},
		"cut short":        {"MalformedPOSTRequest", cut},
		"long fields":      {"MaxPostPreDataLengthExceededError", f.form(slices.Concat(valid, []string{"x-ignore-a", string(random(maxFormText))}), small)},
	} {
		f.rejects(what, c.code, f.send(c.form))
	}
}

func TestAFormChoosesItsAnswer(t *testing.T) {
	f := start(t)
	post := func(name, value string) reply {
		fields := signedFields(root, time.Hour, fmt.Sprintf(`{"key": "a&b"}, {%q: %q}`, name, value), "key", "a&b", name, value)
		return f.read(http.DefaultTransport.RoundTrip(f.form(fields, nil)))
	}
	if got := post("success_action_status", "201"); got.StatusCode != 201 || !bytes.Contains(got.body, []byte("<Key>a&amp;b</Key>")) {
		t.Errorf("got %s %s", got.Status, got.body)
	}
	got := post("success_action_redirect", "https://app.example/done?by=ana")
	if to, err := got.Location(); err != nil || got.StatusCode != 303 || to.Query().Get("key")+to.Query().Get("by") != "a&bana" {
		t.Errorf("got %s %v", got.Status, got.Header)
	}
}

func TestALinkOfVersion2AllowsOnlyWhatItSigned(t *testing.T) {
	f := start(t)
	link := func(method, kind, headers, resource string, lasts time.Duration) string {
		expires := strconv.FormatInt(time.Now().Add(lasts).Unix(), 10)
		signature := signV2(root.SecretAccessKey, method+"\n\n"+kind+"\n"+expires+"\n"+headers+"/"+bucket+resource)
		return "AWSAccessKeyId=" + root.AccessKeyID + "&Expires=" + expires + "&Signature=" + url.QueryEscape(signature)
	}
	send := func(method, target string, headers ...string) reply {
		r, err := http.NewRequest(method, "http://"+f.addr+"/"+bucket+target, strings.NewReader(map[string]string{"PUT": "data"}[method]))
		f.must(err)
		for pair := range slices.Chunk(headers, 2) {
			r.Header.Set(pair[0], pair[1])
		}
		return f.send(r)
	}
	put, typed := link("PUT", "", "", "/k", time.Hour), link("PUT", "image/png", "x-amz-meta-a:1\nx-amz-meta-b:2\n", "/k", time.Hour)
	pinned := link("GET", "", "", "/k?response-expires=0&versionId=null", time.Hour)
	for what, got := range map[string]reply{
		"another method":     send("DELETE", "/k?"+put),
		"another key":        send("PUT", "/other?"+put),
		"another operation":  send("PUT", "/k?legal-hold&"+put),
		"an added header":    send("PUT", "/k?"+put, "X-Amz-Copy-Source", bucket+"/secret"),
		"an added parameter": send("PUT", "/k?x-amz-meta-a=1&"+put),
		"another type":       send("PUT", "/k?x-amz-meta-a=1&x-amz-meta-b=2&"+typed, "Content-Type", "text/html"),
		"joined headers":     send("PUT", "/k?x-amz-meta-a=1%0Ax-amz-meta-b:2&"+typed, "Content-Type", "image/png"),
		"joined parameters":  send("GET", "/k?response-expires=0%26versionId=null&"+pinned),
	} {
		f.rejects(what, "SignatureDoesNotMatch", got)
	}
	f.rejects("expired", "AccessDenied", send("PUT", "/k?"+link("PUT", "", "", "/k", -time.Minute)))
	f.rejects("too long", "AccessDenied", send("PUT", "/k?"+link("PUT", "", "", "/k", 8*24*time.Hour)))
	f.rejects("a listing", "InvalidRequest", send("GET", "/?"+link("GET", "", "", "/", time.Hour)))

	send("PUT", "/k?"+put, "Content-Type", "text/plain")
	f.holds("/k", []byte("data"))
	send("PUT", "/k?x-amz-meta-a=1&x-amz-meta-b=2&content-type=image%2Fpng&"+typed, "X-Amz-Meta-A", "1")
	if got := send("GET", "/k?versionId=null&response-expires=0&"+pinned); got.Header.Get("Content-Type")+got.Header.Get("X-Amz-Meta-B") != "image/png2" {
		t.Errorf("got %s %v", got.Status, got.Header)
	}
}

func TestEveryFieldOfAFormGetsTheFilesName(t *testing.T) {
	f := start(t)
	r := f.form(signedFields(root, time.Hour, `{"key": "k"}, {"content-disposition": "inline; filename=\"née 1.tif\""}`,
		"key", "k", "Content-Disposition", `inline; filename="${filename}"`), []byte("scene"))
	if posted := f.send(r); posted.StatusCode != 204 {
		t.Fatalf("%s", posted.body)
	}
	if got := f.want(200, "HEAD", "/k", nil).Header.Get("Content-Disposition"); got != `inline; filename="née 1.tif"` {
		t.Errorf("it is stored with %s", got)
	}
}
