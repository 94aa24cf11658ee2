package metadata_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// No process remembers the lost history, so only the nodes' disks can tell. They are kept from telling until the
// group has passed its old revision.
func TestACatalogGoesBackAndTakesMoreWritesThanItLost(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		fixture.PutSmall(t, c, "before", 20)
		deleted, replaced := load.Object{Key: "deleted", Size: 1e6}, load.Object{Key: "replaced", Size: 1e6}
		straddling, unfinished := load.Object{Key: "straddling", Size: 6e6}, load.Object{Key: "unfinished", Size: 6e6}
		c.Must(errors.Join(client.Put(ctx, deleted), client.Put(ctx, replaced)))
		completed, err := client.StartUpload(ctx, straddling)
		c.Must(err)
		open, err := client.StartUpload(ctx, unfinished)
		c.Must(err)
		c.Must(errors.Join(completed.SendPart(ctx, 5<<20), open.SendPart(ctx, 5<<20)))

		rollBack := c.CopyGroup("catalog1")
		fixture.PutSmall(t, c, "lost", 100)
		replaced.Seed++
		lostSide, liveSide := load.Object{Key: "both", Seed: 1, Size: 4000}, load.Object{Key: "both", Seed: 2, Size: 4000}
		c.Must(errors.Join(client.Put(ctx, lostSide), client.Put(ctx, replaced), client.Delete(ctx, deleted.Key),
			completed.SendPart(ctx, 5<<20), completed.Complete(ctx), open.SendPart(ctx, 5<<20)))
		time.Sleep(10 * time.Second) // in which the old versions are freed
		c.Stored = append(c.Stored, replaced, straddling)
		lostRevision := c.Sim.Etcd("catalog1").Revision()

		c.Lab("kill", append(fixture.GatewaysAndHealers(c), labtest.Names(c.Processes("node", ""))...)...)
		rollBack()
		remember := fixture.HideWitnesses(c)
		c.Lab("start", labtest.Names(slices.Concat(c.Processes("node", ""), c.Processes("gateway", "")))...)
		// A PUT takes one revision. The healers' tokens took the rest of those that were lost, and their number varies.
		fixture.PutSmall(t, c, "after", max(300, int(lostRevision-c.Sim.Etcd("catalog1").Revision())))
		c.Must(client.Put(ctx, liveSide))
		c.Stored = append(c.Stored, liveSide)
		if now := c.Sim.Etcd("catalog1").Revision(); now <= lostRevision {
			t.Fatalf("the group is at revision %d, and was at %d", now, lostRevision)
		}
		remember()
		c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
		time.Sleep(fixture.ChanceForHarm)
		fixture.RestoreMetadata(c)
		if err := client.Get(ctx, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("an object that was deleted and freed gives %v", err)
		}
		if err := completed.Abort(ctx); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("an upload that was completed can be aborted: %v", err)
		}
		c.Must(open.Complete(ctx))
		c.Stored = append(c.Stored, unfinished)
		c.Verify(c.Clients)

		// Once more, to a copy from after the restore, while everything runs.
		again := c.CopyGroup("catalog1")
		fixture.PutSmall(t, c, "lost-again", 50)
		again()
		fixture.RestoreMetadata(c, "--no-backup")
		time.Sleep(fixture.ChanceForHarm)
		c.Healed()
		c.Verify(c.Clients)
	})
}

// With the healers stopped, no token is lost.
func TestACatalogGoesBackBetweenTwoTokens(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
		healers := labtest.Names(c.Processes("healer", ""))
		c.Lab("kill", healers...)
		rollBack := c.CopyGroup("catalog1")
		lost := fixture.PutSmall(t, c, "lost", 20)
		rollBack()
		if err := c.Clients[0].Get(t.Context(), lost[0]); err != nil && load.StatusOf(err) != http.StatusServiceUnavailable {
			t.Errorf("a gateway that has lost a write answers %v", err)
		}
		c.Lab("start", healers...)
		fixture.RestoreMetadata(c, "--no-backup")
		c.Healed()
		c.Verify(c.Clients)
	})
}

