package restore_test

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A bucket is created and an upload is begun in the time that is lost. Neither has stored anything on the nodes.
func TestARestoreGivesBackABucketAndAnUploadThatHoldNothing(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, kept, empty := t.Context(), fixture.PutSmall(t, c, "kept", 1)[0], fixture.ClientOf(c, "empty", load.Credentials{})
		defer empty.Close()
		c.Must(empty.CreateBucket(ctx))
		_, err := c.Clients[0].StartUpload(ctx, load.Object{Key: "begun"})
		c.Must(err)
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Must(fixture.SettledRead(t, c, c.Clients[0], kept))
		if err := fixture.SendAndClose(ctx, empty, load.Request{Method: http.MethodHead}); err != nil {
			t.Errorf("the bucket gives %v", err)
		}
		if n := fixture.CountOpenUploads(t, c.Clients[0]); n != 1 {
			t.Errorf("%d uploads are open", n)
		}
	})
}

// Of the buckets and uploads that hold nothing, some are ended before the loss and some are not. The cluster has no object at all.
func TestBucketsAndUploadsThatHoldNothingAreAsClientsWereTold(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *labtest.Cluster) (lose func()){
		"all is erased, twice": func(_ *testing.T, c *labtest.Cluster) func() {
			return func() {
				for range 2 {
					fixture.EraseMembers(c, "")
					time.Sleep(15 * time.Second) // in which no healer may take the cluster for a new one
					fixture.RestoreMetadata(c, "--no-backup")
				}
			}
		},
		"from an earlier backup": func(_ *testing.T, c *labtest.Cluster) func() {
			file := filepath.Join(c.Dir, "backup")
			c.Run("backup", file)
			return func() {
				fixture.EraseMembers(c, "catalog")
				fixture.RestoreMetadata(c, file)
			}
		},
		"the groups go back": func(_ *testing.T, c *labtest.Cluster) func() {
			rollBack := c.CopyGroup("catalog1")
			return func() {
				time.Sleep(10 * time.Second)
				rollBack()
				fixture.RestoreMetadata(c, "--no-backup")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.FreesSoon+" --catalog-groups 2 --abandon-after 20s", func(t *testing.T, c *labtest.Cluster) {
				ctx, lose := t.Context(), prepare(t, c)
				buckets := make(map[string]*load.Client)
				for _, name := range []string{"kept", "deleted", "again"} {
					buckets[name] = fixture.ClientOf(c, name, load.Credentials{})
					defer buckets[name].Close()
					c.Must(buckets[name].CreateBucket(ctx))
					_, err := buckets[name].StartUpload(ctx, load.Object{Key: "begun"})
					c.Must(err)
				}
				remove := load.Request{Method: http.MethodDelete}
				c.Must(errors.Join(fixture.SendAndClose(ctx, buckets["deleted"], remove), fixture.SendAndClose(ctx, buckets["again"], remove), buckets["again"].CreateBucket(ctx)))
				for i := range 6 {
					u, err := c.Clients[0].StartUpload(ctx, load.Object{Key: fmt.Sprint(i)})
					c.Must(err)
					if i%2 == 1 {
						c.Must(u.Abort(ctx))
					}
				}
				describe := func() (all string, _ error) {
					for _, client := range []*load.Client{c.Clients[0], buckets["kept"], buckets["deleted"], buckets["again"]} {
						answer, err := client.Do(ctx, load.Request{Method: http.MethodGet, Query: url.Values{"uploads": {""}}})
						if load.StatusOf(err) == http.StatusNotFound {
							all += "no bucket\n"
							continue
						} else if err != nil {
							return "", err
						}
						text, _ := io.ReadAll(answer.Body)
						answer.Body.Close()
						all += string(text) + "\n"
					}
					return all, nil
				}
				before, err := describe()
				if c.Must(err); strings.Count(before, "<Upload>") != 4 {
					t.Fatalf("before the loss there are\n%s", before)
				}
				lose()
				var after string
				c.Eventually("", func() (err error) { after, err = describe(); return err })
				if after != before {
					t.Fatalf("there were\n%s\nand there are\n%s", before, after)
				}
			})
		})
	}
}

