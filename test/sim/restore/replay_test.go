package restore_test

import (
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// What a restore makes current in a write-once bucket can never be put right, so it must be the version that was locked.
func TestARestoreKeepsTheLockedVersionInAWriteOnceBucket(t *testing.T) {
	t.Parallel()
	const flags = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --reclaim-after 15s --grace-period 168h"
	locked, other := load.Object{Key: "swath", Seed: 1, Size: 300e3}, load.Object{Key: "swath", Seed: 2, Size: 300e3}
	restoreAndJudge := func(t *testing.T, c *labtest.Cluster, group, backup string) {
		time.Sleep(time.Minute) // well past reclaim_after
		c.Must(c.Clients[0].Get(t.Context(), locked))
		fixture.EraseMembers(c, group)
		fixture.RestoreMetadata(c, backup)
		if err := fixture.SettledRead(t, c, c.Clients[0], locked); err != nil {
			t.Errorf("the locked version is no longer current: %v. A read of the other gives %v, and writing it again %v",
				err, c.Clients[0].Get(t.Context(), other), c.Clients[0].Put(t.Context(), locked))
		}
	}

	// The sound first group knows that the bucket is write-once, but not that it became so after the second write.
	t.Run("corrected, and then locked", func(t *testing.T) {
		labtest.Simulate(t, flags+" --catalog-groups 2", func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
				if cluster.Catalog.Group(labtest.Bucket, locked.Key) != 1 {
					return errors.New("the key is not in the second group")
				}
				return nil
			}))
			c.Must(c.Clients[0].Put(t.Context(), other))
			c.Run("backup", backup)
			c.Must(c.Clients[0].Put(t.Context(), locked))
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			restoreAndJudge(t, c, "catalog2", backup)
		})
	})

	// Only the nodes remember that the bucket is write-once.
	t.Run("locked, and then a later write was refused", func(t *testing.T) {
		labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("backup", backup)
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			finishLocked := fixture.PutHeldAtItsEnd(t, c.Clients[0], locked, nil)
			finishOther := fixture.PutHeldAtItsEnd(t, c.Clients[0], other, nil)
			c.Must(finishLocked())
			if err := finishOther(); load.StatusOf(err) != http.StatusForbidden {
				t.Fatalf("the second write got %v", err)
			}
			restoreAndJudge(t, c, "catalog1", backup)
		})
	})

	// The backup knows that the bucket is write-once. The write that began first is not the one that won.
	t.Run("locked, and then a slower write was refused", func(t *testing.T) {
		labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			c.Run("backup", backup)
			finishOther := fixture.PutHeldAtItsEnd(t, c.Clients[0], other, nil)
			c.Must(c.Clients[0].Put(t.Context(), locked))
			if err := finishOther(); load.StatusOf(err) != http.StatusForbidden {
				t.Fatalf("the slower write got %v", err)
			}
			restoreAndJudge(t, c, "catalog1", backup)
		})
	})
}

// Two PUTs race for a key of a write-once bucket. The one that began first ends last, and gets 403. Its stripes
// outlast reclaim_after by a grace period, as all of that bucket do. A restore must not put it in the winner's place.
func TestARestoreDoesNotReplaceAWriteOnceObjectByTheWriteThatLost(t *testing.T) {
	labtest.Simulate(t, "--reclaim-after 5s --grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		rollBack := c.CopyGroup("catalog1")
		c.Eventually("writes work", func() error { return client.Put(ctx, load.Object{Key: "other", Size: 1e3}) })

		loser, winner := load.Object{Key: "scene", Seed: 1, Size: 1e6}, load.Object{Key: "scene", Seed: 2, Size: 1e6}
		finish := fixture.BeginHeldPut(ctx, client, loser, nil)
		c.Must(c.Clients[2].Put(ctx, winner))
		if err := finish(); load.StatusOf(err) != http.StatusForbidden {
			t.Fatalf("the second write to end got %v", err)
		}
		c.Must(client.Get(ctx, winner))
		time.Sleep(30 * time.Second) // far longer than reclaim_after

		rollBack()
		c.Run("restore", "--no-backup")
		c.Healed()
		c.Eventually("reads work", func() error { return client.Get(ctx, load.Object{Key: "other", Size: 1e3}) })
		if err := client.Get(ctx, winner); err != nil {
			t.Fatalf("the acknowledged write-once object is gone: %v; the refused write is there: %t", err, client.Get(ctx, loser) == nil)
		}
	})
}

