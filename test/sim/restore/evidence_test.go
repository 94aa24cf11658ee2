package restore_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two sites' nodes answer from empty folders, as when their disks are not mounted. A restore that finds most of its
// objects on no node must stop. That holds for an erased group, and must for one that still has the only records of them.
func TestAMergeStopsIfMostObjectsAreOnNoNode(t *testing.T) {
	t.Parallel()
	for name, erase := range map[string]bool{"an erased group": true, "a sound group": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				backup := filepath.Join(t.TempDir(), "backup")
				c.Fill(20e6, load.Sizes{Large: 1e6})
				c.Run("backup", backup)
				nodes := slices.Concat(c.Processes("node", "a"), c.Processes("node", "b"))
				c.Lab("kill", append(fixture.GatewaysAndHealers(c), labtest.Names(nodes)...)...)
				time.Sleep(time.Second)
				for _, n := range nodes {
					c.Must(os.Rename(n.Dir, n.Dir+".unmounted"))
				}
				c.Lab("start", labtest.Names(nodes)...)
				if erase {
					fixture.EraseMembers(c, "catalog")
				}
				time.Sleep(5 * time.Second)
				if out, err := c.Try("restore", backup, "--group", "catalog1"); err == nil {
					var r recovery.Report
					c.Must(json.Unmarshal(out, &r))
					t.Errorf("the restore deleted records, with doubts %q", r.Doubts)
				}
			})
		})
	}
}

// Two parts share a stripe, and the client sends one of them again, as after a lost answer. That logs the stripe as
// released, though the other part still needs it. A backup is taken, the upload is completed, and the group is then started
// on a copy from before it began.
func TestARestoreKeepsAnObjectOfWhichAPartWasSentTwice(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]bool{"each part once": false, "a part twice": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
				const partSize = 5 << 20
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				o := load.Object{Key: "image", Seed: 1, Size: 2 * partSize}
				rollBack := c.CopyGroup("catalog1")
				fixture.AwaitWrites(t, c)

				var started struct{ UploadId string }
				answer, err := client.Do(ctx, load.Request{Method: http.MethodPost, Key: o.Key, Query: url.Values{"uploads": {""}}})
				c.Must(err)
				c.Must(xml.NewDecoder(answer.Body).Decode(&started))
				answer.Body.Close()
				var tags [2]string
				send := func(ctx context.Context, i int) error {
					answer, err := client.Do(ctx, load.Request{
						Method: http.MethodPut, Key: o.Key, Body: o.Reader(int64(i)*partSize, partSize), Size: partSize,
						Query: url.Values{"uploadId": {started.UploadId}, "partNumber": {strconv.Itoa(i + 1)}},
					})
					if err != nil {
						return err
					}
					tags[i] = answer.Header.Get("ETag")
					return answer.Body.Close()
				}
				var together errgroup.Group
				for i := range tags {
					together.Go(func() error { return send(ctx, i) })
				}
				c.Must(together.Wait())
				if again {
					c.Must(send(ctx, 0))
				}
				c.Run("backup", backup)
				list := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>"+
					"<Part><PartNumber>2</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", tags[0], tags[1])
				c.Must(fixture.SendAndClose(ctx, client, load.Request{
					Method: http.MethodPost, Key: o.Key, Query: url.Values{"uploadId": {started.UploadId}}, Body: bytes.NewReader(list), Size: int64(len(list)),
				}))
				c.Must(client.Get(ctx, o))

				rollBack()
				r := fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, client, o); err != nil {
					t.Errorf("the acknowledged object gives %v, after a restore with doubts %q", err, r.Doubts)
					time.Sleep(fixture.ChanceForHarm)
					fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
					t.Logf("a second restore, %v later, leaves it at: %v", fixture.ChanceForHarm, fixture.SettledRead(t, c, client, o))
				}
			})
		})
	}
}

