package restore_test

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// rewriteOwnVerdicts has one node change each stripe of verdicts on its own disk, with checksums to match. The healer's and
// the gateway's certificates only stand in for the node's access to its files.
func rewriteOwnVerdicts(t *testing.T, c *labtest.Cluster, node *topology.Process, change func([]catalog.Verdict) []catalog.Verdict) (rewritten int) {
	_, file := fixture.Stolen(c, "admin")
	as := func(p *topology.Process) *wire.Client {
		identity, _ := fixture.Stolen(c, p.Name)
		return wire.NewClient(func() *topology.Cluster { return file }, node.Site, identity)
	}
	healer, gateway := as(file.Sites[node.Site].Healers[0]), as(file.Sites[node.Site].Gateways[0])
	defer healer.Close()
	defer gateway.Close()
	ctx := t.Context()
	for _, v := range c.Map().Volumes {
		p := code.Position(slices.Index(v.Nodes, node.ID))
		if p < 0 || !v.Shape.Whole() {
			continue
		}
		listed, err := protocol.List.Call(ctx, healer, wire.Control, node, &protocol.ListRequest{Slot: v.Slot(p)})
		c.Must(err)
		for _, e := range slices.DeleteFunc(listed.Entries, func(e stripe.Entry) bool { return !e.ID.Reserved() }) {
			partSize := e.Length / uint32(v.Code().Parts())
			copying, err := v.Code().PlanRepair(code.SetOf(p), code.Situation{Site: v.Code().Site(p)})
			c.Must(err)
			whole := &protocol.HelpRequest{Batch: protocol.Batch{
				Volume: v.ID, Parts: v.Code().Parts(), Cuts: []protocol.Cut{{Stripe: e.ID, PartSize: partSize, Length: partSize}},
			}}
			whole.Helper, err = copying.Sources[0].Helpers[0].MarshalBinary()
			c.Must(err)
			pieces, err := protocol.Help.Call(ctx, gateway, wire.Bulk, node, whole)
			c.Must(err)
			label, first, err := stripe.ParseRun(e.ID, pieces.Bytes(), 0)
			c.Must(err)
			verdicts, err := catalog.ParseVerdicts(pieces.Bytes()[first:][:label.Length])
			c.Must(err)

			encoded, copied := catalog.EncodeVerdicts(change(verdicts)), make([]byte, e.Length)
			label.Length = uint32(len(encoded))
			copy(copied[label.Room():], encoded)
			stripe.SealRun(e.ID, copied, 0, *label)
			m := stripe.Manifest{
				ID: e.ID, PartSize: int(partSize), Shape: v.Shape, Buckets: stripe.BucketsOf([]stripe.Label{*label}),
				Digests: slices.Repeat([]stripe.Digest{stripe.DigestOf(copied)}, len(v.Nodes)),
			}
			err = labtest.Free(ctx, healer, node.ID, v.Slot(p), e.ID)
			c.Must(err)
			q := &protocol.WriteRequest{Slot: v.Slot(p), Epoch: v.Epoch, Manifest: m.Marshal()}
			q.Chunks = [][]byte{copied}
			if outcome, err := protocol.Write.Call(ctx, gateway, wire.Bulk, node, q); err != nil || *outcome != protocol.Durable {
				t.Fatalf("the copy was not stored: %v, %v", outcome, err)
			}
			rewritten++
		}
	}
	return rewritten
}