// Two PUTs of a key overlap in the time that a rollback loses, and the one that began first commits first or last.
// After the restore, a read must give what it gave before.
func TestARestoreKeepsTheAcknowledgedWriteCurrent(t *testing.T) {
	first, second := load.Object{Key: "scene", Seed: 1, Size: 1e6}, load.Object{Key: "scene", Seed: 2, Size: 1e6}
	races := map[string]func(*testing.T, *labtest.Cluster){
		"the other got 412": func(t *testing.T, c *labtest.Cluster) {
			create := http.Header{"If-None-Match": {"*"}}
			finishFirst := fixture.BeginHeldPut(t.Context(), c.Clients[0], first, create)
			finishSecond := fixture.BeginHeldPut(t.Context(), c.Clients[2], second, create)
			c.Must(finishFirst())
			if err := finishSecond(); load.StatusOf(err) != http.StatusPreconditionFailed {
				t.Fatalf("the second write got %v", err)
			}
		},
		"the other was overwritten": func(t *testing.T, c *labtest.Cluster) {
			finishFirst := fixture.BeginHeldPut(t.Context(), c.Clients[0], first, nil)
			c.Must(c.Clients[2].Put(t.Context(), second))
			c.Must(finishFirst())
		},
	}
	t.Parallel()
	for name, race := range races {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--reclaim-after 15m", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, other := t.Context(), c.Clients[0], load.Object{Key: "other", Size: 1e3}
				rollBack := c.CopyGroup("catalog1")
				c.Eventually("writes work", func() error { return client.Put(ctx, other) })
				race(t, c)
				c.Must(client.Get(ctx, first))
				time.Sleep(10 * time.Second)

				rollBack()
				c.Run("restore", "--no-backup")
				c.Healed()
				c.Eventually("reads work", func() error { return client.Get(ctx, other) })
				if err := client.Get(ctx, first); err != nil {
					t.Fatalf("the last acknowledged write is not current: %v; the other is: %t", err, client.Get(ctx, second) == nil)
				}
			})
		})
	}
}

// One gateway's clock is ahead by less than anything warns of. The second write begins a second after the first was
// acknowledged, so there is no doubt which is the later.
func TestARestoreOrdersOverwritesWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]time.Duration{"right clocks": 0, "one is 3 s ahead": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				ctx, backup := t.Context(), filepath.Join(t.TempDir(), "backup")
				first, second := load.Object{Key: "latest", Seed: 1, Size: 3000}, load.Object{Key: "latest", Seed: 2, Size: 3000}
				c.Must(c.Sim.Skew(ahead, "a-gateway1"))
				time.Sleep(time.Minute)
				c.Run("backup", backup)
				c.Must(c.At("a")[0].Put(ctx, first))
				time.Sleep(time.Second)
				c.Must(c.At("b")[0].Put(ctx, second))
				if s := c.Healed(); len(s.Problems) > 0 {
					t.Fatalf("the status warns: %+v", s.Problems)
				}

				fixture.EraseMembers(c, "catalog")
				fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, c.Clients[0], second); err != nil {
					t.Errorf("the last acknowledged write is not current: %v (a read of the one before gives %v)", err, c.Clients[0].Get(ctx, first))
				}
			})
		})
	}
}

// The deletes are acknowledged in the time that the group loses, and their space has not been freed yet.
func TestARestoreKeepsDeletedWhatWasDeletedInTheLostTime(t *testing.T) {
	t.Parallel()
	// Each marks the start of the lost time, and gives what loses it and restores the group.
	for name, mark := range map[string]func(*testing.T, *labtest.Cluster) (loseAndRestore func()){
		"a group that has gone back": func(_ *testing.T, c *labtest.Cluster) func() {
			rollBack := c.CopyGroup("catalog1")
			return func() {
				rollBack()
				fixture.RestoreMetadata(c, "--no-backup")
			}
		},
		"an erased group": func(t *testing.T, c *labtest.Cluster) func() {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("backup", backup)
			return func() {
				fixture.EraseMembers(c, "catalog")
				fixture.RestoreMetadata(c, backup)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				ctx, client := t.Context(), c.Clients[0]
				earlier, later := load.Object{Key: "written-earlier", Size: 1e6}, load.Object{Key: "written-in-the-lost-time", Size: 3000}
				fixture.PutSmall(t, c, "kept", 5)
				c.Must(client.Put(ctx, earlier))

				loseAndRestore := mark(t, c)
				c.Must(client.Put(ctx, later))
				c.Must(client.Delete(ctx, earlier.Key))
				c.Must(client.Delete(ctx, later.Key))
				time.Sleep(10 * time.Second)
				loseAndRestore()

				for _, o := range []load.Object{earlier, later} {
					if err := fixture.SettledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
						t.Errorf("%s was deleted, and is back: a read gives %v", o.Key, err)
					}
				}
				c.Verify(c.Clients)
			})
		})
	}
}