// Nodes went off, one site's at a time, and their slots were rebuilt on others. More has been deleted since than written, so
// their old disks list more stripes than the slots' real holders do. They are started for a restore, as the guide
// says. No failure is outstanding.
func TestARestoreIsNotMisledByFormerHolders(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]struct {
		wipe   bool
		groups string
	}{
		"they return empty":        {true, "catalog"},
		"they return as they were": {false, "catalog"},
		"the map is lost too":      {false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 8 --racks-per-site 8 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
				ctx := t.Context()
				write := func(prefix string, n int) (objects []load.Object) {
					for i := range n {
						objects = append(objects, load.Object{Key: fmt.Sprint(prefix, i), Seed: 1, Size: 200e3})
					}
					c.Must(c.Clients.PutAll(ctx, objects, labtest.Batch).Err())
					return objects
				}
				old := write("old-", 100)
				var former []string
				for _, site := range c.Sites {
					off := c.Nodes(site)[:4]
					c.Lab("kill", off...)
					c.AwaitState("dead", off...)
					c.Healed()
					former = append(former, off...)
				}
				c.Must(c.Clients.DeleteAll(ctx, old, labtest.Batch).Err())
				time.Sleep(30 * time.Second) // in which they are freed
				from := "--no-backup"
				if k.groups == "" { // with no map at all, nothing would tell an emptied slot from a lost disk
					from = filepath.Join(t.TempDir(), "backup")
					c.Run("backup", from)
				}
				kept := write("new-", 20)
				c.Healed()

				fixture.EraseMembers(c, k.groups)
				if k.wipe {
					c.Lab("destroy", former...)
				}
				c.Lab("start", former...)
				time.Sleep(5 * time.Second)
				r := fixture.RestoreMetadata(c, from)
				var lost int
				var example error
				for _, o := range kept {
					if err := fixture.SettledRead(t, c, c.Clients[0], o); err != nil {
						lost, example = lost+1, err
					}
				}
				if lost > 0 {
					t.Errorf("%d of %d acknowledged objects are gone (%v), after a restore with doubts %q and %d partial stripes", lost, len(kept), example, r.Doubts, r.Partial)
				}
				fixture.AwaitWrites(t, c)
				if r := fixture.RestoreMetadata(c, "--lost-objects"); r.FromFragments+r.SetAside > 0 {
					t.Errorf("deleted objects were taken from the old disks: %+v", r)
				}
			})
		})
	}
}

// Fewer disks are lost than the ten that data survives, along with the catalog, and are replaced by empty ones. An empty
// disk has not freed anything, so it is no evidence that a small object, or a multipart object's trace, was deleted.
func TestARestoreBringsBackSmallObjectsFromTheCopiesThatAreLeft(t *testing.T) {
	t.Parallel()
	small := load.Object{Key: "small", Seed: 1, Size: 3000}
	for name, k := range map[string]struct {
		object load.Object
		disks  int
	}{
		"a small object, 6 disks":     {small, 6},
		"a small object, 7 disks":     {small, 7},
		"a multipart object, 7 disks": {load.Object{Key: "multipart", Seed: 1, Size: 9e6, Parts: load.Together}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				c.Run("backup", backup)
				c.Must(client.Put(ctx, k.object))
				lost := holdersOfCopies(t, c, k.object.Key)[:k.disks]
				c.Lab("destroy", lost...)
				time.Sleep(5 * time.Second)
				c.Must(client.Get(ctx, k.object)) // it has survived the disks

				fixture.EraseMembers(c, "catalog")
				c.Lab("start", lost...)
				r := fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, client, k.object); err != nil {
					t.Errorf("the acknowledged object gives %v, after a restore with doubts %q", err, r.Doubts)
				}
			})
		})
	}
}

// Fewer disks are lost than the ten that data survives, along with the map, and are replaced by empty ones. With nine, a
// volume of copies is left in one site. The catalog is sound and names it, so a restore must keep it, or else stop.
func TestARestoreOfTheMapKeepsAVolumeThatOneSiteHas(t *testing.T) {
	t.Parallel()
	for _, disks := range []int{8, 9} {
		t.Run(fmt.Sprint(disks, " disks"), func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "small", Seed: 1, Size: 3000}
				c.Must(client.Put(ctx, o))
				lost := holdersOfCopies(t, c, o.Key)[:disks]
				c.Lab("destroy", lost...)
				time.Sleep(5 * time.Second)
				c.Must(client.Get(ctx, o)) // it has survived the disks

				fixture.EraseMembers(c, "map")
				c.Lab("start", lost...)
				if _, err := c.Try("restore", "--no-backup"); err != nil {
					t.Logf("the restore stopped: %v", err)
					return
				}
				time.Sleep(30 * time.Second)
				if err := client.Get(ctx, o); err != nil {
					t.Errorf("after a restore that succeeded, the acknowledged object gives %v", err)
				}
			})
		})
	}
}