// The healers are down from before the lost writes, and the gateways that are asked have acknowledged none of them.
func TestACatalogGoesBackWhileTheHealersAreDown(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
		ctx, healers, gateways := t.Context(), labtest.Names(c.Processes("healer", "")), labtest.Names(c.Processes("gateway", ""))
		for round, gatewaysStop := range []bool{true, false} {
			c.Lab("kill", healers...)
			rollBack := c.CopyGroup("catalog1")
			lost := fixture.PutSmall(t, c, fmt.Sprint("lost", round), 50)
			time.Sleep(20 * time.Second)
			c.Lab("restart", gateways...)
			for _, client := range c.Clients {
				c.Eventually("an answer", func() error { return client.Get(ctx, lost[0]) })
			}
			c.Verify(c.Clients)
			if err := c.Clients[0].Get(ctx, load.Object{Key: "absent"}); load.StatusOf(err) != http.StatusNotFound {
				t.Fatalf("with no healers and no rollback, an absent key gives %v", err)
			}

			if gatewaysStop {
				c.Lab("kill", gateways...)
			}
			rollBack()
			if gatewaysStop {
				c.Lab("start", gateways...)
			}
			for i, o := range lost {
				client := c.Clients[i%len(c.Clients)]
				_, overwrite := client.Do(ctx, load.Request{Method: http.MethodPut, Key: o.Key, Header: http.Header{"If-None-Match": {"*"}}})
				if read := client.Get(ctx, o); overwrite == nil || load.StatusOf(read) == http.StatusNotFound {
					t.Fatalf("a lost object was overwritten with error %v, and read with %v", overwrite, read)
				}
			}
			fixture.RestoreMetadata(c, "--no-backup")
			c.Lab("start", healers...)
			c.Healed()
			c.Verify(c.Clients)
		}
	})
}

func TestTheMapGoesBack(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
		fixture.PutSmall(t, c, "before", 20)
		// Each round moves slots, opens volumes and writes to them, and then loses all that.
		for round, everythingStops := range []bool{true, false} {
			c.Healed()
			copied := c.Map()
			rollBack := c.CopyGroup("map")
			dead := c.Nodes(c.Sites[round])[:3] // too many for any volume with this site to take writes
			c.Lab("destroy", dead...)
			c.AwaitState("dead", dead...)
			fixture.PutSmall(t, c, fmt.Sprint("lost", round), 100)
			c.Lab("start", dead...)
			c.Await("all are up", func(s *report.Status) bool { return s.Healthy && labtest.Node(s, dead[2]).State == "up" })
			lost := c.Map()
			if lost.NextVolume == copied.NextVolume {
				t.Fatal("no volume was opened")
			}

			if others := append(fixture.GatewaysAndHealers(c), labtest.Names(c.Processes("node", ""))...); everythingStops {
				c.Lab("kill", others...)
				rollBack()
				before := c.Map()
				c.Lab("start", others...)
				fixture.AwaitFence(t, c, "map")
				sameEpoch := func(a, b *volume.Volume) bool { return a.Epoch == b.Epoch }
				if !maps.EqualFunc(before.Volumes, c.Map().Volumes, sameEpoch) {
					t.Error("an id or an epoch was given out before the fence")
				}
			} else {
				rollBack()
				fixture.AwaitFence(t, c, "map")
			}
			time.Sleep(fixture.ChanceForHarm)
			if err := c.Clients[0].Put(t.Context(), load.Object{Key: "refused", Size: 10}); load.StatusOf(err) != http.StatusServiceUnavailable {
				t.Errorf("with the map fenced, a write got %v", err)
			}

			fixture.RestoreMetadata(c, "--no-backup")
			fixture.PutSmall(t, c, fmt.Sprint("after", round), 50)
			c.Healed()
			for id, v := range c.Map().Volumes {
				if old := lost.Volumes[id]; old != nil && v.Epoch <= old.Epoch || old == nil && id < lost.NextVolume {
					t.Errorf("volume %d is at epoch %d, after %+v", id, v.Epoch, old)
				}
			}
			c.Verify(c.Clients)
		}
		time.Sleep(fixture.ChanceForHarm)
		c.VerifyAtTolerance(c.Sites[0])
	})
}

