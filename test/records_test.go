package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// hoursLater is a clock by which receipts may be forgotten.
type hoursLater struct{}

func (hoursLater) Now() time.Time              { return time.Now().Add(7 * time.Hour) }
func (hoursLater) Await(context.Context) error { return nil }

const sceneKey, scenes = "scenes/2026/LC09_L2SP_042034_2026010%d_B4.tif", 5

// onePerGroup matches the keys of which a group has one each, whatever it holds. They appear at times of their own.
// It also matches the cell that the test's one delete writes.
var onePerGroup = regexp.MustCompile(`^N($|last$|restated$|second|deleted)`)

// keepsLittle uploads the scenes, and waits until each has under two keys in the catalog, and at most so many bytes.
func keepsLittle(t *testing.T, c *labtest.Cluster, most int, upload func(i int)) {
	ctx, etcd := t.Context(), dialAs(c, "admin", 1)
	defer etcd.Close()
	count := func() (keys, size int) {
		all, err := etcd.Get(ctx, "\x00", clientv3.WithRange("~"))
		c.Must(err)
		seen := make(map[string]bool)
		for _, kv := range all.Kvs {
			size += len(kv.Key) + len(kv.Value)
			if name := onePerGroup.FindString(string(kv.Key)); name != "" && !seen[name] {
				seen[name] = true
			} else {
				keys++
			}
		}
		return keys, size
	}
	keysBefore, sizeBefore := count()
	for i := range scenes {
		upload(i)
	}
	keys, size := count()
	t.Logf("at first an image has %.1f keys and %d bytes", float64(keys-keysBefore)/scenes, (size-sizeBefore)/scenes)

	c.Must(c.Clients[0].Delete(ctx, "absent")) // the floor rises only to the last receipt
	c.Eventually("they are pruned", func() error {
		c.Must(catalog.New([]*clientv3.Client{etcd}).WithClock(hoursLater{}).Prune(ctx))
		if keys, size = count(); keys-keysBefore >= 2*scenes || size-sizeBefore > most*scenes {
			return fmt.Errorf("%d images have %d keys and %d bytes", scenes, keys-keysBefore, size-sizeBefore)
		}
		return nil
	})
	t.Logf("and then %.1f keys and %d bytes", float64(keys-keysBefore)/scenes, (size-sizeBefore)/scenes)
}

func TestAnImageWhosePartsComeTogetherKeeps550Bytes(t *testing.T) {
	labtest.Simulate(t, "--link 0 --audit-every 1s --abandon-after 4s --grace-period 1s", func(t *testing.T, c *labtest.Cluster) {
		keepsLittle(t, c, 550, func(i int) {
			image := inParts([]load.Object{{Key: fmt.Sprintf(sceneKey, i), Size: 60e6}})
			c.Must(c.Clients[:1].PutAll(t.Context(), image, load.Batch{Workers: 1}).Err())
		})
	})
}

func TestAnImageFromTheCLIKeepsUnderTwoKeysAndIsStillFreed(t *testing.T) {
	x := startTools(t, "--audit-every", "1s", "--abandon-after", "4s", "--grace-period", "1s")
	url := func(i int) string { return fmt.Sprintf("s3://%s/"+sceneKey, labtest.Bucket, i) }
	image := noise(60e6)
	x.Must(os.WriteFile(filepath.Join(x.home, "image.tif"), image, 0o600))
	// On a busy machine the parts come apart, and share fewer stripes.
	keepsLittle(t, x.Cluster, 700, func(i int) { x.aws(0, "s3", "cp", "--quiet", "image.tif", url(i)) })

	time.Sleep(4 * time.Second) // until the audit takes them in
	site := func(s *report.Status) report.Site { return labtest.Site(s, "a") }
	before := site(x.Status())
	x.Await("more audits", func(s *report.Status) bool { return site(s).Audit.Passes > before.Audit.Passes+2 })
	for i := range scenes - 1 {
		x.aws(0, "s3", "rm", url(i))
	}
	x.Await("the deleted are freed", func(s *report.Status) bool { return site(s).Used < before.Used/2 && len(s.Problems) == 0 })
	x.aws(1, "s3", "cp", "--quiet", url(scenes-1), "copy.tif")
	if got, err := os.ReadFile(filepath.Join(x.home, "copy.tif")); err != nil || string(got) != string(image) {
		t.Fatalf("the last image came back changed; error %v", err)
	}
}