// A key that may only add begins an upload in the lost time. Its last part has no bytes.
func TestAnUploadGoesOnAfterARestoreAsItsClientLeftIt(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"at once", "later"} {
		t.Run(when, func(t *testing.T) {
			labtest.Simulate(t, fixture.FreesSoon+" --abandon-after 20s", func(t *testing.T, c *labtest.Cluster) {
				ctx, o, backup := t.Context(), load.Object{Key: "scene", Size: 5 << 20}, filepath.Join(t.TempDir(), "backup")
				key := &catalog.AccessKey{ID: "ADDER", Secret: "secret", Grants: map[string]catalog.Access{labtest.Bucket: catalog.AddOnly}}
				c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error { return cluster.Catalog.CreateAccessKey(ctx, key) }))
				time.Sleep(10 * time.Second)
				c.Run("backup", backup)
				adder := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
				defer adder.Close()
				u, err := adder.StartUpload(ctx, o)
				c.Must(err)
				c.Must(errors.Join(u.SendPart(ctx, o.Size), u.SendPart(ctx, 0)))
				if when != "at once" {
					time.Sleep(time.Minute) // in which all garbage is freed
				}
				fixture.EraseMembers(c, "catalog")
				fixture.RestoreMetadata(c, backup)
				_ = fixture.SettledRead(t, c, adder, o)
				c.Must(u.Complete(ctx))
				c.Must(adder.Get(ctx, o))
			})
		})
	}
}

// rawUpload is a multipart upload of one part, which can be sent again, and has a checksum if the upload has an algorithm.
type rawUpload struct {
	UploadID string `xml:"UploadId"`
	client   *load.Client
	o        load.Object
	list     string
}

func beginRawUpload(t *testing.T, c *labtest.Cluster, client *load.Client, o load.Object, h http.Header) *rawUpload {
	u := &rawUpload{client: client, o: o}
	answer, err := client.Do(t.Context(), load.Request{Method: http.MethodPost, Key: o.Key, Header: h, Query: url.Values{"uploads": {""}}})
	c.Must(err)
	defer answer.Body.Close()
	c.Must(xml.NewDecoder(answer.Body).Decode(u))
	return u
}

func (u *rawUpload) send(ctx context.Context) error {
	query := url.Values{"uploadId": {u.UploadID}, "partNumber": {"1"}}
	answer, err := u.client.Do(ctx, load.Request{Method: http.MethodPut, Key: u.o.Key, Query: query, Body: u.o.Reader(0, u.o.Size), Size: u.o.Size})
	if err != nil {
		return err
	}
	u.list = "<PartNumber>1</PartNumber><ETag>" + answer.Header.Get("ETag") + "</ETag>"
	if sum := answer.Header.Get("X-Amz-Checksum-Sha256"); sum != "" {
		u.list += "<ChecksumSHA256>" + sum + "</ChecksumSHA256>"
	}
	return answer.Body.Close()
}

func (u *rawUpload) complete(ctx context.Context) error {
	list := "<CompleteMultipartUpload><Part>" + u.list + "</Part></CompleteMultipartUpload>"
	query := url.Values{"uploadId": {u.UploadID}}
	return fixture.SendAndClose(ctx, u.client, load.Request{Method: http.MethodPost, Key: u.o.Key, Query: query, Body: strings.NewReader(list), Size: int64(len(list))})
}

// A key that may only add begins an upload in the lost time. A gateway stores its completion, and dies before the commit.
// The key is then written and deleted, so the restore cannot take that completion.
func TestAnUploadWhoseCompletionWasCutShortGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]bool{"with the same part": false, "with its part replaced and freed": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
				ctx, o, backup := t.Context(), load.Object{Key: "scene", Size: 300e3}, filepath.Join(t.TempDir(), "backup")
				key := &catalog.AccessKey{ID: "ADDER", Secret: "secret", Grants: map[string]catalog.Access{labtest.Bucket: catalog.AddOnly}}
				c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error { return cluster.Catalog.CreateAccessKey(ctx, key) }))
				time.Sleep(10 * time.Second)
				c.Run("backup", backup)
				adder := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
				defer adder.Close()
				u := beginRawUpload(t, c, adder, o, nil)
				c.Must(u.send(ctx))

				hang := func(hung bool) {
					for _, node := range c.Nodes("d") {
						c.Sim.Disk(node).SetHung(hung)
					}
				}
				hang(true)
				answer := make(chan error, 1)
				go func() { answer <- u.complete(ctx) }()
				time.Sleep(500 * time.Millisecond)
				c.Lab("kill", "a-gateway1")
				if <-answer == nil {
					t.Fatal("the completion did not wait for the disks")
				}
				hang(false)
				c.Lab("start", "a-gateway1")
				time.Sleep(20 * time.Second)
				c.Must(errors.Join(c.Clients[0].Put(ctx, load.Object{Key: o.Key, Size: 1e3}), c.Clients[0].Delete(ctx, o.Key)))
				if again {
					c.Must(u.send(ctx))
					time.Sleep(30 * time.Second)
				}

				fixture.EraseMembers(c, "catalog")
				fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, adder, o); load.StatusOf(err) != http.StatusNotFound {
					t.Fatalf("the deleted key gives %v", err)
				}
				c.Must(u.complete(ctx))
				c.Must(adder.Get(ctx, o))
			})
		})
	}
}