// Only a rollback, a disk from another cluster or a lie puts a token on a node that its group lacks.
func TestOneSiteCannotFenceAGroup(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
		client, err := c.Sim.Admin()
		c.Must(err)
		defer client.Close()
		era := c.Map().Era
		forge := func(name string) {
			c.Must(client.WithMetadata(t.Context(), func(cluster recovery.Cluster) error {
				node, q := cluster.File.Process(name), &protocol.WitnessRequest{Group: "map", New: lineage.Token{Seq: 1 << 40}}
				for q.Old != q.New {
					said, err := protocol.Witness.Call(t.Context(), cluster.Via(node.Site), wire.Control, node, q)
					if err != nil {
						return err
					}
					q.Old, q.New.Era = said.Tokens[q.Group], era
				}
				return nil
			}))
			time.Sleep(10 * time.Second)
			fixture.PutSmall(t, c, name, 5)
		}
		forge(c.Nodes("a")[0])
		forge(c.Nodes("b")[0])
		c.Healed()
		forge(c.Nodes("a")[1])
		if s := c.Status(); s.Healthy || s.Metadata[0].Behind == "" || s.Metadata[0].Fenced {
			t.Fatalf("with one site objecting: %+v", s.Metadata)
		}
		fixture.RestoreMetadata(c, "--no-backup")
		time.Sleep(10 * time.Second)
		c.Healed()
		c.Verify(c.Clients)
	})
}

// The group goes back by one write, and all gateways restart on their own folders. The healers are stopped just before,
// so that no token is made in the lost time, as happens by chance in any second.
func TestARollbackThatLosesNoTokenIsNoticedByRestartedGateways(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, lost := t.Context(), load.Object{Key: "lost", Size: 3000}
		fixture.PutSmall(t, c, "before", 5)
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		rollBack := c.CopyGroup("catalog1")
		c.Must(c.Clients[0].Put(ctx, lost))
		c.Stored = append(c.Stored, lost)
		c.Lab("kill", labtest.Names(c.Processes("gateway", ""))...)
		rollBack()
		c.Lab("start", fixture.GatewaysAndHealers(c)...)

		if err := c.Clients[0].Get(ctx, lost); load.StatusOf(err) == http.StatusNotFound {
			t.Errorf("the gateway that acknowledged the object answers %v", err)
		}
		c.Healed()
		c.Verify(c.Clients)
	})
}

// A new gateway believes the old copy, and has it change keys that the lost history changed a few seconds earlier, at
// higher revisions. Then the group is restored, and lost altogether.
func TestWhatIsChangedJustAfterARollbackStays(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		rewritten, deleted, revived := load.Object{Key: "rewritten", Size: 3000}, load.Object{Key: "deleted", Size: 3000}, load.Object{Key: "revived", Size: 3000}
		c.Must(errors.Join(client.Put(ctx, rewritten), client.Put(ctx, revived)))
		rollBack := c.CopyGroup("catalog1")
		time.Sleep(time.Minute) // in which tokens take many revisions
		rewritten.Seed++
		c.Must(errors.Join(client.Put(ctx, rewritten), client.Put(ctx, deleted), client.Delete(ctx, revived.Key)))
		lost := load.Object{Key: "lost", Size: 3000}
		c.Must(client.Put(ctx, lost))

		remember := fixture.GoBackUnnoticed(c, rollBack)
		rewritten.Seed, revived.Seed = 2, 2
		c.Eventually("", func() error {
			return errors.Join(client.Put(ctx, rewritten), client.Put(ctx, revived), client.Delete(ctx, deleted.Key))
		})
		c.Stored = append(c.Stored, lost, rewritten, revived)
		remember()
		c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
		for _, restore := range []string{"first", "second"} {
			if restore == "second" {
				fixture.EraseMembers(c, "catalog")
			}
			fixture.RestoreMetadata(c, "--no-backup")
			if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("after the %s restore, the deleted object gives %v", restore, err)
			}
			c.Verify(c.Clients)
		}
	})
}