// A gateway dies between a commit and its verdict. Others have read the object, so a restore must keep it current.
func TestARestoreKeepsWhatWasReadBeforeItsVerdict(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, reader := t.Context(), c.At("b")[0]
		old, o := load.Object{Key: "scene", Seed: 1, Size: 1e6}, load.Object{Key: "scene", Seed: 2, Size: 1e6}
		c.Must(reader.Put(ctx, old))
		for delay := 20 * time.Millisecond; ; delay += 10 * time.Millisecond {
			if delay > 300*time.Millisecond {
				t.Fatal("no gateway died at the right moment")
			}
			c.Eventually("the old version", func() error { return c.At("a")[0].Put(ctx, old) })
			finish, answer := fixture.BeginHeldPut(ctx, c.At("a")[0], o, nil), make(chan error, 1)
			go func() { answer <- finish() }()
			time.Sleep(delay)
			c.Lab("kill", "a-gateway1")
			err := <-answer
			c.Lab("start", "a-gateway1")
			if time.Sleep(time.Second); err != nil && reader.Get(ctx, o) == nil {
				c.Note("it died after %v", delay)
				break
			}
		}
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Eventually("the version that was read", func() error { return reader.Get(ctx, o) })
	})
}

// Two creates are stored alike. One is acknowledged, and the other's gateway dies before it learns that it has lost.
func TestARestoreTellsAWinnerFromALoserThatHeardNothing(t *testing.T) {
	t.Parallel()
	for name, loserFirst := range map[string]bool{"the loser began first": true, "the winner began first": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				ctx, reader, create := t.Context(), c.At("b")[0], http.Header{"If-None-Match": {"*"}}
				winner, loser := load.Object{Key: "scene", Seed: 1, Size: 1e6}, load.Object{Key: "scene", Seed: 2, Size: 1e6}
				c.Must(c.At("a")[0].Put(ctx, load.Object{Key: "warm", Size: 1e6}))
				var finishWinner func() error
				if !loserFirst {
					finishWinner = fixture.BeginHeldPut(ctx, reader, winner, create)
				}
				finishLoser := fixture.BeginHeldPut(ctx, c.At("a")[0], loser, create)
				if loserFirst {
					finishWinner = fixture.BeginHeldPut(ctx, reader, winner, create)
				}
				c.Must(finishWinner())
				fixture.EraseMembers(c, "catalog")
				answer := make(chan error, 1)
				go func() { answer <- finishLoser() }()
				time.Sleep(200 * time.Millisecond)
				c.Lab("kill", "a-gateway1")
				<-answer
				fixture.RestoreMetadata(c, "--no-backup")
				if err := fixture.SettledRead(t, c, reader, winner); err != nil {
					t.Errorf("the winner gives %v", err)
				}
			})
		})
	}
}

// An upload is aborted and a bucket deleted in the time that is lost. An object is written, with a checksum.
func TestARestoreGivesBackWhatClientsWereTold(t *testing.T) {
	t.Parallel()
	for name, erase := range map[string]bool{"an erased group": true, "a group that has gone back": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				doomed := fixture.ClientOf(c, "doomed", load.Credentials{})
				defer doomed.Close()
				o := load.Object{Key: "scene", Size: 3000}
				c.Must(errors.Join(doomed.CreateBucket(ctx), doomed.Put(ctx, o)))
				aborted, err := client.StartUpload(ctx, load.Object{Key: "aborted", Size: 1e6})
				c.Must(err)
				c.Must(aborted.SendParts(ctx, 1e6))
				c.Run("backup", backup)
				lose := func() { fixture.EraseMembers(c, "catalog") }
				if !erase {
					lose = c.CopyGroup("catalog1")
				}

				c.Eventually("deleted", func() error { return doomed.Delete(ctx, o.Key) })
				c.Must(errors.Join(fixture.SendAndClose(ctx, doomed, load.Request{Method: http.MethodDelete}), aborted.Abort(ctx)))
				finish := fixture.PutHeldAtItsEnd(t, client, o, http.Header{"X-Amz-Sdk-Checksum-Algorithm": {"CRC32"}})
				time.Sleep(5 * time.Second)
				c.Must(finish())
				describe := func() string {
					answer, err := client.Do(ctx, load.Request{Method: http.MethodHead, Key: o.Key, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}})
					c.Must(err)
					answer.Body.Close()
					answer.Header.Del("Date")
					answer.Header.Del("X-Amz-Request-Id")
					return fmt.Sprint(answer.Header)
				}
				told := describe()
				time.Sleep(10 * time.Second)

				lose()
				fixture.RestoreMetadata(c, backup)
				c.Must(fixture.SettledRead(t, c, client, o))
				if now := describe(); now != told {
					t.Errorf("the object was %s, and is %s", told, now)
				}
				if n := fixture.CountOpenUploads(t, client); n > 0 {
					t.Errorf("%d aborted uploads are open again", n)
				}
				if err := fixture.SendAndClose(ctx, doomed, load.Request{Method: http.MethodHead}); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted bucket gives %v", err)
				}
			})
		})
	}
}

