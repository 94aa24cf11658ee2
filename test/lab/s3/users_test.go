package s3_test

import (
	"crypto/md5"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

//go:embed testdata/map.html
var mapPage []byte

// One small lab, for what is set on a bucket or a key.
func TestWhatAnArchivesUsersExpect(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.SmallAndEager)...)
	x.aPageReadsAndUploads()
	x.aDeleteLeavesATrace()
	x.aQuotaHolds()
	x.writeOnceAsksFirst()
	x.commandsAreLogged()
}

func (x tools) servePage() string {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(mapPage) }))
	x.t.Cleanup(site.Close)
	return site.URL
}

func (x tools) aPageReadsAndUploads() {
	const side = 1024
	pixels := noise(side * side)
	x.Must(os.WriteFile(filepath.Join(x.home, "scene.pgm"), fmt.Appendf(nil, "P5 %d %[1]d 255\n%s", side, pixels), 0o600))
	x.run(nil, "gdal_translate", "-of", "COG", "-co", "COMPRESS=DEFLATE", "-co", "BLOCKSIZE=256", "scene.pgm", "scene.tif")
	x.aws(0, "s3", "cp", "scene.tif", s3URL+"scene.tif")

	page, b := x.servePage(), fixture.StartBrowser(x.t, x.Cluster)
	scene := x.url(1) + "/" + labtest.Bucket + "/scene.tif"
	shows := func(call, want string) {
		x.t.Helper()
		b.Await(fmt.Sprintf(`shows(() => %s, %q)`, call, want))
		b.Do(chromedp.Reload())
	}
	read := fmt.Sprintf("pixel(%q, 700, 300)", scene)
	b.Do(chromedp.Navigate(page))
	shows(read, "Failed to fetch")
	x.aws(0, "s3api", "put-bucket-cors", "--bucket", labtest.Bucket, "--cors-configuration", `{"CORSRules": [{"AllowedOrigins": ["`+page+
		`"], "AllowedMethods": ["GET", "PUT"], "AllowedHeaders": ["*"], "ExposeHeaders": ["ETag", "Content-Range"]}]}`)
	shows(read, "answered 403")
	x.Run("bucket", "public", labtest.Bucket)
	shows(read, fmt.Sprintf("pixel %d.", pixels[300*side+700]))

	key := x.newKey("--add", labtest.Bucket+"/uploads/")
	upload := func(name string) string {
		signed, err := sdk.NewPresignClient(sdk.New(sdk.Options{
			BaseEndpoint: new(x.url(2)), UsePathStyle: true, Region: key.Region,
			Credentials: credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, ""),
		})).PresignPutObject(x.t.Context(), &sdk.PutObjectInput{Bucket: new(labtest.Bucket), Key: &name}, sdk.WithPresignExpires(time.Hour))
		x.Must(err)
		return fmt.Sprintf("upload(%q, 'from a browser')", signed.URL)
	}
	shows(upload("uploads/note"), fmt.Sprintf(`stored "%x"`, md5.Sum([]byte("from a browser"))))
	if got := x.aws(0, "s3", "cp", s3URL+"uploads/note", "-"); got != "from a browser" {
		x.t.Errorf("the upload holds %q", got)
	}
	shows(upload("uploads/note"), "answered 403")
	shows(upload("elsewhere"), "answered 403")

	b.Do(chromedp.Navigate(x.servePage())) // which the rules do not name
	shows(read, "Failed to fetch")
	b.Do(chromedp.Navigate(page))
	x.Run("bucket", "private", labtest.Bucket)
	shows(read, "answered 403")
}

func (x tools) writeOnceAsksFirst() {
	o := load.Object{Key: "kept", Size: 10}
	if _, err := x.Try("bucket", "write-once", labtest.Bucket); err == nil || !strings.Contains(err.Error(), "--yes") {
		x.t.Errorf("with nobody to ask, got %v", err)
	}
	x.Must(x.Clients[0].Put(x.t.Context(), o))
	x.Must(x.Clients[0].Put(x.t.Context(), o))
	x.run(nil, "bash", "-c", fmt.Sprintf("echo %s | %s bucket write-once %[1]s --dir %[3]s", labtest.Bucket, labtest.Binary(x.t), x.Dir))
	x.refused("AccessDenied", x.Clients[0].Put(x.t.Context(), o))
}

// logged gives each entry as "who op key result".
func (x tools) logged(args ...string) (lines []string, _ admin.Logged) {
	var found admin.Logged
	x.Must(json.Unmarshal(x.Run(slices.Concat([]string{"log"}, args, []string{"--json"})...), &found))
	for _, e := range found.Entries {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(e.Who, e.Op, e.Key, e.Result)), " "))
	}
	return lines, found
}

