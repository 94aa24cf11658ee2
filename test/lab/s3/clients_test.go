package s3_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// tools runs Debian's S3 clients against a lab, with none of the user's own settings. test/run installs them.
type tools struct {
	*labtest.Cluster
	t    *testing.T
	bin  string // where the clients are
	home string
	key  load.Credentials
}

func startTools(t *testing.T, flags ...string) tools {
	c := labtest.Start(t, flags...)
	f := c.File()
	return tools{c, t, "/usr/bin", t.TempDir(), load.Credentials{AccessKey: f.AccessKey, SecretKey: f.SecretKey, Region: f.Region}}
}

// url is the first gateway of the nth site.
func (x tools) url(site int) string {
	gateways := x.File().Gateways
	i := slices.IndexFunc(gateways, func(g struct{ Site, URL string }) bool { return g.Site == x.Sites[site] })
	return gateways[i].URL
}

func (x tools) try(env []string, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(x.t.Context(), 5*time.Minute)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, filepath.Join(x.bin, program), args...)
	cmd.Dir, cmd.Stderr = x.home, &stderr
	cmd.Env = append(env, "HOME="+x.home, "PATH=/usr/bin:/bin", "LC_ALL=C.UTF-8",
		"AWS_ACCESS_KEY_ID="+x.key.AccessKey, "AWS_SECRET_ACCESS_KEY="+x.key.SecretKey,
		"AWS_DEFAULT_REGION="+x.key.Region, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_MAX_ATTEMPTS=1") // so that no failure of ours is hidden
	out, err := cmd.Output()
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; test/run installs it", err)
	}
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s", program, strings.Join(args, " "), err, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

func (x tools) run(env []string, program string, args ...string) string {
	x.t.Helper()
	out, err := x.try(env, program, args...)
	x.Must(err)
	return out
}

func (x tools) aws(site int, args ...string) string {
	x.t.Helper()
	return x.run(nil, "aws", append([]string{"--endpoint-url", x.url(site)}, args...)...)
}

func noise(size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(rand.Uint32())
	}
	return b
}

// folder writes a scene that clients upload in parts, and sidecar files with awkward names.
func (x tools) folder(name string) string {
	files := map[string]int{"scene.tif": 21<<20 + 1, "empty": 0, "a b+c/50% ü&=.txt": 100, "x/y/z/one": 1}
	for i := range 20 {
		files[fmt.Sprintf("sidecars/%02d.xml", i)] = rand.IntN(64 << 10)
	}
	for file, size := range files {
		path := filepath.Join(x.home, name, file)
		x.Must(os.MkdirAll(filepath.Dir(path), 0o700))
		x.Must(os.WriteFile(path, noise(size), 0o600))
		// S3 dates are whole seconds, so a file would seem newer than a copy made in the same second.
		x.Must(os.Chtimes(path, time.Time{}, time.Now().Truncate(time.Second)))
	}
	return name
}

func (x tools) contents(folder string) map[string]string {
	files, dir := map[string]string{}, os.DirFS(filepath.Join(x.home, folder))
	x.Must(fs.WalkDir(dir, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(dir, path)
		files[path] = string(data)
		return err
	}))
	return files
}

func (x tools) same(sent, received string) {
	x.t.Helper()
	if a, b := x.contents(sent), x.contents(received); len(a) == 0 || !maps.Equal(a, b) {
		x.t.Fatalf("%s (%d files) and %s (%d files) differ", sent, len(a), received, len(b))
	}
}

func (x tools) empty() {
	x.t.Helper()
	keys, err := x.Clients[0].List(x.t.Context(), "")
	if x.Must(err); len(keys) > 0 {
		x.t.Fatalf("left in the bucket: %q", keys)
	}
}

const s3URL = "s3://" + labtest.Bucket + "/"

