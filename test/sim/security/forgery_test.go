package security_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const (
	grace     = 2 * time.Minute
	forgeable = fixture.Eager + " --grace-period 2m"
)

// writeOnce stores objects, and only then makes their bucket write-once. It gives their stripes.
func writeOnce(t *testing.T, c *labtest.Cluster) []stripe.Ref { return writeOnceOf(t, c, 10) }

func writeOnceOf(t *testing.T, c *labtest.Cluster, objects int) []stripe.Ref {
	c.Stored = fixture.PutEach(t, c, "kept/", objects)
	c.Run("bucket", "write-once", labtest.Bucket, "--yes")
	time.Sleep(5 * time.Second)
	return fixture.StoredStripes(t, c)
}

// forgeDeaths deletes all records with these prefixes, and has the stripes buried and released.
func forgeDeaths(t *testing.T, c *labtest.Cluster, as string, refs []stripe.Ref, prefixes ...string) {
	etcd := fixture.DialAs(c, as, 1)
	defer etcd.Close()
	for _, prefix := range prefixes {
		_, err := etcd.Delete(t.Context(), prefix, clientv3.WithPrefix())
		c.Must(err)
	}
	records := catalog.New([]*clientv3.Client{etcd})
	for _, ref := range refs {
		_, err := records.Settle(t.Context(), []stripe.ID{ref.ID}, time.Time{})
		c.Must(err)
	}
	c.Must(records.Release(t.Context(), refs))
}

func awaitNamed(c *labtest.Cluster) {
	c.Await("every object is named", func(s *report.Status) bool {
		return fixture.Warns(s, report.ErasingWriteOnce) && slices.Equal(s.Check.WriteOnce, fixture.PathsOf(c.Stored...))
	})
}

func reprieves(n int) func(*report.Status) bool {
	return fixture.EverySite(func(s report.Site) bool { return s.Unreferenced.WriteOnce == n })
}

func TestForgedRecordsEraseNoWriteOnceObjectBeforeTheGracePeriod(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		refs := writeOnce(t, c)
		forgeDeaths(t, c, "a-gateway1", refs, "r")
		time.Sleep(grace / 2)
		c.Verify(c.Clients)
		awaitNamed(c)
		fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		c.Await("nothing is to be erased", reprieves(0))
		time.Sleep(grace)
		c.Verify(c.Clients)

		// A gateway's certificate can delete the objects and the bucket too. Only the nodes remember then.
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		forgeDeaths(t, c, "a-gateway1", refs, "r", "o", "b", "B")
		c.Lab("restart", fixture.GatewaysAndHealers(c)...)
		awaitNamed(c)
		fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
		c.Verify(c.Clients)
		c.Await("nothing is to be erased", reprieves(0))

		forgeDeaths(t, c, "a-gateway1", refs, "r")
		forged := time.Now()
		time.Sleep(grace - 10*time.Second)
		c.Verify(c.Clients)
		c.Await("they are erased", func(s *report.Status) bool { return s.StoredBytes == 0 })
		fixture.AtMost(t, "grace periods until then", time.Since(forged).Seconds()/grace.Seconds(), 1.5)
	})
}

// Every slot is given to another node, as if repair had moved it, and the holders then agree that they have nothing.
func TestAForgedSwapErasesNoWriteOnceObject(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		writeOnce(t, c)
		for _, v := range c.Map().Volumes {
			forged := *v
			forged.Epoch, forged.Moved, forged.Nodes, forged.Former = v.Epoch+1, v.Epoch+1, nil, nil
			for site := range slices.Chunk(v.Nodes, v.Width()) {
				forged.Nodes = slices.Concat(forged.Nodes, site[1:], site[:1])
			}
			for p, n := range v.Nodes {
				forged.Former = append(forged.Former, volume.Former{Position: code.Position(p), Node: n})
			}
			fixture.ForgeVolume(t, c, &forged)
		}
		time.Sleep(2 * grace)
		c.Healed() // by salvage from the former holders
		c.Verify(c.Clients)
		fixture.RestoreMetadata(c, "--no-backup", "--group", "map")
		c.Healed()
		c.Verify(c.Clients)
	})
}

func TestOrdinaryGarbageInAWriteOnceBucketGoesWithNoWarning(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		writeOnce(t, c)
		ctx, raced := t.Context(), load.Object{Key: "raced", Size: 1e6}
		loser := fixture.PutSlowly(t, c.Clients[0], raced)
		time.Sleep(time.Second)
		c.Must(c.Clients[1].Put(ctx, raced))
		if c.Stored = append(c.Stored, raced); loser() == nil {
			t.Fatal("a write-once object was overwritten")
		}
		u, err := c.Clients[0].StartUpload(ctx, load.Object{Key: "aborted", Size: 6e6})
		c.Must(err)
		c.Must(errors.Join(u.SendPart(ctx, 5<<20), u.Abort(ctx)))
		aborted := time.Now()
		// Its part cannot be told from one of a stolen object, so it is named. Nothing else may be, and there is no alarm.
		onlyTheAborted := func(p report.Problem) bool {
			return p.Kind == report.ConflictingWriteOnce && strings.Contains(p.Text, "/aborted") && !strings.Contains(p.Text, raced.Key)
		}
		other := fixture.ClientOf(c, "ordinary", load.Credentials{})
		defer other.Close()
		c.Must(errors.Join(other.CreateBucket(ctx), other.Put(ctx, raced), other.Delete(ctx, raced.Key)))
		c.Await("only the write-once garbage is left", func(s *report.Status) bool { return reprieves(2)(s) && fixture.Has(13)(s) })

		c.Run("drain", c.Nodes("b")[0])
		for ; time.Since(aborted) < grace-time.Second; time.Sleep(5 * time.Second) { // a status takes up to that second
			if s := c.Status(); len(s.Problems) != 1 || !onlyTheAborted(s.Problems[0]) {
				t.Fatalf("%+v", s.Problems)
			}
		}
		c.Await("it is erased", func(s *report.Status) bool { return reprieves(0)(s) && fixture.Has(11)(s) && len(s.Problems) == 0 })
		c.Held("b")
		c.Verify(c.Clients)
	})
}