// Sites free a deleted object one after another, and a large cluster always has some nodes that do not answer. Neither puts
// any data in doubt, so neither may leave the operator with no way on but to accept its loss.
func TestThreeSilentNodesAndAHalfFreedObjectStopNoRestore(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --dead-after 1h --reclaim-after 5s", func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(30e6, load.Sizes{Large: 300e3}) // so that every volume holds some
		deleted := objects[0]
		c.Stored = slices.DeleteFunc(c.Stored, func(o load.Object) bool { return o.Key == deleted.Key })
		backup := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		rollBack := c.CopyGroup("catalog1")

		// Site a has freed it, as its healer would, when all healers stop.
		var x stripe.Extent
		c.Eventually("looked up", func() error {
			return fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
				o, err := cluster.Catalog.Lookup(t.Context(), labtest.Bucket, deleted.Key)
				if err == nil {
					x = o.Extents[0]
				}
				return err
			})
		})
		c.Healed()
		c.Eventually("deleted", func() error { return c.Clients[0].Delete(t.Context(), deleted.Key) })
		late := labtest.Names(c.Processes("healer", ""))
		c.Lab("kill", late...)
		v := c.Map().Volumes[x.Volume]
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			identity, err := pki.Load(c.PKI(), "a-healer1")
			c.Must(err)
			healer := wire.NewClient(func() *topology.Cluster { return cluster.File }, 0, identity)
			defer healer.Close()
			for p := range v.Positions(0).All() {
				err := labtest.Free(t.Context(), healer, v.Nodes[p], v.Slot(p), x.Stripe)
				c.Must(err)
			}
			return nil
		}))

		c.Lab("kill", c.Nodes("b")[:3]...)
		rollBack()
		c.Lab("start", late...)
		if _, err := c.Try("restore", backup); err != nil {
			t.Fatalf("three nodes are down, of the ten that may be, and the archive stays closed: %v", err)
		}
		time.Sleep(10 * time.Second)
		c.Verify(c.Clients)
	})
}

// The map is sound, and knows that every node which answers is on the disk that it had. So a stripe that those nodes lack was
// never acknowledged, also if it was its volume's first.
func TestAVolumesFirstWriteThatWasCutShortStopsNoRestore(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 --reclaim-after 1h --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1, load.Sizes{SmallShare: 1}) // as copies, so that the coded volumes hold nothing yet
		rollBack := c.CopyGroup("catalog1")
		c.Eventually("", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 1}) })
		time.Sleep(5 * time.Second)

		// The write reaches sites a and b. Then its gateway dies, and site d is lost.
		c.Lab("pause", slices.Concat(c.Nodes("c"), c.Nodes("d"))...)
		ctx, giveUp := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer giveUp()
		if c.Clients[0].Put(ctx, load.Object{Key: "cut short", Size: 1e6}) == nil {
			t.Fatal("the write was acknowledged")
		}
		gateway := labtest.Names(c.Processes("gateway", "a"))
		c.Lab("kill", slices.Concat(gateway, c.Nodes("c"), c.Nodes("d"))...)
		rollBack()
		c.Lab("start", slices.Concat(gateway, c.Nodes("c"))...)
		if _, err := c.Try("restore", "--no-backup"); err != nil {
			t.Fatalf("one site is out, no data is lost, and the archive stays closed: %v", err)
		}
		time.Sleep(10 * time.Second)
		c.Verify(c.At("a", "b", "c"))
	})
}

// A small object is deleted and freed while one of its twelve nodes is off. That node is started for the restore, as the
// guide says. Its one copy may be set aside, but the key stays deleted, also if the backup still has it.
func TestARestoreLeavesAFreedSmallObjectDeleted(t *testing.T) {
	t.Parallel()
	for name, inBackup := range map[string]bool{"written after the backup": false, "written before the backup": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				fixture.PutSmall(t, c, "kept", 5)
				c.Run("backup", backup)
				deleted := load.Object{Key: "deleted", Seed: 1, Size: 3000}
				if c.Must(client.Put(ctx, deleted)); inBackup {
					c.Run("backup", backup)
				}
				holder := holdersOfCopies(t, c, deleted.Key)[0]
				c.Lab("kill", holder)
				c.AwaitState("dead", holder)
				c.Healed()
				c.Must(client.Delete(ctx, deleted.Key))
				time.Sleep(time.Minute) // in which it is freed

				fixture.EraseMembers(c, "catalog")
				c.Lab("start", holder)
				time.Sleep(5 * time.Second)
				r := fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted and freed object is back: a read gives %v, and %d versions were set aside", err, r.SetAside)
				}
			})
		})
	}
}