func TestAWSCLICopiesFoldersThroughTheLossOfANode(t *testing.T) {
	x := startTools(t)
	var folders []string
	copyInAndOut := func(when string) {
		folders = append(folders, x.folder(when))
		x.aws(0, "s3", "sync", when, s3URL+when)
		for _, folder := range folders {
			x.aws(1, "s3", "sync", s3URL+folder, folder+"-"+when)
			x.same(folder, folder+"-"+when)
		}
	}
	copyInAndOut("before")
	victim := x.busiest(x.Sites[1], 1)
	x.Lab("destroy", victim...)
	copyInAndOut("during")
	x.AwaitState("dead", victim...)
	x.Healed()
	copyInAndOut("after")

	if out := x.aws(2, "s3", "sync", "after", s3URL+"after"); out != "" {
		t.Errorf("a second sync found work to do:\n%s", out)
	}
	x.aws(2, "s3", "mv", "--recursive", s3URL+"before", s3URL+"moved")
	x.aws(3, "s3", "sync", s3URL+"moved", "moved")
	x.same("before", "moved")

	response, err := http.Get(x.aws(3, "s3", "presign", s3URL+"moved/a b+c/50% ü&=.txt"))
	x.Must(err)
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || string(got) != x.contents("before")["a b+c/50% ü&=.txt"] {
		t.Errorf("the presigned URL gave %s, %v", response.Status, err)
	}
	x.aws(0, "s3", "rm", "--recursive", s3URL)
	x.empty()
}

// busiest names the n nodes of a site that hold the most, so that losing them matters.
func (x tools) busiest(site string, n int) []string {
	status, nodes := x.Status(), x.Nodes(site)
	slices.SortFunc(nodes, func(a, b string) int {
		return int(labtest.Node(status, b).Used - labtest.Node(status, a).Used)
	})
	return nodes[:n]
}

func TestBoto3(t *testing.T) {
	x := startTools(t)
	script, err := filepath.Abs("testdata/boto3_client.py")
	x.Must(err)
	x.run(nil, "python3", script, x.url(0), x.url(1), labtest.Bucket)
	x.empty()
}

func TestRclone(t *testing.T) { startTools(t).useRclone() }

func (x tools) rcloneSettings(site int) []string {
	return []string{
		"RCLONE_CONFIG_LAB_TYPE=s3", "RCLONE_CONFIG_LAB_PROVIDER=Other", "RCLONE_CONFIG_LAB_ENV_AUTH=true",
		"RCLONE_CONFIG_LAB_REGION=" + x.key.Region, "RCLONE_CONFIG_LAB_ENDPOINT=" + x.url(site),
		"RCLONE_S3_UPLOAD_CUTOFF=8M", "RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=1",
	}
}

func (x tools) useRclone() {
	rclone := func(site int, args ...string) {
		x.t.Helper()
		x.run(x.rcloneSettings(site), "rclone", args...)
	}
	const remote = "lab:" + labtest.Bucket
	rclone(0, "sync", x.folder("in"), remote+"/a")
	rclone(1, "check", "in", remote+"/a")

	x.Must(os.Remove(filepath.Join(x.home, "in/empty")))
	x.Must(os.WriteFile(filepath.Join(x.home, "in/x/y/z/one"), []byte("changed"), 0o600))
	x.Must(os.Chtimes(filepath.Join(x.home, "in/scene.tif"), time.Time{}, time.Unix(1e9, 0))) // a copy onto itself
	rclone(1, "sync", "in", remote+"/a")
	rclone(1, "copyto", "--s3-use-presigned-request", "in/x/y/z/one", remote+"/presigned") // as before its version 1.59
	rclone(2, "sync", remote+"/a", remote+"/b")
	rclone(3, "check", "--download", "in", remote+"/b")
	rclone(0, "sync", remote+"/b", "out")
	x.same("in", "out")
	rclone(1, "delete", remote)
	x.empty()
}

