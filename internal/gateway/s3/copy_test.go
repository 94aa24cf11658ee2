package s3

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// A copy of a key onto itself is how clients change an object's metadata. Whether it counts as coming before or after
// another change to that key, that change must stand.
func TestACopyOntoItselfUndoesNoOtherChange(t *testing.T) {
	old, newer := random(1000), []byte("newer")
	for _, c := range []struct {
		name, method string
		body         []byte
		status, then int
	}{
		{"an overwrite", "PUT", newer, 200, 200},
		{"a delete", "DELETE", nil, 204, 404},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := start(t)
			f.want(200, "PUT", "/k", old)

			// The other change is acknowledged while the copy stores its bytes.
			storing, resume := make(chan struct{}), make(chan struct{})
			f.archive.onWrite.Store(new(func() error {
				f.archive.onWrite.Store(nil)
				close(storing)
				<-resume
				return nil
			}))
			request := f.request("PUT", "/k", nil, "X-Amz-Copy-Source", bucket+"/k",
				"X-Amz-Metadata-Directive", "REPLACE", "Content-Type", "image/tiff", "X-Amz-Checksum-Algorithm", "SHA1")
			copied := make(chan error)
			go func() {
				answer, err := f.Options().HTTPClient.Do(request) // which may succeed or be refused
				if err == nil {
					err = answer.Body.Close()
				}
				copied <- err
			}()
			<-storing
			changed := f.send(f.request(c.method, "/k", c.body))
			close(resume)
			if f.must(<-copied); changed.StatusCode != c.status {
				t.Fatalf("%s got %s", c.name, changed.Status)
			}

			switch got := f.send(f.request("GET", "/k", nil)); {
			case bytes.Equal(got.body, old):
				t.Errorf("%s was acknowledged, and now the key has its earlier bytes again", c.name)
			case got.StatusCode != c.then || c.then == 200 && !bytes.Equal(got.body, newer):
				t.Errorf("after %s, a read gets %s and %.100q", c.name, got.Status, got.body)
			}
		})
	}
}

// meanwhile sends a request during each of the archive's next writes, before that reads its body.
func (f *fixture) meanwhile(times int, request func() *http.Request) {
	var hook func() error
	hook = func() error {
		f.archive.onWrite.Store(nil)
		answer, err := f.Options().HTTPClient.Do(request())
		if err != nil {
			return err
		}
		if times--; times > 0 {
			f.archive.onWrite.Store(&hook)
		}
		return answer.Body.Close()
	}
	f.archive.onWrite.Store(&hook)
}

func TestACopyOntoItselfStartsAgainFromTheNewVersion(t *testing.T) {
	f := start(t)
	data := random(1000)
	self := func(status int, headers ...string) {
		t.Helper()
		f.want(status, "PUT", "/k", nil, append(headers, "X-Amz-Copy-Source", bucket+"/k", "X-Amz-Checksum-Algorithm", "SHA1")...)
	}
	f.want(200, "PUT", "/k", data, "Content-Type", "image/png")
	f.meanwhile(1, func() *http.Request { return f.request("PUT", "/k", data, "Content-Type", "image/tiff") })
	self(200)
	got := f.want(200, "HEAD", "/k", nil, "X-Amz-Checksum-Mode", "ENABLED").Header
	if got.Get("Content-Type") != "image/tiff" || got.Get("X-Amz-Checksum-Sha1") == "" {
		t.Errorf("one of two changes is missing from %v", got)
	}

	for _, condition := range []string{"If-Match", "X-Amz-Copy-Source-If-Match"} {
		before := data
		data = random(1000)
		f.meanwhile(1, func() *http.Request { return f.request("PUT", "/k", data) })
		self(412, condition, etagOf(before))
		f.holds("/k", data)
	}

	f.meanwhile(1+maxRereads, func() *http.Request { return f.request("PUT", "/k", random(10)) })
	self(503)
}

func TestAWholeObjectWithOtherBytesIsNeitherReadNorCopied(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/small", random(10))
	f.want(200, "PUT", "/large", random(3*pieceBytes))
	u := f.createUpload("parts", "", "")
	u.put(2, random(catalog.MinPartBytes))
	u.put(5, random(catalog.MinPartBytes+1))
	u.put(6, nil)
	f.must(second(u.complete()))
	part := "/copy?partNumber=1&uploadId=" + f.createUpload("copy", "", "").id
	for _, key := range []string{"/small", "/large", "/parts"} {
		f.archive.onRead.Store(nil)
		f.want(200, "PUT", "/sound", nil, "X-Amz-Copy-Source", bucket+key)
		f.holds(key, f.want(200, "GET", "/sound", nil).body)

		f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
			data, err := io.ReadAll(r)
			data[0] ^= 1
			return bytes.NewReader(data), err
		}))
		f.want(503, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+key)
		f.want(503, "PUT", part, nil, "X-Amz-Copy-Source", bucket+key)
		f.want(404, "HEAD", "/copy", nil)
		if answer, err := f.Options().HTTPClient.Do(f.request("GET", key, nil)); err == nil {
			if _, err := io.ReadAll(answer.Body); err == nil {
				t.Errorf("%s was read to its end", key)
			}
			answer.Body.Close()
		}
	}
}

func TestAPlusInACopysSourceIsASpace(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/a%20b", []byte("space"))
	f.want(200, "PUT", "/a%2Bb", []byte("plus"))
	for source, want := range map[string]string{"/a+b": "space", "%2Fa+b": "space", "/a%20b": "space", "/a%2Bb": "plus"} {
		f.want(200, "PUT", "/k", nil, "X-Amz-Copy-Source", bucket+source)
		f.holds("/k", []byte(want))
	}
}

// As from an unset shell variable. The HTTP server gives nil for an empty value or not, depending on the header's place.
func TestAnEmptyHeaderIsNotTakenForAnAbsentOne(t *testing.T) {
	f := start(t)
	data := []byte("kept")
	f.want(200, "PUT", "/k", data)
	for name, code := range map[string]string{"X-Amz-Copy-Source": "InvalidArgument", "Content-Md5": "InvalidDigest"} {
		var headers []string
		for i := range 20 {
			headers = append(headers, fmt.Sprint("A-", name, i), "x", fmt.Sprint("B-", name, i), "x")
			r := f.request("PUT", "/k", nil, append(headers, name, "")...)
			r.Close = true
			if got := f.send(r); got.code != code {
				t.Fatalf("an empty %s after %d headers gives %s %s", name, len(headers)/2, got.Status, got.code)
			}
			f.holds("/k", data)
		}
	}
	for _, tag := range []string{"<ETag></ETag>", "<ETag/>"} {
		if r := f.want(200, "POST", "?delete", []byte("<Delete><Object><Key>k</Key>"+tag+"</Object></Delete>")); !bytes.Contains(r.body, []byte("PreconditionFailed")) {
			t.Errorf("%s gives %s", tag, r.body)
		}
		f.holds("/k", data)
	}
}