// A rollback loses an overwrite and a delete, and nobody is left who could notice.
func TestAMergeIntoASoundGroupReplaysWhatItLost(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		o, deleted := load.Object{Key: "scene", Size: 3000}, load.Object{Key: "deleted", Size: 3000}
		c.Must(errors.Join(client.Put(ctx, o), client.Put(ctx, deleted)))
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		rollBack := c.CopyGroup("catalog1")
		o.Seed++
		c.Eventually("replaced", func() error { return client.Put(ctx, o) })
		c.Must(client.Delete(ctx, deleted.Key))
		gateways := labtest.Names(c.Processes("gateway", ""))
		c.Lab("destroy", gateways...)
		rollBack()
		c.Lab("start", fixture.GatewaysAndHealers(c)...)
		fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		c.Eventually("the later version", func() error { return client.Get(ctx, o) })
		if err := client.Get(ctx, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

// The catalog is lost twice, and no backup or copy is from after the first restore.
func TestADeletedVersionReturnsInNeitherOfTwoRestores(t *testing.T) {
	t.Parallel()
	const flags = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 " +
		"--reclaim-after 15s --abandon-after 5s --audit-every 2s"
	for _, from := range []string{"no backup", "an old backup", "an old copy"} {
		t.Run(from, func(t *testing.T) {
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], "--no-backup"
				deleted := []load.Object{{Key: "small", Size: 3000}, {Key: "empty"}, {Key: "multipart", Size: 200e3, Parts: 1}}
				for _, o := range deleted {
					c.Must(client.Put(ctx, o))
				}
				fixture.PutSmall(t, c, "kept", 5)
				lose := func() { fixture.EraseMembers(c, "catalog") }
				switch from {
				case "an old backup":
					backup = filepath.Join(t.TempDir(), "backup")
					c.Run("backup", backup)
				case "an old copy":
					rollBack := c.CopyGroup("catalog1")
					lose = func() { rollBack() }
				}
				for _, o := range deleted {
					c.Eventually("", func() error { return client.Delete(ctx, o.Key) })
				}
				for _, restore := range []string{"first", "second"} {
					lose()
					fixture.RestoreMetadata(c, backup)
					for _, o := range deleted {
						if err := fixture.SettledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
							t.Fatalf("after the %s restore, %s gives %v", restore, o.Key, err)
						}
					}
					c.Verify(c.Clients)
					if restore == "first" {
						time.Sleep(time.Minute) // in which the stripes are freed
					}
				}
			})
		})
	}
}

// A PUT may take days. This one is acknowledged in the time that its group then loses.
func TestARestoreKeepsASlowPutThatWasAcknowledgedInTheLostTime(t *testing.T) {
	t.Parallel()
	for name, copyCatalog := range rollbacks {
		for _, takes := range []time.Duration{270 * time.Minute, 330 * time.Minute} {
			t.Run(fmt.Sprint(name, " after ", takes), func(t *testing.T) { loseASlowPut(t, takes, copyCatalog) })
		}
	}
}

