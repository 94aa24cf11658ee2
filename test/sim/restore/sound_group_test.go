package restore_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two writers race with the same condition, and the winner is acknowledged. The loser is stored in full, but its commit
// finds the group closed. The group has lost nothing, so a merge into it must leave the winner where it is.
func TestAMergeKeepsTheWinnerOfAConditionalRace(t *testing.T) {
	t.Parallel()
	winner, loser := load.Object{Key: "raced", Seed: 1, Size: 100e3}, load.Object{Key: "raced", Seed: 2, Size: 100e3}
	race := func(t *testing.T, c *labtest.Cluster, condition http.Header) (finishLoser func() error) {
		finishLoser = fixture.PutHeldAtItsEnd(t, c.Clients[0], loser, condition)
		c.Must(fixture.SendAndClose(t.Context(), c.Clients[1], load.Request{
			Method: http.MethodPut, Key: winner.Key, Header: condition, Body: winner.Reader(0, winner.Size), Size: winner.Size,
		}))
		return finishLoser
	}
	judge := func(t *testing.T, c *labtest.Cluster) {
		if err := fixture.SettledRead(t, c, c.Clients[1], winner); err != nil {
			t.Errorf("the acknowledged winner is no longer current: %v (a read of the loser gives %v)", err, c.Clients[1].Get(t.Context(), loser))
		}
	}

	t.Run("the loser ends meanwhile", func(t *testing.T) {
		labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			c.Lab("pause", c.Nodes("b")[0]) // so that the restore takes some seconds between closing the group and listing
			time.Sleep(10 * time.Second)
			for i := range 40 { // so that every volume of copies, whose turns last 2 s, is in the restore's census
				c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: fmt.Sprint("earlier-", i), Size: 1}))
				time.Sleep(time.Second)
			}
			finishLoser := race(t, c, http.Header{"If-None-Match": {"*"}})
			restored := make(chan error, 1)
			go func() {
				_, err := c.Try("restore", "--no-backup", "--group", "catalog1")
				restored <- err
			}()
			time.Sleep(time.Second)
			if err := finishLoser(); load.StatusOf(err) != http.StatusPreconditionFailed {
				t.Fatalf("the loser got %v", err)
			}
			c.Must(<-restored)
			judge(t, c)
		})
	})

	// The merge comes later, as it does when an operator follows the warning unreferenced-objects.
	t.Run("the loser hears nothing", func(t *testing.T) {
		labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: winner.Key}))
			finishLoser := race(t, c, http.Header{"If-Match": {`"d41d8cd98f00b204e9800998ecf8427e"`}}) // the empty object's
			members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog1") })
			c.Lab("kill", members...)
			answer := make(chan error, 1)
			go func() { answer <- finishLoser() }()
			time.Sleep(time.Second) // it is stored, and waits to commit
			c.Lab("kill", "a-gateway1")
			if err := <-answer; err == nil || load.StatusOf(err) != 0 {
				t.Fatalf("the loser got %v", err)
			}
			c.Lab("start", append(members, "a-gateway1")...)
			c.Healed()
			c.Must(fixture.SettledRead(t, c, c.Clients[1], winner))
			fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
			judge(t, c)
		})
	})
}

// A PUT with If-None-Match is stored after its rival was acknowledged, and hears 503 since the catalog is down. Its
// gateway then dies. The group has lost nothing, so a merge into it must leave the rival current.
func TestAMergeIntoASoundGroupKeepsTheWinnerOfAConditionalRace(t *testing.T) {
	labtest.Simulate(t, "--abandon-after 6h", func(t *testing.T, c *labtest.Cluster) {
		ctx, reader, create := t.Context(), c.Clients[2], http.Header{"If-None-Match": {"*"}}
		members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool {
			return !strings.HasPrefix(name, "catalog")
		})
		other := load.Object{Key: "other", Size: 1e3}
		c.Must(reader.Put(ctx, other))

		winner, loser := load.Object{Key: "scene", Seed: 1, Size: 1e4}, load.Object{Key: "scene", Seed: 2, Size: 1e4}
		finishWinner := fixture.BeginHeldPut(ctx, reader, winner, create)
		finishLoser := fixture.BeginHeldPut(ctx, c.Clients[0], loser, create)
		c.Must(finishWinner())
		c.Lab("kill", members...)
		if err := finishLoser(); load.StatusOf(err) != http.StatusServiceUnavailable {
			t.Fatalf("without a catalog, the second write got %v", err)
		}
		c.Lab("kill", "a-gateway1")
		c.Lab("start", append(members, "a-gateway1")...)
		c.Healed()
		c.Eventually("the winner is current", func() error { return reader.Get(ctx, winner) })

		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Eventually("reads work", func() error { return reader.Get(ctx, other) })
		if err := reader.Get(ctx, winner); err != nil {
			t.Fatalf("the winner is not current: %v; the write whose condition failed is: %t", err, reader.Get(ctx, loser) == nil)
		}
	})
}