// A delete of an absent key writes nothing to a crowded group. Here the key is absent because the group has lost its PUT,
// which had a higher revision than the delete sees.
func TestADeleteInACrowdedGroupOutlastsAPutThatWasLostUnnoticed(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"a merge", "an erasure", "an erasure after a backup"} {
		t.Run(how, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, deleted := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
				rollBack := c.CopyGroup("catalog1")
				fixture.PutSmall(t, c, "lost", 50)
				c.Must(client.Put(ctx, deleted))
				crowdLedgers(c)
				fixture.GoBackUnnoticed(c, rollBack)
				time.Sleep(20 * time.Second)
				c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })

				args := []string{"--no-backup"}
				switch how {
				case "a merge":
					args = append(args, "--group", "catalog1")
				case "an erasure after a backup":
					args[0] = filepath.Join(t.TempDir(), "backup")
					c.Run("backup", args[0])
					c.Stored = nil // it stands for every change up to its revision, so some of the lost ones are set aside
					fallthrough
				default:
					fixture.EraseMembers(c, "catalog")
				}
				fixture.RestoreMetadata(c, args...)
				if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object gives %v", err)
				}
				c.Verify(c.Clients)
			})
		})
	}
}

// A delete is made with no verdict, as by a gateway that then dies, and is repeated in a crowded group. The group loses it unnoticed.
func TestAMergeRepeatsADeleteThatHasNoReceipt(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		deleted, later := load.Object{Key: "deleted", Size: 3000}, load.Object{Key: "later", Size: 100e3}
		c.Must(client.Put(ctx, deleted))
		finishLater := fixture.PutHeldAtItsEnd(t, client, later, nil)
		crowdLedgers(c)
		time.Sleep(5 * time.Second)
		c.Must(errors.Join(client.Delete(ctx, later.Key), finishLater()))
		c.Stored = append(c.Stored, later)
		rollBack := c.CopyGroup("catalog1")
		fixture.EditCatalog(c, func(all *catalog.Catalog) error {
			return all.Delete(ctx, labtest.Bucket, deleted.Key, catalog.Condition{})
		})
		time.Sleep(5 * time.Second)
		c.Must(client.Delete(ctx, deleted.Key))
		fixture.GoBackUnnoticed(c, rollBack)
		fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
		c.Verify(c.Clients)
	})
}

// The changes after the rollback have lower revisions than the backup, which lacks them all the same.
func TestABackupOfALostHistoryHidesNoLaterChange(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		rewritten, deleted := load.Object{Key: "rewritten", Size: 3000}, load.Object{Key: "deleted", Size: 3000}
		c.Must(errors.Join(client.Put(ctx, rewritten), client.Put(ctx, deleted)))
		rollBack := c.CopyGroup("catalog1")
		fixture.PutSmall(t, c, "lost", 50)
		c.Run("backup", backup)
		fixture.GoBackUnnoticed(c, rollBack)
		rewritten.Seed++
		c.Eventually("", func() error { return errors.Join(client.Put(ctx, rewritten), client.Delete(ctx, deleted.Key)) })
		c.Stored = append(c.Stored, rewritten)
		fixture.PutSmall(t, c, "later", 3)

		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
		c.Verify(c.Clients)
	})
}