func TestS3cmd(t *testing.T) {
	x := startTools(t)
	s3cmd := func(site int, args ...string) {
		t.Helper()
		host := strings.TrimPrefix(x.url(site), "http://")
		x.run(nil, "s3cmd", append([]string{
			"--no-ssl", "--host", host, "--host-bucket", host, "--region", x.key.Region, "--stop-on-error",
		}, args...)...)
	}
	s3cmd(0, "mb", "s3://second")
	s3cmd(0, "sync", x.folder("in")+"/", s3URL)
	s3cmd(1, "info", s3URL+"scene.tif")
	s3cmd(1, "cp", "--recursive", s3URL, "s3://second/")
	x.Must(os.Mkdir(filepath.Join(x.home, "out"), 0o700))
	s3cmd(2, "sync", "s3://second/", "out/")
	x.same("in", "out")

	// Not every resolver knows BUCKET.localhost, so the gateway is also named as the proxy.
	address, port, _ := strings.Cut(strings.TrimPrefix(x.url(0), "http://"), ":")
	x.Must(os.WriteFile(filepath.Join(x.home, "virtual.cfg"), fmt.Appendf(nil,
		"[default]\nproxy_host = %s\nproxy_port = %s\nhost_base = localhost\nhost_bucket = %%(bucket)s.localhost\n", address, port), 0o600))
	x.run(nil, "s3cmd", "--config", "virtual.cfg", "--no-ssl", "--region", x.key.Region, "--stop-on-error",
		"sync", "--delete-removed", "s3://second/", "out/")
	x.same("in", "out")

	s3cmd(3, "del", "--recursive", "--force", s3URL)
	s3cmd(3, "rb", "--recursive", "--force", "s3://second")
	x.empty()
}

func TestGDALReadsTilesWhileNodesDie(t *testing.T) {
	const side, tile = 6144, 512 // 38 MB of one-byte pixels
	x := startTools(t, "--cache", "0")
	pixels := noise(side * side)
	x.Must(os.WriteFile(filepath.Join(x.home, "scene.pgm"),
		append(fmt.Appendf(nil, "P5 %d %d 255\n", side, side), pixels...), 0o600))
	x.run(nil, "gdal_translate", "-of", "COG", "-co", "COMPRESS=NONE", "scene.pgm", "scene.tif")
	x.aws(0, "s3", "cp", "scene.tif", s3URL)

	env := []string{
		"AWS_S3_ENDPOINT=" + strings.TrimPrefix(x.url(1), "http://"), "AWS_HTTPS=NO", "AWS_VIRTUAL_HOSTING=FALSE",
		"GDAL_HTTP_MAX_RETRY=0",
	}
	// Each read is a new process, so nothing comes from GDAL's own cache. A window touches up to four tiles.
	readWindow := func() error {
		left, top := rand.IntN(side-tile), rand.IntN(side-tile)
		window := strings.Fields(fmt.Sprint("-of ENVI -srcwin ", left, top, tile, tile))
		_, err := x.try(env, "gdal_translate", append(window, "/vsis3/"+labtest.Bucket+"/scene.tif", "window")...)
		if err != nil {
			return err
		}
		got, err := os.ReadFile(filepath.Join(x.home, "window"))
		var want []byte
		for row := range tile {
			want = append(want, pixels[(top+row)*side+left:][:tile]...)
		}
		if err == nil && !bytes.Equal(got, want) {
			err = fmt.Errorf("wrong pixels at %d, %d", left, top)
		}
		return err
	}
	var reads atomic.Int64
	var done atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; !done.Load(); reads.Add(1) {
			if err := readWindow(); err != nil {
				t.Error(err)
			}
		}
	})
	defer reader.Wait()
	defer done.Store(true)
	readOn := func() {
		for until := reads.Load() + 8; reads.Load() < until; {
			time.Sleep(50 * time.Millisecond)
		}
	}
	readOn()
	for _, site := range x.Sites[:3] {
		victims := x.busiest(site, 2)
		x.Lab("destroy", victims...)
		readOn()
		x.AwaitState("dead", victims...)
	}
	x.Healed()
	readOn()
	x.Note("GDAL read %d windows", reads.Load())
}