// The group has lost nothing, and knows that each of these has ended. A merge must not bring any of them back.
func TestAMergeIntoASoundGroupRevivesNothingThatHasEnded(t *testing.T) {
	t.Parallel()
	o := load.Object{Key: "draft", Seed: 1, Size: 300e3}
	beginUpload := func(t *testing.T, c *labtest.Cluster) *load.Upload {
		time.Sleep(20 * time.Second) // past the healers' first pruning; the next is ten minutes later
		u, err := c.Clients[0].StartUpload(t.Context(), o)
		c.Must(err)
		c.Must(u.SendParts(t.Context(), 5<<20))
		return u
	}
	merge := func(t *testing.T, c *labtest.Cluster) error {
		time.Sleep(5 * time.Second)
		fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		return fixture.SettledRead(t, c, c.Clients[0], o)
	}
	deleteBucket := load.Request{Method: http.MethodDelete}

	t.Run("a deleted bucket", func(t *testing.T) {
		labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			beginUpload(t, c)
			c.Must(fixture.SendAndClose(t.Context(), c.Clients[0], deleteBucket))
			_ = merge(t, c)
			if err := fixture.SendAndClose(t.Context(), c.Clients[0], load.Request{Method: http.MethodHead}); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("the deleted bucket is back: a HEAD gives %v", err)
			}
		})
	})
	t.Run("a deleted bucket that the backup has", func(t *testing.T) {
		labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("backup", backup)
			c.Must(fixture.SendAndClose(t.Context(), c.Clients[0], deleteBucket))
			fixture.RestoreMetadata(c, backup, "--group", "catalog1")
			_ = fixture.SettledRead(t, c, c.Clients[0], o)
			if err := fixture.SendAndClose(t.Context(), c.Clients[0], load.Request{Method: http.MethodHead}); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("the deleted bucket is back: a HEAD gives %v", err)
			}
		})
	})
	t.Run("an earlier bucket's upload", func(t *testing.T) {
		labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			u := beginUpload(t, c)
			c.Must(errors.Join(fixture.SendAndClose(t.Context(), c.Clients[0], deleteBucket), c.Clients[0].CreateBucket(t.Context())))
			_ = merge(t, c)
			if n := fixture.CountOpenUploads(t, c.Clients[0]); n > 0 {
				t.Errorf("the new bucket lists %d uploads of the deleted one, and completing it gives %v", n, u.Complete(t.Context()))
			}
		})
	})
	t.Run("an aborted upload in a write-once bucket", func(t *testing.T) {
		labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			c.Must(beginUpload(t, c).Abort(t.Context()))
			_ = merge(t, c)
			if n := fixture.CountOpenUploads(t, c.Clients[0]); n > 0 {
				t.Errorf("%d aborted uploads are open again", n)
			}
		})
	})
	t.Run("a refused completion in a write-once bucket", func(t *testing.T) {
		labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			ctx, client := t.Context(), c.Clients[0]
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			u := beginUpload(t, c)
			answer, err := client.Do(ctx, load.Request{Method: http.MethodGet, Query: url.Values{"uploads": {""}}})
			c.Must(err)
			listed, _ := io.ReadAll(answer.Body)
			answer.Body.Close()
			id := regexp.MustCompile(`<UploadId>(\w+)<`).FindSubmatch(listed)[1]
			data, _ := io.ReadAll(o.Reader(0, o.Size))
			list := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum(data))
			err = fixture.SendAndClose(ctx, client, load.Request{
				Method: http.MethodPost, Key: o.Key, Query: url.Values{"uploadId": {string(id)}},
				Header: http.Header{"If-Match": {"*"}}, Body: bytes.NewReader(list), Size: int64(len(list)),
			})
			if load.StatusOf(err) != http.StatusNotFound {
				t.Fatalf("the completion got %v", err)
			}
			c.Must(u.Abort(ctx))
			if err := merge(t, c); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("an upload that was refused and aborted is now an object: a read gives %v, and a delete %v", err, client.Delete(ctx, o.Key))
			}
		})
	})
}