// Two sites have freed a deleted multipart object when the catalog goes back. Its parts cannot be decoded any more,
// so the restore rightly leaves it out. But the other two sites still have whole copies of its trace.
func TestAfterARestoreNoDeletedObjectIsCalledLost(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --reclaim-after 5s --abandon-after 10s --audit-every 10s --grace-period 1h --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, load.Sizes{Large: 200e3})
		deleted := load.Object{Key: "deleted", Size: 6e6, Parts: 1}
		c.Must(c.Clients[0].Put(t.Context(), deleted))
		backup := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		rollBack := c.CopyGroup("catalog1")

		before := c.Healed()
		c.Eventually("deleted", func() error { return c.Clients[0].Delete(t.Context(), deleted.Key) })
		late := labtest.Names(slices.Concat(c.Processes("healer", "c"), c.Processes("healer", "d")))
		c.Lab("kill", late...)
		c.Await("two sites have freed it", func(s *report.Status) bool {
			return labtest.Site(s, "a").Used < labtest.Site(before, "a").Used-1e6 && labtest.Site(s, "b").Used < labtest.Site(before, "b").Used-1e6
		})
		rollBack()
		c.Lab("start", late...)
		c.Run("restore", backup)

		for range 12 {
			time.Sleep(10 * time.Second)
			for _, p := range c.Status().Problems {
				if p.Kind == "unreferenced-objects" {
					t.Fatalf("nothing is missing, and the status says: %s %s", p.Text, p.Action)
				}
			}
		}
		c.Verify(c.Clients)
	})
}

// Two sites' nodes answer from empty folders, and nothing has a record of the objects. Their stripes are not failed writes.
func TestARestoreDoesNotFreeWhatEmptyDisksLack(t *testing.T) {
	t.Parallel()
	for _, groups := range []string{"catalog", ""} {
		t.Run("without "+cmp.Or(groups, "anything"), func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(5e6, load.Sizes{Large: 1e6})
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
				nodes := slices.Concat(c.Processes("node", "a"), c.Processes("node", "b"))
				swap := func(away, back string) {
					c.Lab("kill", labtest.Names(nodes)...)
					time.Sleep(time.Second)
					for _, n := range nodes {
						c.Must(os.Rename(n.Dir, n.Dir+away))
						if back != "" {
							c.Must(os.Rename(n.Dir+back, n.Dir))
						}
					}
					c.Lab("start", labtest.Names(nodes)...)
					time.Sleep(5 * time.Second)
				}
				swap(".own", "")
				fixture.EraseMembers(c, groups)
				if out, err := c.Try("restore", "--no-backup"); err == nil && groups == "" { // the log alone needs only two sites
					t.Fatalf("the restore went on: %s", out)
				}
				swap(".empty", ".own")
				fixture.RestoreMetadata(c, "--no-backup")
				c.Lab("start", fixture.GatewaysAndHealers(c)...)
				c.Healed()
				c.Verify(c.Clients)
			})
		})
	}
}

// An object is lost with its disks. Even with the operator's word, a group that has lost nothing keeps its record.
func TestASoundGroupKeepsTheRecordsOfLostObjects(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(5e6, load.Sizes{Large: 1e6})
		lost := slices.Concat(c.Nodes("a"), c.Nodes("b"))
		c.Lab("destroy", lost...)
		c.Lab("start", lost...)
		time.Sleep(20 * time.Second) // for the healers to take the new disks in
		fixture.AwaitWrites(t, c)
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			r, err := recovery.Restore(t.Context(), cluster, recovery.Options{Groups: []string{"catalog1"}, AcceptLoss: true, Progress: func(string, int, int) {}})
			c.Must(err)
			for _, o := range objects {
				if _, err := cluster.Catalog.Lookup(t.Context(), labtest.Bucket, o.Key); err != nil {
					t.Errorf("after %+v, %s gives %v", r, o.Key, err)
				}
			}
			return err
		}))
	})
}