// One node changes its own copies of the verdicts, so that they say of each write that it was refused, or of each key that it
// was deleted. All other copies are sound.
func TestOneNodesForgedVerdictsMisleadNoRestore(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(catalog.Verdict) catalog.Verdict{
		"refused": func(v catalog.Verdict) catalog.Verdict {
			return catalog.Verdict{Kind: catalog.Refused, Bucket: v.Bucket, Key: v.Key, Write: v.Write}
		},
		"deleted": func(v catalog.Verdict) catalog.Verdict {
			return catalog.Verdict{Kind: catalog.Deleted, Bucket: v.Bucket, Key: v.Key, At: stripe.Position{Era: v.At.Era, Revision: math.MaxInt32}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, threeCopiers, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "kept/", 30)
				_, file := fixture.Stolen(c, "admin")
				rewritten := rewriteOwnVerdicts(t, c, firstCopier(t, c, file), func(all []catalog.Verdict) []catalog.Verdict {
					for i, v := range all {
						all[i] = forge(v)
					}
					return all
				})
				fixture.EraseMembers(c, "catalog")
				r := fixture.RestoreMetadata(c, "--no-backup")
				var missing int
				for _, o := range c.Stored {
					if fixture.SettledRead(t, c, c.Clients[1], o) != nil {
						missing++
					}
				}
				if missing > 0 {
					t.Errorf("one node changed %d copies, and %d of %d objects are missing after the restore, which set aside %d",
						rewritten, missing, len(c.Stored), r.SetAside)
				}
			})
		})
	}
}

const threeCopiers = fixture.TinySites + " --rtt 0 --node-memory 512MB --reclaim-after 1s"

// firstCopier has the first copy of the first object.
func firstCopier(t *testing.T, c *labtest.Cluster, file *topology.Cluster) *topology.Process {
	v := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
	return file.Node(v.Nodes[v.Index(0)*v.Width()])
}

// One node changes its own copies of small objects. A restore must not take their hashes from those.
func TestOneNodesForgedCopiesBecomeNoObjectsInARestore(t *testing.T) {
	labtest.Simulate(t, threeCopiers, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 30)
		_, file := fixture.Stolen(c, "admin")
		spoilt := fixture.SpoilOwnCopies(t, c, firstCopier(t, c, file))
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		var wrong, failing int
		for _, o := range c.Stored {
			if errors.Is(fixture.SettledRead(t, c, c.Clients[0], o), load.ErrWrong) {
				wrong++
			}
			if fixture.SettledRead(t, c, c.Clients[1], o) != nil {
				failing++
			}
		}
		if wrong+failing > 0 {
			t.Errorf("one node changed %d copies. After the restore, %d whole objects are read with wrong bytes in its site, and %d cannot be read in another",
				spoilt, wrong, failing)
		}
	})
}

// misplacings forge where a volume lies.
var misplacings = map[string]func(*testing.T, *labtest.Cluster, *volume.Volume){
	"nodes": fixture.ForgeRotation,
	"sites": func(t *testing.T, c *labtest.Cluster, v *volume.Volume) {
		forged := *v
		forged.Sites, forged.Nodes = slices.Concat(v.Sites[1:], v.Sites[:1]), slices.Concat(v.Nodes[v.Width():], v.Nodes[:v.Width()])
		forged.Epoch++
		fixture.ForgeVolume(t, c, &forged)
	},
}

// A thief fences the catalog, which also stops repair, and forges where the volumes lie. The operator then restores.
func TestARestoreGivesUpNoObjectOnAForgedVolumesWord(t *testing.T) {
	t.Parallel()
	for name, forge := range misplacings {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(2e6, load.Sizes{Large: 300e3})
				fixture.PutSmall(t, c, "small", 5)
				thief := fixture.DialAs(c, "a-healer1", 1)
				defer thief.Close()
				history, err := catalog.FenceOf(thief).Read(t.Context(), nil)
				c.Must(err)
				c.Must(catalog.FenceOf(thief).Fence(t.Context(), history.Head.Era, "for no reason"))
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...) // so that nothing is put right meanwhile
				for _, v := range c.Map().Volumes {
					forge(t, c, v)
				}
				if _, err := c.Try("restore", "--no-backup"); err == nil || !strings.Contains(err.Error(), "--group map") {
					t.Fatalf("the restore gives %v", err)
				}
				fixture.RestoreMetadata(c, "--no-backup", "--group", "map")
				c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
				c.Healed()
				c.Verify(c.Clients)
			})
		})
	}
}

