package s3_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/ops/importer"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// imports demands some figures of a run, as in "versions 1 markers 0 unchanged 2 newer [] gone [] failed []".
func (x tools) imports(bucket, from, want string) importer.Report {
	x.t.Helper()
	program := x
	program.bin = ""
	out, err := program.try([]string{"REGROW_SOURCE_ACCESS_KEY=" + x.key.AccessKey, "REGROW_SOURCE_SECRET_KEY=" + x.key.SecretKey},
		labtest.Binary(x.t), "import", "s3://"+bucket, "--from", from, "--to", bucket+"-copy", "--dir", x.Dir, "--json")
	var r importer.Report
	if json.Unmarshal([]byte(out), &r) != nil || (err != nil) != (r.Failed > 0) {
		x.t.Fatalf("got %q, %v", out, err)
	}
	var failed []string
	for _, p := range r.Failures {
		failed = append(failed, p.Key)
	}
	slices.Sort(failed)
	if got := fmt.Sprintf("versions %d markers %d unchanged %d newer %v gone %v failed %v", r.Versions, r.Markers, r.Unchanged, r.NewerKeys, r.GoneKeys, failed); got != want {
		x.t.Fatalf("got %s, want %s\n%v", got, want, r.Failures)
	}
	return r
}

// spoiling passes requests on to a server, and changes one byte of each object's bytes that spoil chooses.
func (x tools) spoiling(server string, spoil func(*http.Response) bool) string {
	target, err := url.Parse(server)
	x.Must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableCompression: true}
	proxy.ModifyResponse = func(r *http.Response) error {
		if !spoil(r) || r.Request.Method != http.MethodGet || r.Header.Get("ETag") == "" || r.ContentLength <= 0 {
			return nil
		}
		defer r.Body.Close()
		data, err := io.ReadAll(r.Body)
		if err == nil {
			data[len(data)/2]++
		}
		r.Body = io.NopCloser(bytes.NewReader(data))
		return err
	}
	front := httptest.NewServer(proxy)
	x.t.Cleanup(front.Close)
	return front.URL
}

func TestABucketIsImportedFromMinIOWithItsHistory(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.SmallAndEager)...)
	minio := x.startMinIO()
	script, err := filepath.Abs("testdata/boto3_import.py")
	x.Must(err)
	x.run(nil, "python3", script, "fill", minio, "old")

	hiding := x.spoiling(minio, func(r *http.Response) bool { // as from a key that may not read retentions
		maps.DeleteFunc(r.Header, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Amz-Object-Lock") })
		if r.Request.URL.Query().Has("retention") {
			r.StatusCode = http.StatusForbidden
		}
		return false
	})
	x.imports("old", hiding, "versions 0 markers 0 unchanged 0 newer [] gone [] failed [a b+c/50% ü&=.txt deleted empty folder/ locked page scene]")

	spoilt := x.spoiling(minio, func(r *http.Response) bool {
		return strings.HasSuffix(r.Request.URL.Path, "/page") || strings.HasPrefix(r.Header.Get("Content-Range"), "bytes 5242881-")
	})
	x.imports("old", spoilt, "versions 10 markers 2 unchanged 0 newer [] gone [] failed [page scene]")
	if open := x.aws(0, "s3api", "list-multipart-uploads", "--bucket", "old-copy", "--query", "Uploads"); open != "null" {
		t.Errorf("it has left the uploads %s", open)
	}
	if r := x.imports("old", minio, "versions 2 markers 0 unchanged 5 newer [] gone [] failed []"); r.ReadTwice != 0 {
		t.Errorf("%d ETags proved nothing", r.ReadTwice)
	}
	x.run(nil, "python3", script, "compare", minio, "old", x.url(2), "old-copy")

	x.aws(1, "s3api", "delete-object", "--bucket", "old-copy", "--key", "page")
	x.aws(1, "s3api", "put-object", "--bucket", "old-copy", "--key", "empty")
	for _, key := range []string{"empty", "deleted"} {
		x.run(nil, "aws", "--endpoint-url", minio, "s3api", "put-object", "--bucket", "old", "--key", key)
	}
	x.imports("old", minio, "versions 1 markers 0 unchanged 4 newer [page] gone [] failed [empty]")
}

// The source is another bucket of the lab, without versions, behind a proxy that makes it seem encrypted by KMS.
func TestAnImportReadsTwiceWhatNoETagProves(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.SmallAndEager)...)
	x.aws(0, "s3", "sync", x.folder("in"), s3URL)
	var wholes, parts atomic.Int64
	source := x.spoiling(x.url(1), func(r *http.Response) bool {
		r.Header.Set("X-Amz-Server-Side-Encryption", "aws:kms")
		if r.Request.Method != http.MethodGet {
			return false
		}
		return strings.HasSuffix(r.Request.URL.Path, "/one") && wholes.Add(1) == 2 ||
			strings.HasPrefix(r.Header.Get("Content-Range"), "bytes 0-") && parts.Add(1) == 1
	})
	x.imports(labtest.Bucket, source, "versions 22 markers 0 unchanged 0 newer [] gone [] failed [scene.tif x/y/z/one]")

	x.aws(0, "s3", "rm", s3URL+"empty")
	x.Must(os.WriteFile(filepath.Join(x.home, "in/sidecars/00.xml"), []byte("changed"), 0o600))
	x.aws(0, "s3", "cp", "in/sidecars/00.xml", s3URL+"sidecars/00.xml")
	if r := x.imports(labtest.Bucket, source, "versions 3 markers 0 unchanged 20 newer [] gone [empty] failed []"); r.ReadTwice != 3 {
		t.Errorf("%d were read twice", r.ReadTwice)
	}
	x.aws(2, "s3", "sync", "s3://"+labtest.Bucket+"-copy", "out")
	x.same("in", "out")
}

func TestAnImportKeepsItsWordWithWritersOnBothSides(t *testing.T) {
	for name, start := range map[string]func(tools) string{"MinIO": func(x tools) string { return x.startMinIO() }, "SeaweedFS": tools.startSeaweedFS} {
		t.Run(name, func(t *testing.T) {
			x := startTools(t, strings.Fields(fixture.SmallAndEager)...)
			source := start(x)
			script, err := filepath.Abs("testdata/boto3_move.py")
			x.Must(err)
			t.Log(x.run([]string{"REGROW_SOURCE_ACCESS_KEY=" + x.key.AccessKey, "REGROW_SOURCE_SECRET_KEY=" + x.key.SecretKey},
				"python3", script, source, x.url(2), "40", labtest.Binary(t), "import", "s3://old", "--from", source, "--to", "new", "--dir", x.Dir, "--json"))
		})
	}
}

func TestAnImportReadsTwiceFromAMinIOWithRandomETags(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.SmallAndEager)...)
	minio := x.startMinIO("--no-compat")
	source := load.NewClient(minio, "old", x.key)
	x.run(nil, "aws", "--endpoint-url", minio, "s3", "mb", "s3://old")
	for i := range 5 {
		x.Must(source.Put(t.Context(), load.Object{Key: fmt.Sprint(i), Seed: uint64(i), Size: 1000}))
	}
	if r := x.imports("old", minio, "versions 5 markers 0 unchanged 0 newer [] gone [] failed []"); r.ReadTwice != 5 {
		t.Errorf("%d were read twice", r.ReadTwice)
	}
}