// Every holder of a small object is silent or on a new disk, and no site has a spare node. The map knows their volume, so the
// restore knows what it has not seen. Then one copy is enough for the object, but it takes two to show where the log ends.
func TestARestoreMissesNoVolumeOfCopies(t *testing.T) {
	t.Parallel()
	for name, kept := range map[string][]int{"ten disks are lost": {0, 1}, "eleven disks are lost": {0}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --fragments-per-site 10 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
				o := load.Object{Key: "small", Seed: 1, Size: 3000}
				c.Must(c.Clients[0].Put(t.Context(), o))
				var silent, lost []string
				for i, holder := range holdersOfCopies(t, c, o.Key) {
					if slices.Contains(kept, i) {
						silent = append(silent, holder)
					} else {
						lost = append(lost, holder)
					}
				}
				c.Lab("kill", silent...)
				c.Lab("destroy", lost...)
				c.Lab("start", lost...)
				time.Sleep(10 * time.Second)
				c.Fill(10e6, load.Sizes{Large: 300e3}) // so that the new disks are not blank
				fixture.EraseMembers(c, "catalog")
				if out, err := c.Try("restore", "--no-backup"); err == nil {
					t.Fatalf("the restore went on: %s", out)
				}
				c.Lab("start", silent...)
				time.Sleep(5 * time.Second)
				if len(kept) > 1 {
					fixture.RestoreMetadata(c, "--no-backup")
				} else if out, err := c.Try("restore"); err == nil {
					t.Fatalf("the restore went by one witness: %s", out)
				} else {
					fixture.RestoreMetadata(c, "--accept-loss")
				}
				c.Must(fixture.SettledRead(t, c, c.Clients[0], o))
				c.Verify(c.Clients)
			})
		})
	}
}

// Since the backup, seven of a small object's slots have moved, and their former holders have dropped them. The new
// holders' disks are then lost with the metadata. The former holders have freed nothing.
func TestFormerHoldersAreNoWitnesses(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]load.Object{
		"small":     {Key: "small", Seed: 1, Size: 3000},
		"multipart": {Key: "multipart", Seed: 1, Size: 1e6, Parts: 1},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 16 --gateways-per-site 1 --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				if name == "small" {
					c.Must(client.Put(ctx, o))
				}
				fixture.PutSmall(t, c, "other", 40)
				time.Sleep(10 * time.Second)
				c.Run("backup", backup)
				if name != "small" {
					c.Must(client.Put(ctx, o))
				}
				former := holdersOfCopies(t, c, o.Key)[:7]
				c.Run(append([]string{"drain"}, former...)...)
				c.Eventually("moved", func() error {
					if slices.ContainsFunc(holdersOfCopies(t, c, o.Key), func(n string) bool { return slices.Contains(former, n) }) {
						return os.ErrExist
					}
					return nil
				})
				c.Healed()
				time.Sleep(20 * time.Second)
				lost := holdersOfCopies(t, c, o.Key)[:7]
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
				c.Lab("destroy", lost...)
				fixture.EraseMembers(c, "")
				c.Lab("start", append(lost, labtest.Names(c.Processes("healer", ""))...)...)
				time.Sleep(5 * time.Second)
				r := fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, client, o); err != nil {
					t.Errorf("the acknowledged object gives %v, after %+v", err, r)
				}
			})
		})
	}
}

// Two sites answer from empty folders for long enough that the healers take those in, and clients write to them.
func TestEmptyDisksThatHealersTookInAreNoWitnesses(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]struct {
		groups     string
		acceptLoss bool
	}{"without catalog": {"catalog", false}, "without anything": {"", false}, "with the loss accepted": {"", true}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(5e6, load.Sizes{Large: 500e3})
				nodes := slices.Concat(c.Processes("node", "a"), c.Processes("node", "b"))
				swap := func(away, back string) {
					c.Lab("kill", labtest.Names(nodes)...)
					time.Sleep(time.Second)
					for _, n := range nodes {
						c.Must(os.Rename(n.Dir, n.Dir+away))
						if back != "" {
							c.Must(os.Rename(n.Dir+back, n.Dir))
						}
					}
					c.Lab("start", labtest.Names(nodes)...)
					time.Sleep(5 * time.Second)
				}
				swap(".own", "")
				time.Sleep(time.Minute)
				for i := range 30 {
					_ = c.Clients[0].Put(t.Context(), load.Object{Key: "later", Seed: uint64(i), Size: 300e3})
				}
				time.Sleep(time.Minute)
				fixture.EraseMembers(c, k.groups)
				if k.groups != "" {
					fixture.RestoreMetadata(c) // which gives up no record, since the log is whole
				} else if out, err := c.Try("restore"); err == nil || !strings.Contains(err.Error(), "new disks") {
					t.Fatalf("with no map, the restore gives %s, %v", out, err)
				}
				again := []string{"--accept-loss"} // without what went to the other disks
				if k.acceptLoss {
					fixture.RestoreMetadata(c, "--accept-loss")
					time.Sleep(time.Minute) // for the healers to record the gaps
					again = append(again, "--group", "map")
				}
				swap(".empty", ".own")
				fixture.RestoreMetadata(c, again...)
				time.Sleep(20 * time.Second)
				c.Verify(c.Clients)
			})
		})
	}
}