// Aborts race with completions in a write-once bucket. Where the abort won and the completion got 404, a merge into
// the sound group must not make an object, which nobody could then delete.
func TestAMergeDoesNotCompleteAnAbortedUploadInAWriteOnceBucket(t *testing.T) {
	labtest.Simulate(t, "--grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		var aborted []string
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 20 * time.Millisecond {
			o := load.Object{Key: fmt.Sprint("scene-", delay), Size: 1e5}
			upload, err := client.StartUpload(ctx, o)
			c.Must(err)
			c.Must(upload.SendParts(ctx, o.Size))
			completed := make(chan error)
			go func() { completed <- upload.Complete(ctx) }()
			time.Sleep(delay)
			if abort, completion := upload.Abort(ctx), <-completed; abort == nil && load.StatusOf(completion) == http.StatusNotFound {
				aborted = append(aborted, o.Key)
			}
		}
		if len(aborted) == 0 {
			t.Fatal("no abort won")
		}
		time.Sleep(30 * time.Second) // far longer than reclaim_after

		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Healed()
		for _, key := range aborted {
			if err := client.Get(ctx, load.Object{Key: key, Size: 1e5}); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("%s was aborted, and its completion refused, but a read gives error %v", key, err)
			}
		}
	})
}

// A bucket is deleted, and its unfinished upload ends with it. A merge into the sound group must not make it again.
func TestAMergeIntoASoundGroupLeavesADeletedBucketDeleted(t *testing.T) {
	labtest.Simulate(t, "--reclaim-after 15m", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		bucket := func(method string) error {
			r, err := client.Do(ctx, load.Request{Method: method})
			if err == nil {
				err = r.Body.Close()
			}
			return err
		}
		upload, err := client.StartUpload(ctx, load.Object{Key: "unfinished", Size: 1e6})
		c.Must(err)
		c.Must(upload.SendParts(ctx, 1e6))
		c.Must(bucket(http.MethodDelete))
		if err := bucket(http.MethodHead); load.StatusOf(err) != http.StatusNotFound {
			t.Fatalf("the deleted bucket gives error %v", err)
		}

		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Healed()
		if err := bucket(http.MethodHead); load.StatusOf(err) != http.StatusNotFound {
			t.Fatalf("after the merge, the deleted bucket gives error %v", err)
		}
	})
}

// A gateway dies between storing an object and committing it. The client writes the object again, and later deletes it.
// The group knows of both, and loses only what came minutes afterwards.
func TestARestoreKeepsAKeyDeletedThatItsGroupKnowsAsDeleted(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(*testing.T, *labtest.Cluster){
		"a sound group": func(_ *testing.T, c *labtest.Cluster) {
			fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		},
		"a group that has gone back": func(t *testing.T, c *labtest.Cluster) {
			rollBack := c.CopyGroup("catalog1")
			fixture.PutSmall(t, c, "lost", 5)
			rollBack()
			fixture.RestoreMetadata(c, "--no-backup")
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, o := t.Context(), c.At("b")[0], load.Object{Key: "withdrawn", Seed: 1, Size: 100e3}
				finish := fixture.PutHeldAtItsEnd(t, c.At("a")[0], o, nil)
				members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog1") })
				c.Lab("kill", members...)
				answer := make(chan error, 1)
				go func() { answer <- finish() }()
				time.Sleep(time.Second) // it is stored, and waits to commit
				c.Lab("kill", "a-gateway1")
				<-answer
				c.Lab("start", append(members, "a-gateway1")...)
				c.Eventually("the second attempt", func() error { return client.Put(ctx, o) })
				c.Must(client.Delete(ctx, o.Key))
				time.Sleep(2 * time.Minute) // twice abandon_after

				restore(t, c)
				if err := fixture.SettledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object is back: a read gives %v", err)
				}
			})
		})
	}
}

// A private bucket is emptied and deleted, and its name goes to a public one. The first group, which has the buckets, is
// never lost, so the restore can see that the old objects are older than the bucket.
func TestARestorePutsNoEarlierBucketsObjectsInAPublicOne(t *testing.T) {
	t.Parallel()
	t.Run("an erased group", func(t *testing.T) { restoreAfterANewBucket(t, true) })
	t.Run("a group that has gone back", func(t *testing.T) { restoreAfterANewBucket(t, false) })
}