func loseASlowPut(t *testing.T, takes time.Duration, copyCatalog loss) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --abandon-after 24h", func(t *testing.T, c *labtest.Cluster) {
		client, o := c.Clients[0], load.Object{Key: "slow", Size: 140e6, Thin: true}
		c.Must(c.Sim.Skew(-takes, fixture.GatewaysAndHealers(c)...)) // the clocks' step stands for the hours
		time.Sleep(20 * time.Second)
		finish := fixture.PutHeldAtItsEnd(t, client, o, nil)
		time.Sleep(2 * time.Second)
		c.Must(c.Sim.Skew(0, fixture.GatewaysAndHealers(c)...))
		time.Sleep(12 * time.Second)
		rollBack := copyCatalog(c)
		c.Must(finish())
		time.Sleep(10 * time.Second)

		rollBack()
		fixture.RestoreMetadata(c, "--no-backup")
		if err := fixture.SettledRead(t, c, client, o); err != nil {
			t.Errorf("the acknowledged object gives %v", err)
		}
	})
}

// A part is acknowledged, and then replaced through a gateway whose clock is a little behind the first one's.
func TestARestoreKeepsThePartThatWasAcknowledgedLast(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, first, second := t.Context(), load.Object{Key: "scene", Seed: 1, Size: 3000}, load.Object{Key: "scene", Seed: 2, Size: 3000}
		c.Must(c.Sim.Skew(3*time.Second, "a"))
		time.Sleep(20 * time.Second)
		answer, err := c.Clients[0].Do(ctx, load.Request{Method: http.MethodPost, Key: first.Key, Query: url.Values{"uploads": {""}}})
		c.Must(err)
		var upload struct{ UploadId string }
		c.Must(xml.NewDecoder(answer.Body).Decode(&upload))
		answer.Body.Close()
		send := func(site string, o load.Object) (tag string) {
			q := url.Values{"uploadId": {upload.UploadId}, "partNumber": {"1"}}
			answer, err := c.At(site)[0].Do(ctx, load.Request{Method: http.MethodPut, Key: o.Key, Query: q, Body: o.Reader(0, o.Size), Size: o.Size})
			c.Must(err)
			answer.Body.Close()
			return answer.Header.Get("ETag")
		}
		send("a", first)
		manifest := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", send("b", second))

		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Eventually("", func() error { return c.Clients[0].Put(ctx, load.Object{Key: "other", Size: 1}) })
		c.Must(fixture.SendAndClose(ctx, c.Clients[0], load.Request{
			Method: http.MethodPost, Key: first.Key, Query: url.Values{"uploadId": {upload.UploadId}},
			Body: strings.NewReader(manifest), Size: int64(len(manifest)),
		}))
		c.Must(c.Clients[0].Get(ctx, second))
	})
}

// A backup reads the buckets first. Before it has come to the second group, one of them is deleted, made again and written to.
func TestABackupMayStraddleTwoBucketsOfOneName(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --catalog-groups 2", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), fixture.ClientOf(c, "again", load.Credentials{}), filepath.Join(t.TempDir(), "backup")
		defer client.Close()
		fixture.PutSmall(t, c, "kept", 8)
		c.Must(client.CreateBucket(ctx))
		var objects []load.Object
		remake := sync.OnceFunc(func() {
			c.Must(errors.Join(fixture.SendAndClose(ctx, client, load.Request{Method: http.MethodDelete}), client.CreateBucket(ctx)))
			for i := range 8 {
				objects = append(objects, load.Object{Key: fmt.Sprint(i), Seed: uint64(i), Size: 3000})
				c.Must(client.Put(ctx, objects[i]))
			}
		})
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			saved, err := recovery.Backup(ctx, cluster, backup, func(string, int, int) { remake() })
			if err == nil && saved.Objects <= 8 {
				err = errors.New("the backup has nothing of the later bucket")
			}
			return err
		}))
		fixture.EraseMembers(c, "catalog")
		if r := fixture.RestoreMetadata(c, backup); r.SetAside > 0 {
			t.Errorf("%d versions were set aside", r.SetAside)
		}
		for _, o := range objects {
			c.Must(fixture.SettledRead(t, c, client, o))
		}
	})
}

// The upload is open in the backup, or in the copy to which its group goes back. By the loss its object has been freed.
func TestARestoreDoesNotReopenAnUploadThatWasCompleted(t *testing.T) {
	t.Parallel()
	losses := maps.Clone(rollbacks)
	losses["erased"] = func(c *labtest.Cluster) func() { return func() { fixture.EraseMembers(c, "catalog") } }
	for name, copyCatalog := range losses {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				u, err := client.StartUpload(ctx, load.Object{Key: "scene", Size: 300e3})
				c.Must(err)
				c.Must(u.SendParts(ctx, 300e3))
				c.Run("backup", backup)
				lose := copyCatalog(c)
				c.Must(errors.Join(u.Complete(ctx), client.Delete(ctx, "scene")))
				time.Sleep(20 * time.Second)
				c.Await("it is freed", func(s *report.Status) bool { return s.StoredBytes == 0 })
				lose()
				fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, client, load.Object{Key: "scene"}); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object gives %v", err)
				}
				if n := fixture.CountOpenUploads(t, client); n > 0 {
					t.Errorf("%d uploads are open", n)
				}
			})
		})
	}
}