// A recoder died when its copy had reached only some nodes. The original is whole, and its record is then lost.
func TestARestoreKeepsAWholeWriteOverAHalfWrittenCopy(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]struct {
		size    int64
		reached int // sites
	}{"small": {3000, 1}, "coded": {1e6, 3}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --reclaim-after 1h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, o, backup := t.Context(), c.Clients[0], load.Object{Key: "k", Size: k.size}, filepath.Join(t.TempDir(), "backup")
				where := func() (x stripe.Extent) {
					fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
						found, err := cat.Lookup(ctx, labtest.Bucket, o.Key)
						if err == nil {
							x = found.Extents[0]
						}
						return err
					})
					return x
				}
				c.Lab("cut", "d")
				time.Sleep(10 * time.Second)
				c.Eventually("", func() error { return client.Put(ctx, o) })
				c.Lab("join", "d")
				c.Await("", func(s *report.Status) bool { return s.Healthy })
				c.Run("backup", backup)
				original := where()
				c.Eventually("recoded", func() error {
					if where() == original {
						return errors.New("not yet")
					}
					return nil
				})
				copied, m := where(), c.Map()
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
				v := m.Volumes[copied.Volume]
				_, file := fixture.Stolen(c, "admin")
				for _, id := range v.Sites[k.reached:] { // as if it had never come there
					identity, _ := fixture.Stolen(c, file.Sites[id].Healers[0].Name)
					healer := wire.NewClient(func() *topology.Cluster { return file }, id, identity)
					for p := range v.Positions(id).All() {
						err := labtest.Free(ctx, healer, v.Nodes[p], v.Slot(p), copied.Stripe)
						c.Must(err)
					}
					healer.Close()
				}
				etcd := fixture.DialAs(c, "admin", 1)
				defer etcd.Close()
				_, err := etcd.Delete(ctx, "l", clientv3.WithPrefix()) // so it had not released the original either
				c.Must(err)
				fixture.LoseRecords(t, c, labtest.Bucket, false)
				r := fixture.RestoreMetadata(c, backup, "--lost-objects")
				if err := fixture.SettledRead(t, c, client, o); err != nil {
					t.Fatalf("the acknowledged object gives %v, and %d versions were set aside", err, r.SetAside)
				}
				if where() == copied {
					t.Errorf("the record has left a whole write for a copy that is in %d of 4 sites", k.reached)
				}
			})
		})
	}
}

// The earlier cluster held nothing, so no missing object gives its backup away. Its S3 keys must not come to work.
func TestABackupOfAnEarlierClusterIsRefused(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		backup, all := filepath.Join(t.TempDir(), "backup"), slices.Concat(fixture.GatewaysAndHealers(c), c.Nodes(""))
		time.Sleep(10 * time.Second)
		c.Run("backup", backup)
		c.Lab("destroy", all...)
		fixture.EraseMembers(c, "")
		c.Lab("start", all...)
		c.Healed()
		c.Eventually("a bucket", func() error { return c.Clients[0].CreateBucket(t.Context()) })
		fixture.PutSmall(t, c, "kept", 5)
		fixture.EraseMembers(c, "")
		if out, err := c.Try("restore", backup); !strings.Contains(fmt.Sprint(err), "earlier cluster") {
			t.Fatalf("%s, error %v", out, err)
		}
		fixture.RestoreMetadata(c, "--no-backup")
		c.Healed()
		c.Verify(c.Clients)
	})
}