// The client names each part's checksum when it completes the upload, as the aws CLI does.
func TestAnUploadWithChecksumsGoesOnAfterARestore(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		sha256 := http.Header{"X-Amz-Checksum-Algorithm": {"SHA256"}}
		uploads := []*rawUpload{beginRawUpload(t, c, client, load.Object{Key: "in the backup", Size: 20e6}, sha256)}
		c.Run("backup", backup)
		uploads = append(uploads, beginRawUpload(t, c, client, load.Object{Key: "later", Size: 1e3}, sha256))
		for _, u := range uploads {
			c.Must(u.send(ctx))
		}
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		for _, u := range uploads {
			_ = fixture.SettledRead(t, c, client, u.o)
			c.Must(u.complete(ctx))
			answer, err := client.Do(ctx, load.Request{Method: http.MethodHead, Key: u.o.Key, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}})
			c.Must(err)
			answer.Body.Close()
			if answer.Header.Get("X-Amz-Checksum-Sha256") == "" {
				t.Errorf("%s has no checksum", u.o.Key)
			}
			c.Must(client.Get(ctx, u.o))
		}
	})
}

// Nothing can be stored in them, and their verdicts would stay in the room that nodes keep for those of deletes.
func TestAFullArchiveTakesNoNewBucketOrUpload(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --gateways-per-site 1 --node-capacity 8MiB", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, bucket := t.Context(), c.Clients[0], fixture.ClientOf(c, "another", load.Credentials{})
		defer bucket.Close()
		open, err := client.StartUpload(ctx, load.Object{Key: "open"})
		c.Must(err)
		c.Eventually("a full archive", func() error {
			c.Stored = append(c.Stored, c.Clients.PutAll(ctx, c.Fresh(20e6, load.Sizes{Large: 1e6}), labtest.Batch).Acknowledged()...)
			if time.Sleep(10 * time.Second); !fixture.Warns(c.Status(), "archive-full") {
				return errors.New("it has room")
			}
			return nil
		})
		_, begun := client.StartUpload(ctx, load.Object{Key: "new"})
		for what, err := range map[string]error{"an upload": begun, "an empty part": open.SendPart(ctx, 0), "a bucket": bucket.CreateBucket(ctx)} {
			if load.StatusOf(err) != http.StatusInsufficientStorage {
				t.Errorf("%s gives %v", what, err)
			}
		}
		c.Must(errors.Join(open.Abort(ctx), client.Delete(ctx, c.Stored[0].Key)))
	})
}

// The bucket comes back without its settings. That must not open it.
func TestAWriteOnceBucketThatWasMadeInTheLostTimeIsNotOpened(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"no backup", "an earlier backup", "an old copy", "a second group"} {
		t.Run(how, func(t *testing.T) {
			flags := fixture.SmallAndSlowToFree + " --gateways-per-site 1"
			if how == "a second group" {
				flags += " --catalog-groups 2"
			}
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				ctx, o, locked := t.Context(), load.Object{Key: "scene", Size: 1e3}, fixture.ClientOf(c, "locked", load.Credentials{})
				defer locked.Close()
				from, lose := "--no-backup", func() { fixture.EraseMembers(c, "catalog") }
				switch how {
				case "an earlier backup":
					from = filepath.Join(t.TempDir(), "backup")
					c.Run("backup", from)
				case "an old copy":
					lose = c.CopyGroup("catalog1")
				}
				c.Eventually("", func() error { return locked.CreateBucket(ctx) })
				c.Run("bucket", "write-once", "locked", "--yes")
				c.Must(locked.Put(ctx, o))
				time.Sleep(10 * time.Second)
				lose()
				fixture.RestoreMetadata(c, from)
				c.Must(fixture.SettledRead(t, c, locked, o))
				for _, err := range []error{locked.Delete(ctx, o.Key), locked.Put(ctx, load.Object{Key: o.Key, Size: 1})} {
					if load.StatusOf(err) != http.StatusForbidden {
						t.Errorf("a change of the object gets %v", err)
					}
				}
			})
		})
	}
}