// No record names the objects, and the verdicts that do lie in volumes that are forged too.
func TestAForgedVolumeHidesNothingFromARestoreOfAnErasedCatalog(t *testing.T) {
	t.Parallel()
	for name, forge := range misplacings {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				fixture.PutSmall(t, c, "scene", 5)
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
				fixture.EraseMembers(c, "catalog1")
				for _, v := range c.Map().Volumes {
					forge(t, c, v)
				}
				if _, err := c.Try("restore", "--no-backup"); err == nil || !strings.Contains(err.Error(), "--group map") {
					t.Fatalf("the restore gives %v", err)
				}
				fixture.RestoreMetadata(c, "--no-backup", "--group", "map")
				c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
				c.Healed()
				c.Verify(c.Clients)
			})
		})
	}
}

// Repair is kept from running, and clients write to the forged volumes before the catalog is fenced.
func TestARestoreGivesUpNoObjectOfAForgedVolumeThatWasWrittenTo(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		kept := fixture.PutSmall(t, c, "kept", 1)[0]
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		volumes := c.Map().Volumes
		for _, v := range volumes {
			fixture.ForgeRotation(t, c, v)
		}
		for range 60 { // each volume has its turn
			_ = c.Clients[0].Put(t.Context(), load.Object{Key: "later", Size: 10})
			time.Sleep(time.Second)
		}
		thief := fixture.DialAs(c, "a-healer1", 1)
		defer thief.Close()
		history, err := catalog.FenceOf(thief).Read(t.Context(), nil)
		c.Must(err)
		c.Must(catalog.FenceOf(thief).Fence(t.Context(), history.Head.Era, "for no reason"))
		if _, err := c.Try("restore", "--no-backup"); err != nil {
			return // it has stopped, and given nothing up
		}
		for _, v := range volumes {
			v.Epoch += 2
			fixture.ForgeVolume(t, c, v)
		}
		c.Must(fixture.SettledRead(t, c, c.Clients[0], kept))
	})
}

// The same, but nobody puts the map right: the healers must find the objects. In the first case their verdicts were freed long
// ago. In the second no record is left, and the verdicts lie where the objects do.
func TestObjectsThatOnlyFormerHoldersHaveOutlastARestore(t *testing.T) {
	t.Parallel()
	for name, erased := range map[string]bool{"the catalog is fenced": false, "it is erased": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, deleted := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
				fixture.PutSmall(t, c, "kept", 2)
				c.Must(errors.Join(client.Put(ctx, deleted), client.Delete(ctx, deleted.Key)))
				if !erased {
					time.Sleep(time.Second)
					now := time.Now()
					fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return fixture.VerdictBefore(id, now) })
					time.Sleep(30 * time.Second)
				}
				healers := labtest.Names(c.Processes("healer", ""))
				c.Lab("kill", healers...)
				for _, v := range c.Map().Volumes {
					fixture.ForgeRotation(t, c, v)
				}
				for range 60 { // each volume has its turn
					_ = client.Put(ctx, load.Object{Key: "later", Size: 10})
					time.Sleep(time.Second)
				}
				if erased {
					fixture.EraseMembers(c, "catalog1")
				} else {
					thief := fixture.DialAs(c, "a-healer1", 1)
					defer thief.Close()
					history, err := catalog.FenceOf(thief).Read(ctx, nil)
					c.Must(err)
					c.Must(catalog.FenceOf(thief).Fence(ctx, history.Head.Era, "for no reason"))
				}
				fixture.RestoreMetadata(c, "--no-backup")
				c.Lab("start", healers...)
				for _, o := range c.Stored {
					c.Must(fixture.SettledRead(t, c, client, o))
				}
				if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object gives %v", err)
				}
			})
		})
	}
}