// The backup names no disks, as one of 0.1.0 does not, so nobody is a witness. But its log says that the only stripe of a
// volume was released, and two sites have since freed it.
func TestAHalfFreedStripeThatTheBackupHasReleasedStopsNoRestore(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, backup, deleted := t.Context(), filepath.Join(t.TempDir(), "backup"), load.Object{Key: "deleted", Size: 1e6}
		fixture.PutSmall(t, c, "kept", 5)
		c.Must(c.Clients[0].Put(ctx, deleted))
		var x stripe.Extent
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			o, err := cluster.Catalog.Lookup(ctx, labtest.Bucket, deleted.Key)
			c.Must(err)
			x = o.Extents[0]
			return nil
		}))
		c.Must(c.Clients[0].Delete(ctx, deleted.Key))
		c.Lab("kill", fixture.GatewaysAndHealers(c)...)
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c, "--no-backup") // after which the map knows no disks
		gateways := labtest.Names(c.Processes("gateway", ""))
		c.Lab("start", gateways...) // through which a backup reads the log
		c.Eventually("a backup", func() error { _, err := c.Try("backup", backup); return err })
		c.Lab("kill", gateways...)

		v := c.Map().Volumes[x.Volume]
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			for _, site := range v.Sites[:2] {
				identity, err := pki.Load(c.PKI(), cluster.File.Sites[site].Healers[0].Name)
				c.Must(err)
				healer := wire.NewClient(func() *topology.Cluster { return cluster.File }, site, identity)
				defer healer.Close()
				for p := range v.Positions(site).All() {
					err := labtest.Free(ctx, healer, v.Nodes[p], v.Slot(p), x.Stripe)
					c.Must(err)
				}
			}
			return nil
		}))
		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c, backup)
		c.Lab("start", fixture.GatewaysAndHealers(c)...)
		c.Healed()
		c.Verify(c.Clients)
	})
}

// Two disks of each site stay from a pilot that had the same cluster file and certificates. They are off until the
// metadata is lost, and are then started for the restore.
func TestDisksOfAnEarlierClusterBringNoObjectsIntoARestore(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		var pilots []load.Object
		for i := range 8 { // in several volumes
			pilots = append(pilots, load.Object{Key: fmt.Sprint("pilot/", i), Size: 3000})
			c.Must(c.Clients[0].Put(t.Context(), pilots[i]))
			time.Sleep(2 * time.Second)
		}
		var left []string
		for _, site := range c.Sites {
			left = append(left, c.Nodes(site)[:2]...)
		}
		wiped := slices.DeleteFunc(append(fixture.GatewaysAndHealers(c), c.Nodes("")...), func(name string) bool { return slices.Contains(left, name) })
		c.Lab("kill", left...)
		c.Lab("destroy", wiped...)
		fixture.EraseMembers(c, "")
		c.Lab("start", wiped...)
		c.Eventually("a bucket", func() error { return c.Clients[0].CreateBucket(t.Context()) })
		fixture.PutSmall(t, c, "own", 3)
		time.Sleep(10 * time.Second)

		fixture.EraseMembers(c, "")
		c.Lab("start", left...)
		time.Sleep(5 * time.Second)
		fixture.RestoreMetadata(c, "--no-backup")
		for _, o := range pilots {
			if err := fixture.SettledRead(t, c, c.Clients[0], o); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("%s of the earlier cluster gives %v", o.Key, err)
			}
		}
		c.Verify(c.Clients)
	})
}

// All the metadata is lost, with no backup, when two sites have freed a volume's only stripe. So nobody is a witness.
func TestAHalfFreedStripeStopsNoRestore(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, deleted := t.Context(), load.Object{Key: "deleted", Size: 1e6}
		c.Must(c.Clients[0].Put(ctx, deleted))
		c.Stored = []load.Object{deleted}
		ref := fixture.StoredStripes(t, c)[0]
		c.Stored = nil
		fixture.PutSmall(t, c, "kept", 3)
		c.Must(c.Clients[0].Delete(ctx, deleted.Key))
		c.Lab("kill", fixture.GatewaysAndHealers(c)...)
		v := c.Map().Volumes[ref.Volume]
		_, file := fixture.Stolen(c, "admin")
		for _, site := range v.Sites[:2] {
			identity, _ := fixture.Stolen(c, file.Sites[site].Healers[0].Name)
			healer := wire.NewClient(func() *topology.Cluster { return file }, site, identity)
			for p := range v.Positions(site).All() {
				err := labtest.Free(ctx, healer, v.Nodes[p], v.Slot(p), ref.ID)
				c.Must(err)
			}
			healer.Close()
		}
		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Lab("start", fixture.GatewaysAndHealers(c)...)
		c.Healed()
		c.Verify(c.Clients)
	})
}