// The group goes back to before a bucket was deleted and made again. The backup has the later one.
func TestARestoreTakesTheLaterBucketOfANameFromTheBackup(t *testing.T) {
	t.Parallel()
	for name, copyCatalog := range rollbacks {
		t.Run(name, func(t *testing.T) { loseARemadeBucket(t, copyCatalog) })
	}
}

func loseARemadeBucket(t *testing.T, copyCatalog loss) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		before, after := load.Object{Key: "before", Size: 3000}, load.Object{Key: "after", Size: 3000}
		rollBack := copyCatalog(c)
		c.Must(errors.Join(fixture.SendAndClose(ctx, client, load.Request{Method: http.MethodDelete}), client.CreateBucket(ctx), client.Put(ctx, before)))
		c.Run("backup", backup)
		time.Sleep(10 * time.Second)
		rollBack()
		fixture.RestoreMetadata(c, backup)
		c.Eventually("a write after the restore", func() error { return client.Put(ctx, after) })
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		c.Must(errors.Join(fixture.SettledRead(t, c, client, before), fixture.SettledRead(t, c, client, after)))
	})
}

// A bucket is deleted with an upload open, whose part stays on the nodes for the grace period, and its name is taken again.
func TestADeletedBucketsUploadStaysOutOfTheNextThroughTwoRestores(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		o := load.Object{Key: "later", Size: 3000}
		u, err := client.StartUpload(ctx, load.Object{Key: "secret", Size: 300e3})
		c.Must(err)
		c.Must(u.SendParts(ctx, 300e3))
		c.Run("backup", backup)
		_, err = client.StartUpload(ctx, load.Object{Key: "begun"})
		c.Must(errors.Join(err, u.SendPart(ctx, 0)))
		c.Must(errors.Join(fixture.SendAndClose(ctx, client, load.Request{Method: http.MethodDelete}), client.CreateBucket(ctx), client.Put(ctx, o)))
		for round := range 2 {
			fixture.EraseMembers(c, "catalog")
			fixture.RestoreMetadata(c, backup)
			c.Must(fixture.SettledRead(t, c, client, o))
			if n := fixture.CountOpenUploads(t, client); n > 0 {
				t.Fatalf("after %d restores the later bucket has %d uploads", round+1, n)
			}
			c.Run("backup", backup)
		}
	})
}

// The backup has uploads of the second group, and not their buckets. Those are then deleted, and one is made again.
func TestABucketThatWasMadeDuringABackupStaysDeleted(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --catalog-groups 2", func(t *testing.T, c *labtest.Cluster) {
		ctx, backup := t.Context(), filepath.Join(t.TempDir(), "backup")
		deleted, again := fixture.ClientOf(c, "deleted", load.Credentials{}), fixture.ClientOf(c, "again", load.Credentials{})
		defer load.Clients{deleted, again}.Close()
		kept := fixture.PutSmall(t, c, "kept", 8)
		begin := sync.OnceFunc(func() {
			for _, client := range []*load.Client{deleted, again} {
				c.Must(client.CreateBucket(ctx))
				for i := range 8 {
					_, err := client.StartUpload(ctx, load.Object{Key: fmt.Sprint(i)})
					c.Must(err)
				}
			}
		})
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			saved, err := recovery.Backup(ctx, cluster, backup, func(string, int, int) { begin() })
			if err == nil && saved.Uploads == 0 {
				err = errors.New("the backup has none of the uploads")
			}
			return err
		}))
		remove := load.Request{Method: http.MethodDelete}
		c.Must(errors.Join(fixture.SendAndClose(ctx, deleted, remove), fixture.SendAndClose(ctx, again, remove), again.CreateBucket(ctx)))
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		for _, o := range kept { // until both groups answer
			c.Must(fixture.SettledRead(t, c, c.Clients[0], o))
		}
		if err := fixture.SendAndClose(ctx, deleted, load.Request{Method: http.MethodHead}); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted bucket gives %v", err)
		}
		if n := fixture.CountOpenUploads(t, again); n > 0 {
			t.Errorf("the later bucket has %d uploads", n)
		}
	})
}
