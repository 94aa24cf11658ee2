package s3

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// at makes a signed request that names a host, and goes to the fixture's server all the same.
func (f *fixture) at(host, method, path string, body []byte) *http.Request {
	r, err := http.NewRequest(method, "http://"+f.addr+path, bytes.NewReader(body))
	f.must(err)
	r.Host = host
	r.Header.Set("X-Amz-Content-Sha256", unsigned)
	return f.sign(r, root, time.Now())
}

func TestAVirtualHostNamesTheBucket(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/x.tif", []byte("the original"))
	const host = "js-sdk.localhost:9000"
	for _, step := range []struct{ method, path, body, want string }{
		{"PUT", "/", "", ""},
		{"PUT", "/" + bucket + "/x.tif", "another", ""},
		{"GET", "/" + bucket + "/x.tif", "", "another"},
		{"GET", "/?list-type=2", "", "<Key>" + bucket + "/x.tif</Key>"},
		{"PUT", "/healthz", "an object", ""},
		{"GET", "/healthz", "", "an object"},
		{"PUT", "//slash", "", ""},
		{"GET", "/", "", "<Key>/slash</Key>"},
	} {
		r := f.send(f.at(host, step.method, step.path, []byte(step.body)))
		if r.StatusCode != 200 || !strings.Contains(string(r.body), step.want) {
			t.Errorf("%s %s: got %s %s, want %q", step.method, step.path, r.Status, r.body, step.want)
		}
	}
	f.holds("/x.tif", []byte("the original"))
	if r := f.send(f.at("localhost", "GET", "/js-sdk/"+bucket+"/x.tif", nil)); string(r.body) != "another" {
		t.Errorf("by its path, the object holds %q", r.body)
	}
	anonymous := f.at(host, "GET", "/healthz", nil)
	if anonymous.Header.Del("Authorization"); f.send(anonymous).StatusCode != 403 {
		t.Error("a bucket's object was taken for the health check")
	}
}

func TestAnUnknownHostIsRefused(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/x.tif", []byte("the original"))
	for _, host := range []string{"js-sdk.s3.example.org", "js-sdk.127.0.0.1:9000", "js-sdk.localhost.example.org"} {
		for _, r := range []*http.Request{f.at(host, "PUT", "/"+bucket+"/x.tif", []byte("another")), f.at(host, "GET", "/", nil)} {
			if got := f.send(r); got.StatusCode != 400 || !strings.Contains(string(got.body), "domains") {
				t.Errorf("%s at %s: got %s %s", r.Method, host, got.Status, got.body)
			}
		}
		check := f.at(host, "GET", "/healthz", nil)
		if check.Header.Del("Authorization"); f.send(check).StatusCode != 200 {
			t.Errorf("a load balancer's check at %s failed", host)
		}
	}
	f.holds("/x.tif", []byte("the original"))
}

func TestASignatureHoldsForItsOwnHostAlone(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/secret", []byte("the secret"))
	const own, other = "public.localhost", bucket + ".localhost"
	unsignedURL, err := http.NewRequest("GET", "http://"+own+"/secret?X-Amz-Expires=600", nil)
	f.must(err)
	url, _, err := signer().PresignHTTP(t.Context(), root, unsignedURL, unsigned, "s3", region, time.Now())
	f.must(err)
	target := strings.TrimPrefix(url, "http://"+own)
	for _, head := range []string{
		"GET " + target + " HTTP/1.1\r\nHost: " + other,
		"GET http://" + own + target + " HTTP/1.1\r\nHost: " + other,
		"GET http://" + other + target + " HTTP/1.1\r\nHost: " + own,
		"GET " + target + " HTTP/1.1\r\nHost: " + other + "\r\nX-Forwarded-Host: " + own,
		"GET " + target + " HTTP/1.1\r\nHost: " + own + "\r\nHost: " + other,
	} {
		c, err := net.Dial("tcp", f.addr)
		f.must(err)
		defer c.Close()
		fmt.Fprint(c, head+"\r\n\r\n")
		if r := f.answerOn(c); r.StatusCode < 400 {
			t.Errorf("%s\ngot %s %s", head, r.Status, r.body)
		}
	}
}