// Most of the backup's objects have been deleted or replaced since, and freed. Their verdicts say so.
func TestObjectsThatWereDeletedSinceTheBackupStopNoRestore(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		objects := c.Fill(3e6, load.Sizes{Large: 300e3})
		c.Run("backup", backup)
		replaced := load.Object{Key: objects[0].Key, Seed: 99, Size: 1e3}
		c.Must(errors.Join(client.Put(ctx, replaced), c.Clients.DeleteAll(ctx, objects[2:], labtest.Batch).Err()))
		c.Stored = []load.Object{replaced, objects[1]}
		c.Await("they are freed", func(s *report.Status) bool { return s.StoredBytes < 2e6 })
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		if err := fixture.SettledRead(t, c, client, objects[2]); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("a deleted object gives %v", err)
		}
		c.Verify(c.Clients)
	})
}

// A PUT is cut short in a volume that holds no object, and the map is restored while the two nodes that have it are off.
func TestATornWriteInAVolumeThatTheMapLacksIsLeftOut(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, reader := t.Context(), c.At("b")[0]
		kept := c.Fill(6e6, load.Sizes{Large: 1e6})[0]
		time.Sleep(time.Second)
		began := time.Now()
		fixture.LeaveOrphan(t, c, load.Object{Key: kept.Key, Seed: 99, Size: 5e4})
		has := make(map[topology.SiteID]bool)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) (frees bool) {
			if id.Reserved() || id.Blob().Time().Before(began.Add(-time.Millisecond)) {
				return false
			}
			frees, has[site] = has[site] || site > 1, true
			return frees
		})
		var off []string
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			for _, h := range census.Take(ctx, cluster.File.Sites, cluster.Via).Holdings {
				q := &protocol.ListRequest{Slot: h.Slot, After: stripe.NewBlob(0, began.Add(-time.Millisecond)).Stripe(0), Limit: 1}
				l, err := protocol.List.Call(ctx, cluster.Via(h.Node.Site), wire.Control, h.Node, q)
				if c.Must(err); len(l.Entries) > 0 && !l.Entries[0].ID.Reserved() {
					off = append(off, h.Node.Name)
				}
			}
			return nil
		}))
		if len(off) != 2 {
			t.Fatalf("the torn write is on %v", off)
		}
		c.Lab("kill", off...)
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Lab("start", off...)
		c.Healed()
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Must(fixture.SettledRead(t, c, reader, kept))
	})
}

// Most of a volume's holders were replaced, and come back for the restore with what has since been freed.
func TestFormerHoldersOfWhatWasFreedStopNoRestore(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 10s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, deleted := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
		backup := filepath.Join(t.TempDir(), "backup")
		c.Eventually("a neighbour in its volume", func() error {
			neighbour := load.Object{Key: "neighbour", Size: 3000}
			c.Must(errors.Join(client.Put(ctx, deleted), client.Put(ctx, neighbour)))
			if !slices.Equal(holdersOfCopies(t, c, deleted.Key), holdersOfCopies(t, c, neighbour.Key)) {
				return errors.New("it is in another")
			}
			c.Stored = append(c.Stored, neighbour)
			return nil
		})
		c.Run("backup", backup)
		var former []string
		for site := range slices.Chunk(holdersOfCopies(t, c, deleted.Key), 3) {
			c.Lab("kill", site[:2]...)
			c.AwaitState("dead", site[:2]...)
			c.Healed()
			former = append(former, site[:2]...)
		}
		c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })
		time.Sleep(time.Minute) // in which all garbage is freed
		fixture.PutSmall(t, c, "kept", 1)

		fixture.EraseMembers(c, "catalog")
		c.Lab("start", former...)
		time.Sleep(5 * time.Second)
		fixture.RestoreMetadata(c, backup)
		if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
		c.Verify(c.Clients)
	})
}