// A group goes back and takes writes, and then returns to the history that it had left. So it does if two members that
// were ahead are elected, or if an old majority outlives a re-forming. Each history has writes that were acknowledged.
func TestAGroupThatReturnsToItsFirstHistoryKeepsTheWritesOfBoth(t *testing.T) {
	withAndWithoutLedgers(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster, copyLedgers ledgerCopier) {
		ctx, client, both, deleted := t.Context(), c.Clients[0], load.Object{Key: "both", Size: 3000}, load.Object{Key: "deleted", Size: 3000}
		rollBack := c.CopyGroup("catalog1")
		fixture.PutSmall(t, c, "first", 10)
		c.Must(errors.Join(client.Put(ctx, both), client.Put(ctx, deleted)))
		time.Sleep(20 * time.Second)
		putBackLedgers, putBack := copyLedgers(c.Processes("ledger", "")), c.Sim.Etcd("catalog1").Copy()

		fixture.GoBackUnnoticed(c, rollBack)
		fixture.PutSmall(t, c, "second", 3)
		both.Seed++
		c.Must(errors.Join(client.Put(ctx, both), client.Delete(ctx, deleted.Key)))
		c.Stored = append(c.Stored, both)

		members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog1") })
		c.Lab("kill", members...)
		putBack()
		c.Lab("start", append(members, labtest.Names(slices.Concat(putBackLedgers(), c.Processes("healer", "")))...)...)
		fixture.RestoreMetadata(c, "--no-backup")
		if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
		c.Verify(c.Clients)
	})
}

// The group goes back just after a backup, and at once takes a PUT from a gateway that dates it before that backup.
func TestABackupOfALostHistoryHidesNoChangeFromAClockThatIsBehind(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		client, o, backup := c.At("a")[0], load.Object{Key: "later", Size: 3000}, filepath.Join(t.TempDir(), "backup")
		c.Must(c.Sim.Skew(-4*time.Second, "a-gateway1"))
		time.Sleep(20 * time.Second)
		rollBack := c.CopyGroup("catalog1")
		fixture.PutSmall(t, c, "lost", 50)
		c.Run("backup", backup)
		fixture.GoBackUnnoticed(c, rollBack)
		c.Eventually("", func() error { return client.Put(t.Context(), o) })
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		c.Must(fixture.SettledRead(t, c, client, o))
	})
}

// An empty bucket is deleted, the catalog goes back, and clients make the bucket again.
func TestABucketThatALostHistoryDeletedKeepsItsLaterObjects(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), fixture.ClientOf(c, "other", load.Credentials{})
		o, backup := load.Object{Key: "later", Size: 3000}, filepath.Join(t.TempDir(), "backup")
		c.Must(client.CreateBucket(ctx))
		time.Sleep(10 * time.Second)
		rollBack := c.CopyGroup("catalog1")
		c.Eventually("", func() error { return fixture.SendAndClose(ctx, client, load.Request{Method: http.MethodDelete}) })
		fixture.GoBackUnnoticed(c, rollBack)
		time.Sleep(time.Minute)
		c.Eventually("", func() error { return client.CreateBucket(ctx) })
		c.Must(client.Put(ctx, o))
		fixture.PutSmall(t, c, "more", 50) // so that the backup is past the delete's revision
		time.Sleep(20 * time.Second)
		c.Run("backup", backup)
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		c.Must(fixture.SettledRead(t, c, client, o))
	})
}

// Gateways fence too, and would hide that the members' rules refuse a healer's fence.
func TestHealersAloneFenceAGroupThatHasGoneBack(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		rollBack := c.CopyGroup("map")
		time.Sleep(20 * time.Second) // for tokens that the copy lacks
		c.Lab("kill", labtest.Names(c.Processes("gateway", ""))...)
		rollBack()
		time.Sleep(fixture.FenceWithin)
		etcd := fixture.DialAs(c, "admin", 0)
		defer etcd.Close()
		h, err := clustermap.FenceOf(etcd).Read(t.Context(), nil)
		c.Must(err)
		if h.Fence == "" {
			t.Errorf("it is open, with the objections %v", h.Objections)
		}
	})
}