func restoreAfterANewBucket(t *testing.T, erase bool) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --catalog-groups 2", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		var secrets []load.Object
		for i := range 16 {
			secrets = append(secrets, load.Object{Key: fmt.Sprint("secret-", i), Seed: 1, Size: 3000})
			if c.Must(client.Put(ctx, secrets[i])); i == 7 {
				c.Run("backup", backup) // so that half come from there, and half from their fragments
			}
		}
		lose := func() { fixture.EraseMembers(c, "catalog") }
		if !erase {
			lose = c.CopyGroup("catalog1")
			time.Sleep(10 * time.Second)
		}
		c.Eventually("emptied", func() error { return c.Clients.DeleteAll(ctx, secrets, labtest.Batch).Err() })
		c.Must(errors.Join(fixture.SendAndClose(ctx, client, load.Request{Method: http.MethodDelete}), client.CreateBucket(ctx)))
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error { return cluster.Catalog.Publish(ctx, labtest.Bucket) }))
		time.Sleep(10 * time.Second)

		fixture.PutSmall(t, c, "published", 16)
		lose()
		fixture.RestoreMetadata(c, backup)
		stranger := &http.Client{Transport: &http.Transport{DialContext: c.Sim.DialS3(c.Sites[0])}}
		defer stranger.CloseIdleConnections()
		var exposed []string
		for _, o := range secrets {
			_ = fixture.SettledRead(t, c, client, o)
			answer, err := stranger.Get(c.File().Gateways[0].URL + "/" + labtest.Bucket + "/" + o.Key)
			c.Must(err)
			if answer.StatusCode == http.StatusOK && o.Verify(answer.Body, 0, o.Size) == nil {
				exposed = append(exposed, o.Key)
			}
			answer.Body.Close()
		}
		if len(exposed) > 0 {
			t.Errorf("with no key, anyone can read these objects of the private bucket: %v", exposed)
		}
		c.Verify(c.Clients)
	})
}

// An object of over 256 parts keeps its extents in part records, which a gateway's certificate may delete. In a
// write-once bucket, a merge is to record every object's stripes again.
func TestAMergeMendsALargeObjectWhosePartRecordsWereDeleted(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --squeeze --link 0", func(t *testing.T, c *labtest.Cluster) {
		const partSize = 5 << 20
		ctx, client := t.Context(), c.Clients[0]
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		o := load.Object{Key: "mosaic", Seed: 1, Size: 256*partSize + 1, Thin: true}
		u, err := client.StartUpload(ctx, o)
		c.Must(err)
		c.Must(u.SendParts(ctx, partSize))
		c.Must(u.Complete(ctx))
		readSome := func() error {
			_, err := client.GetRange(ctx, o, 3*partSize, 64<<10)
			return err
		}
		c.Must(readSome())

		etcd := fixture.DialAs(c, "a-gateway1", 1)
		defer etcd.Close()
		_, err = etcd.Delete(ctx, "p", clientv3.WithPrefix())
		c.Must(err)
		r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		_ = fixture.SettledRead(t, c, client, load.Object{Key: "absent"})
		if err := readSome(); err != nil {
			t.Errorf("the object gives %v, after a restore that counted %d as mended, %d set aside and doubts %q", err, r.Mended, r.SetAside, r.Doubts)
		}
	})
}

// A catalog group loses one key, its stamp, which a gateway's certificate may delete. It still has every record, and
// the only ones of the S3 keys. A restore must not erase them.
func TestARestoreKeepsTheRecordsOfAGroupThatLacksOnlyItsStamp(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, deleted := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
		fixture.PutSmall(t, c, "kept", 5)
		key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadOnly})
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.CreateAccessKey(ctx, key) })
		c.Must(client.Put(ctx, deleted))
		c.Must(client.Delete(ctx, deleted.Key))

		etcd := fixture.DialAs(c, "a-gateway1", 1)
		defer etcd.Close()
		gone, err := etcd.Delete(ctx, "g")
		if c.Must(err); gone.Deleted != 1 {
			t.Fatal("there was no stamp")
		}
		time.Sleep(10 * time.Second)

		fixture.RestoreMetadata(c, "--no-backup")
		if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
		reader := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
		defer reader.Close()
		if err := fixture.SettledRead(t, c, reader, c.Stored[0]); err != nil {
			t.Errorf("an S3 key that the group had now gets %v", err)
		}
		c.Verify(c.Clients)
	})
}