func TestAGatewayCannotWriteOverAStripe(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		ref := writeOnce(t, c)[0]
		identity, file := fixture.Stolen(c, "a-gateway1")
		v := c.Map().Volumes[ref.Volume]
		zeros := make([]byte, v.Code().Parts())
		m := stripe.Manifest{ID: ref.ID, PartSize: 1, Shape: v.Shape, Digests: slices.Repeat([]stripe.Digest{stripe.DigestOf(zeros)}, len(v.Nodes))}
		for i, site := range v.Sites {
			client := wire.NewClient(func() *topology.Cluster { return file }, site, identity)
			defer client.Close()
			q := &protocol.SpreadRequest{Volume: v.ID, Epoch: v.Epoch, Index: i, Nodes: v.Nodes[i*v.Width():][:v.Width()], Manifest: m.Marshal()}
			q.Chunks = [][]byte{make([]byte, v.Code().Share()*len(zeros))}
			_, err := protocol.Spread.Call(t.Context(), client, wire.Bulk, file.Sites[site].Gateways[0], q)
			c.Must(err)
		}
		c.Verify(c.Clients)
	})
}

func TestAForgedEpochFencesNothingForGood(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		v := c.Map().Volumes[writeOnce(t, c)[0].Volume]
		identity, file := fixture.Stolen(c, "a-healer1")
		sealEverywhere := func(e volume.Epoch) {
			for i, site := range v.Sites {
				client := wire.NewClient(func() *topology.Cluster { return file }, site, identity)
				defer client.Close()
				q := &protocol.CompareRequest{Volume: v.ID, Epoch: e, First: code.Position(i * v.Width()), Nodes: v.Nodes[i*v.Width():][:v.Width()]}
				protocol.Compare.Call(t.Context(), client, wire.Control, file.Sites[site].Gateways[0], q)
			}
			time.Sleep(15 * time.Second)
		}
		sealEverywhere(math.MaxUint64)
		if sealEverywhere(v.Epoch + 1000); !c.Status().Healthy {
			t.Fatalf("a call alone gave %+v", c.Status().Problems)
		}

		// With the record forged too, a restore must get past it.
		for round, e := range []volume.Epoch{math.MaxUint64, volume.Epoch(time.Now().Unix()+1<<32) * volume.EpochsPerSecond} {
			forged := *c.Map().Volumes[v.ID]
			forged.Epoch = e
			fixture.ForgeVolume(t, c, &forged)
			time.Sleep(time.Second)
			sealEverywhere(e)
			fixture.RestoreMetadata(c, "--no-backup", "--group", "map")
			time.Sleep(15 * time.Second)
			c.Lab("destroy", c.Holders(v.ID, "b")[0])
			c.Await("a repair", func(s *report.Status) bool { return s.Healthy && labtest.Site(s, "b").States["dead"] == round+1 })
			c.Stored = append(c.Stored, fixture.PutEach(t, c, fmt.Sprint("after", round), 5)...)
		}
		c.Verify(c.Clients)
	})
}

// A healer's certificate cannot "have another site erase a write-once object before the grace period has passed, with a warning".
// Here a gateway's forges the deaths, and the healer reports more reprieves for its own site than the others have.
func TestOneHealerCannotHideTheOtherSitesWriteOnceWarning(t *testing.T) {
	t.Parallel()
	for name, madeUp := range map[string]int{"honest list": 0, "longer list": 11, "a list without end": 5000} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
				refs := writeOnce(t, c)
				const thief = "a-healer1"
				lie := &protocol.SiteReport{Site: labtest.Site(c.Healed(), "a")}
				for i := range madeUp {
					lie.Reprieved = append(lie.Reprieved, protocol.QuarantinedStripe{Ref: stripe.Ref{ID: stripe.ID{byte(i), byte(i >> 8)}, Volume: refs[0].Volume}})
				}
				for _, ref := range refs[:min(madeUp, len(refs))] { // the true ones first, with a length by which they cannot be read
					lie.Reprieved = slices.Insert(lie.Reprieved, 0, protocol.QuarantinedStripe{Ref: ref, Length: 1})
				}
				defer fixture.TakeOver(t, c, thief, func(s *wire.Server) {
					protocol.SiteStatus.Handle(s, func(context.Context, *protocol.StatusRequest) (*protocol.SiteReport, error) { return lie, nil })
				})()
				c.Lab("kill", "a-healer2") // for a moment, since a gateway goes on asking the healer that answered last
				for range 2 * len(c.Sites) {
					c.Status()
				}
				c.Lab("start", "a-healer2")

				forgeDeaths(t, c, "a-gateway1", refs, "r")
				var warned bool
				for forged := time.Now(); time.Since(forged) < 2*grace; time.Sleep(5 * time.Second) {
					warned = warned || fixture.Warns(c.Status(), report.ErasingWriteOnce)
				}
				if lost := unreadable(t, c); lost > 0 && !warned {
					t.Errorf("%d of %d write-once objects are erased, and the status never warned", lost, len(c.Stored))
				}
			})
		})
	}
}