func (x tools) aDeleteLeavesATrace() {
	user := x
	user.key = x.newKey("--write", labtest.Bucket+"/old/")
	user.aws(0, "s3api", "put-object", "--bucket", labtest.Bucket, "--key", "old/a")
	user.aws(1, "s3api", "delete-objects", "--bucket", labtest.Bucket, "--delete", `{"Objects": [{"Key": "old/a"}, {"Key": "scene.tif"}]}`)
	gateways := labtest.Names(x.Processes("gateway", x.Sites[1]))
	x.Lab("kill", gateways...)
	if _, found := x.logged("access"); !slices.Equal(found.Silent, gateways) {
		x.t.Errorf("with %v down, %v are said to be silent", gateways, found.Silent)
	}
	x.Lab("start", gateways...)

	who := user.key.AccessKey
	want := []string{who + " PutObject old/a OK", who + " DeleteObjects OK", who + " DeleteObjects old/a OK"}
	x.Eventually("the log has the delete", func() error {
		got, found := x.logged("access", labtest.Bucket, "--changes", "--key", who, "--since", "1h")
		if !slices.Equal(got, want) || len(found.Gaps) != len(gateways) {
			return fmt.Errorf("got %q, and the gaps %v", got, found.Gaps)
		}
		return nil
	})
	all := string(x.Run("log", "access", "--limit", "1000")) + string(x.Run("log", "access", "--limit", "1000", "--json"))
	if !strings.Contains(all, "public/"+labtest.Bucket) || !strings.Contains(all, "uploads/note") || strings.Contains(all, "X-Amz") {
		x.t.Errorf("the access log is\n%s", all)
	}
}

func (x tools) commandsAreLogged() {
	x.Lab("kill", labtest.Names(x.Processes("meta", ""))...)
	node := x.Nodes(x.Sites[0])[0]
	x.Try("drain", node)
	x.Lab("destroy", labtest.Names(x.Processes("gateway", x.Sites[0]))...)
	lines, _ := x.logged("commands")
	got := strings.Join(lines, "\n")
	for text, n := range map[string]int{
		"bucket public " + labtest.Bucket + " --dir " + x.Dir + " OK": 1, "bucket write-once": 2, "nothing was changed": 1,
		"key create": 2, "bucket quota": 2, "drain " + node: 1, "etcd group map": 1, " log ": 0, admin.Started: 0,
	} {
		if strings.Count(got, text) != n {
			x.t.Errorf("want %q %d times in\n%s", text, n, got)
		}
	}
}

func (x tools) aQuotaHolds() {
	ctx, limited := x.t.Context(), load.NewClient(x.url(3), "limited", x.key)
	defer limited.Close()
	holds := func(objects, bytes int64) {
		x.t.Helper()
		want := fmt.Sprintf("{limited %d %d 20000000}", objects, bytes)
		x.Eventually("the usage is "+want, func() error {
			var list struct {
				Buckets []struct {
					Name           string
					Objects, Bytes int64
					Quota          int64 `json:"quota_bytes"`
				}
				Stale string `json:"stale_usage"`
			}
			if x.Must(json.Unmarshal(x.Run("bucket", "list", "--json"), &list)); list.Stale != "" || !strings.Contains(fmt.Sprint(list), want) {
				return fmt.Errorf("got %v", list)
			}
			return nil
		})
	}
	x.Must(limited.CreateBucket(ctx))
	x.Run("bucket", "quota", "limited", "20MB")
	x.aws(0, "s3", "rb", "s3://limited")
	x.Must(limited.CreateBucket(ctx))
	x.Must(os.WriteFile(filepath.Join(x.home, "parts"), noise(9e6), 0o600))
	x.aws(0, "s3", "cp", "parts", "s3://limited/parts")
	x.Must(limited.Put(ctx, load.Object{Key: "k", Size: 5}))
	x.Lab("kill", labtest.Names(x.Processes("gateway", x.Sites[0]))...) // one of them keeps the tally
	x.Must(limited.Put(ctx, load.Object{Key: "k", Size: 2_500_000}))
	holds(2, 11_500_000)
	x.Lab("start", labtest.Names(x.Processes("gateway", x.Sites[0]))...)

	time.Sleep(time.Second) // a gateway's cache
	x.refused("QuotaExceeded", limited.Put(ctx, load.Object{Key: "large", Size: 9e6}))
	for _, args := range [][]string{
		{"s3", "cp", "parts", "s3://limited/more"}, // each of its parts fits
		{"s3api", "copy-object", "--bucket", "limited", "--key", "more", "--copy-source", "limited/parts"},
	} {
		if _, err := x.try(nil, "aws", append([]string{"--endpoint-url", x.url(3)}, args...)...); !strings.Contains(fmt.Sprint(err), "QuotaExceeded") {
			x.t.Errorf("%v got %v", args, err)
		}
	}
	x.Must(limited.Delete(ctx, "k"))
	holds(1, 9e6)
	x.Eventually("a delete makes room", func() error { return limited.Put(ctx, load.Object{Key: "large", Size: 9e6}) })
	x.Run("bucket", "quota", "limited", "0")
	x.Eventually("the quota is gone", func() error { return limited.Put(ctx, load.Object{Key: "larger", Size: 21e6}) })
}