// A refused write of a write-once bucket comes to the end of its grace period just as a merge begins. The healers have
// decided to erase it, and their calls arrive after the merge has listed it. The test makes those calls, to force the order.
func TestAMergeSetsNothingAsideThatIsBeingErased(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, loser, winner := t.Context(), load.Object{Key: "raced", Seed: 1, Size: 300e3}, load.Object{Key: "raced", Seed: 2, Size: 300e3}
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		finish := fixture.PutHeldAtItsEnd(t, c.Clients[0], loser, nil)
		winnerBegan := stripe.NewBlob(0, time.Now().Add(-time.Second/2)).Stripe(0)
		if c.Must(c.Clients[1].Put(ctx, winner)); finish() == nil {
			t.Fatal("a write-once object was overwritten")
		}
		time.Sleep(10 * time.Second)

		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			var calls []func()
			for _, n := range c.Nodes("") {
				node := cluster.File.Process(n)
				state, err := protocol.PollNode.Call(ctx, cluster.Via(node.Site), wire.Control, node, new(protocol.NodePoll))
				c.Must(err)
				for _, s := range state.Slots {
					l, err := protocol.List.Call(ctx, cluster.Via(node.Site), wire.Control, node, &protocol.ListRequest{Slot: s.Slot, Limit: 1})
					if c.Must(err); len(l.Entries) == 0 || l.Entries[0].ID.Reserved() || l.Entries[0].ID.Compare(winnerBegan) > 0 {
						continue
					}
					calls = append(calls, func() {
						identity, _ := fixture.Stolen(c, cluster.File.Sites[node.Site].Healers[0].Name)
						healer := wire.NewClient(func() *topology.Cluster { return cluster.File }, node.Site, identity)
						defer healer.Close()
						q := &protocol.FreeRequest{Slot: s.Slot, Stripes: []stripe.ID{l.Entries[0].ID}, Permit: state.Permit}
						_, err := protocol.Free.Call(ctx, healer, wire.Control, node, q)
						c.Must(err)
					})
				}
			}
			if len(calls) == 0 {
				t.Fatal("the refused write is on no node")
			}
			_, err := recovery.Restore(ctx, cluster, recovery.Options{Groups: []string{"catalog1"}, Progress: func(step string, _, _ int) {
				for ; step == "filling the catalog" && len(calls) > 0; calls = calls[1:] {
					calls[0]()
				}
			}})
			return err
		}))
		c.Must(fixture.SettledRead(t, c, c.Clients[0], winner))
		fixture.WantSetAside(t, c, loser)
	})
}

// A write-once object is recoded, and a search leaves its old copy alone.
func TestABackupsRecodedObjectStaysThoughItsOldCopyIsFound(t *testing.T) {
	wantBackupsRecodedObject(t, func(t *testing.T, c *labtest.Cluster, _ load.Object, _ catalog.Entry) {
		if r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1"); r.SetAside > 0 || r.ReadBytes == 0 {
			t.Fatalf("the merge gives %+v", r)
		}
	})
}

// A search sets the old copy aside if it cannot read the new one, and that of 0.2.0 always did.
func TestABackupsRecodedObjectStaysThoughItsOldCopyWasSetAside(t *testing.T) {
	wantBackupsRecodedObject(t, func(t *testing.T, c *labtest.Cluster, o load.Object, old catalog.Entry) {
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			hold, err := cluster.Catalog.Hold(t.Context(), 0)
			if err != nil {
				return err
			}
			defer hold.End()
			return hold.SetAside(t.Context(), old)
		}))
		fixture.WantSetAside(t, c, o)
	})
}

// wantBackupsRecodedObject has a write-once object recoded, and lets search meet the old copy. The group then goes back to
// before the PUT, so that only the backup has the record of the new copy.
func wantBackupsRecodedObject(t *testing.T, search func(_ *testing.T, _ *labtest.Cluster, _ load.Object, old catalog.Entry)) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --dead-after 5s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o, backup := t.Context(), c.Clients[0], load.Object{Key: "scene", Size: 3000}, filepath.Join(t.TempDir(), "backup")
		record := func() catalog.Entry {
			e := catalog.Entry{Bucket: labtest.Bucket}
			c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) (err error) {
				e.Object, err = cluster.Catalog.Lookup(ctx, e.Bucket, o.Key)
				return err
			}))
			return e
		}
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		rollBack := c.CopyGroup("catalog1")
		c.Lab("kill", "d-gateway1")
		time.Sleep(10 * time.Second)
		c.Eventually("", func() error { return client.Put(ctx, o) })
		old := record()
		c.Lab("start", "d-gateway1")
		c.Eventually("it is recoded", func() error {
			if time.Sleep(5 * time.Second); len(holdersOfCopies(t, c, o.Key)) < 12 {
				return errors.New("it is on three sites")
			}
			return nil
		})
		if slices.Equal(record().Extents(), old.Extents()) {
			t.Fatal("it has no new copy")
		}
		search(t, c, o, old)
		time.Sleep(30 * time.Second) // in which that gets its verdict
		c.Run("backup", backup)
		rollBack()
		fixture.RestoreMetadata(c, backup)
		c.Must(fixture.SettledRead(t, c, client, o))
	})
}
