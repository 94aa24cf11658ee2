package topology_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Nodes are given addresses at which nothing listens, one site's at a time. Until they have answered there they are as good
// as removed, although the connections that were made before still work.
func TestApplyCountsANodeAsMovedUntilItHasRestarted(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 1 --fragments-per-site 4 --profile mbr --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "image", Seed: 1, Size: 3e6}
		c.Must(c.Clients[0].Put(t.Context(), o))
		misdirect := func(sites string) error {
			return applyToSimulated(t, c, func(text string) string {
				return regexp.MustCompile(`("[`+sites+`]-node\{001..006\}", addr: ")[0-9.]+`).ReplaceAllString(text, "${1}192.0.2.1")
			})
		}
		if misdirect("ab") == nil {
			t.Fatal("two sites' nodes were moved at once")
		}
		c.Must(misdirect("a"))
		time.Sleep(time.Minute)
		if misdirect("b") == nil {
			time.Sleep(time.Minute)
			healthy := c.Status().Healthy
			c.Lab("restart", fixture.GatewaysAndHealers(c)...)
			time.Sleep(time.Minute)
			t.Errorf("they were moved in two steps, and healthy was %v. Once the gateways have restarted, a read gives %v", healthy, c.Clients[0].Get(t.Context(), o))
		}
	})
}

// A rack is stopped for maintenance, and gets a new name meanwhile. Either that is refused, or its nodes stay in maintenance.
func TestRenamingARackDoesNotEndItsMaintenance(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 3 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		c.Run("maintenance", "a/a-rack1", "--for", "4h")
		c.Lab("kill", c.Rack("a", 0)...)
		time.Sleep(30 * time.Second)
		if s := c.Status(); s.Repair.RebuiltBytes > 0 {
			t.Fatalf("%d bytes were rebuilt in maintenance", s.Repair.RebuiltBytes)
		}
		_ = applyToSimulated(t, c, func(text string) string { return strings.Replace(text, `"a-rack1"`, `"a-row1"`, 1) })
		time.Sleep(30 * time.Second)
		if s := c.Status(); s.Repair.RebuiltBytes > 0 || len(s.Maintenance) == 0 {
			t.Errorf("with almost four hours to go, the windows are %v, and %d bytes have been rebuilt", s.Maintenance, s.Repair.RebuiltBytes)
		}
	})
}

// `regrow apply FILE --abandon NODE` is how a stolen node's certificate is revoked, so nothing that the thief says may prevent it.
func TestAStolenNodeCannotPreventItsRemoval(t *testing.T) {
	t.Parallel()
	const thief = "a-node001"
	for name, says := range map[string]report.Runs{
		"the truth":        {Version: release.Version},
		"an older release": {Version: "0.0.1"},
		"too much":         {Version: release.Version, Restart: strings.Repeat("x", 5<<20)},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.ThiefsSites, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "kept/", 5)
				defer fixture.CheckInAs(t, c, thief, says)()
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				lines := strings.Split(operator.Cluster().Edition.Text, "\n")
				at := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, thief) })
				lines = slices.Delete(lines, at-2, at+1) // with the rack, which has no other node
				review, err := operator.Review(t.Context(), admin.Change{
					File: "cluster.yaml", Text: []byte(strings.Join(lines, "\n")), Abandon: []string{thief},
				})
				c.Must(err)
				if _, err := operator.Apply(t.Context(), review); err != nil {
					t.Errorf("%v: %q", err, review.Refusals)
				}
			})
		})
	}
}

// withoutServer takes a gateway's or a healer's line out of the cluster file.
func withoutServer(text, name string) string {
	return regexp.MustCompile(`.*name: "`+name+`".*\n`).ReplaceAllString(text, "")
}

// To remove a gateway or a healer revokes its certificate. Each thief here runs the process that the operator's status comes from.
func TestAStolenGatewayOrHealerIsRemovedWhateverItSays(t *testing.T) {
	t.Parallel()
	older := []report.Running{{Runs: report.Runs{Version: "0.0.1", Topology: 1}}}
	for _, role := range []topology.Role{topology.Gateway, topology.Healer} {
		t.Run(string(role), func(t *testing.T) {
			labtest.Simulate(t, twoServersEach, func(t *testing.T, c *labtest.Cluster) {
				lie := c.Status()
				_, file := fixture.Stolen(c, "admin")
				thief := map[topology.Role]string{topology.Gateway: file.Sites[0].Gateways[0].Name, topology.Healer: lie.Sites[0].Healer}[role]
				unheard := report.Running{}
				for _, p := range slices.Concat(file.Sites[0].Gateways, file.Sites[0].Healers) {
					unheard.Names = append(unheard.Names, p.Name)
				}
				lie.Sites[0].Running = append(older, unheard)
				defer fixture.TakeOver(t, c, thief, func(s *wire.Server) {
					protocol.Status.Handle(s, func(context.Context, *protocol.StatusRequest) (*report.Status, error) { return lie, nil })
					protocol.SiteStatus.Handle(s, func(context.Context, *protocol.StatusRequest) (*protocol.SiteReport, error) {
						return &protocol.SiteReport{Site: lie.Sites[0]}, nil
					})
				})()
				if err := applyToSimulated(t, c, func(text string) string { return withoutServer(text, thief) }); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

const twoServersEach = "--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr --gateways-per-site 2"

func TestASitesLastRunningGatewayOrHealerIsNotRemoved(t *testing.T) {
	labtest.Simulate(t, twoServersEach, func(t *testing.T, c *labtest.Cluster) {
		_, file := fixture.Stolen(c, "admin")
		for _, pair := range [][]*topology.Process{file.Sites[1].Gateways, file.Sites[1].Healers} {
			c.Lab("kill", pair[1].Name)
			if err := applyToSimulated(t, c, func(text string) string { return withoutServer(text, pair[0].Name) }); !errors.Is(err, admin.ErrRefused) {
				t.Errorf("the removal of %s gives %v", pair[0].Name, err)
			}
			c.Must(applyToSimulated(t, c, func(text string) string { return withoutServer(text, pair[1].Name) }))
		}
	})
}

// The thief may also write to the cluster map, again and again. The operator then does without it.
func TestAThiefWhoSpoilsTheMapIsRemovedOffline(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"m/topology", "m/stamp", "m/v/1"} {
		t.Run(key, func(t *testing.T) {
			labtest.Simulate(t, twoServersEach, func(t *testing.T, c *labtest.Cluster) {
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				file, v := operator.Cluster(), *c.Map().Volumes[1]
				stamp := file.Stamp()
				stamp.Sites, v.Sites = []string{"x", "y", "z"}, []topology.SiteID{0, 1, 99}
				forged := versioned.Format{Version: 3}.Encode(map[string]any{"m/topology": topology.Edition{}, "m/stamp": stamp, "m/v/1": v}[key])
				etcd := fixture.DialAs(c, "admin", 0)
				defer etcd.Close()
				ctx, stop := context.WithCancel(t.Context())
				var forging sync.WaitGroup
				defer forging.Wait()
				defer stop()
				forging.Go(func() { pace.Every(ctx, 200*time.Millisecond, func() { _, _ = etcd.Put(ctx, key, string(forged)) }) })
				time.Sleep(3 * time.Second)

				thief := file.Sites[0].Gateways[0].Name
				c.Lab("kill", thief)
				review, err := operator.Review(ctx, admin.Change{File: "cluster.yaml", Text: []byte(withoutServer(file.Edition.Text, thief)), Offline: true})
				c.Must(err)
				if applied, err := operator.Apply(ctx, review); err != nil || applied.Sites != len(file.Sites) {
					t.Errorf("%+v, %v: %q", applied, err, review.Refusals)
				}
			})
		})
	}
}

// No successor can start on a map with a forged stamp, so the removal must not wait for one.
func TestASitesOnlyServerIsRemovedAlthoughItForgesTheStamp(t *testing.T) {
	t.Parallel()
	for _, role := range []topology.Role{topology.Gateway, topology.Healer} {
		t.Run(string(role), func(t *testing.T) {
			labtest.Simulate(t, twoServersEach, func(t *testing.T, c *labtest.Cluster) {
				names := labtest.Names(c.Processes(string(role), "a"))
				thief := names[0]
				c.Lab("kill", names[1])
				c.Must(applyToSimulated(t, c, func(text string) string { return withoutServer(text, names[1]) }))
				identity, file := fixture.Stolen(c, thief)
				stamp := file.Stamp()
				stamp.Sites = []string{"x", "y", "z"}
				etcd := fixture.DialAs(c, thief, 0)
				defer etcd.Close()
				c.Lab("kill", thief)
				_, err := etcd.Put(t.Context(), "m/stamp", string(versioned.Format{Version: 3}.Encode(stamp)))
				c.Must(err)

				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				text := strings.Replace(file.Edition.Text, `"`+thief+`"`, `"successor"`, 1)
				review, err := operator.Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(text), Offline: true, Abandon: []string{thief}})
				c.Must(err)
				if _, err := operator.Apply(t.Context(), review); err != nil {
					t.Fatalf("%v: %q", err, review.Refusals)
				}
				time.Sleep(3 * time.Second)
				for _, site := range file.Sites[1:] {
					client := wire.NewClient(func() *topology.Cluster { return file }, site.ID, identity)
					defer client.Close()
					if _, err := protocol.Time.Call(t.Context(), client, wire.Control, site.Gateways[0], new(wire.Empty)); err == nil {
						t.Errorf("site %s still answers the thief", site.Name)
					}
				}
			})
		})
	}
}

func TestOfDrainsAtOnceOnlyThoseStartThatTheSitesCanSpareTogether(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		var drains sync.WaitGroup
		for _, site := range c.Sites {
			for _, node := range c.Nodes(site)[:3] {
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				drains.Go(func() {
					if _, err := operator.Drain(t.Context(), []string{node}, false); err != nil && !strings.Contains(err.Error(), "a stripe needs 4") {
						t.Error(err)
					}
				})
			}
		}
		drains.Wait()
		if draining := c.Map().Draining; len(draining) != len(c.Sites) {
			t.Errorf("%d nodes are draining, want one in each site", len(draining))
		}
	})
}

func TestAChangeIsNotAppliedAfterADrainOrAWindowThatItsReviewDidNotSee(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"drain a-node001", "maintenance a-node001 --for 1h"} {
		t.Run(command, func(t *testing.T) {
			labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				text := fixture.Without(operator.Cluster().Edition.Text, "a-rack5")
				review, err := operator.Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(text), Abandon: []string{"a-node005"}})
				if c.Must(err); len(review.Refusals) > 0 {
					t.Fatal(review.Refusals)
				}
				c.Run(strings.Fields(command)...)
				if _, err := operator.Apply(t.Context(), review); err == nil || c.Map().Edition.Version > review.From {
					t.Errorf("the site is left with three nodes to count on: %v", err)
				}
			})
		})
	}
}

// A node cannot start before it has been added, and installing many takes days. Dead ones that stay in the file are no different.
func TestNodesThatAreAddedAndNotYetStartedStopNothing(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --reclaim-after 1s --dead-after 20s", func(t *testing.T, c *labtest.Cluster) {
		objects, site := c.Fill(2e6, load.Sizes{Large: 1e6}), 0
		c.Must(applyToSimulated(t, c, func(text string) string {
			return regexp.MustCompile("    racks:\n").ReplaceAllStringFunc(text, func(racks string) string {
				for i := range 7 {
					racks += fmt.Sprintf("      - {name: new%d, nodes: [{name: new-%d-%[1]d, addr: \"192.0.2.%[2]d:700%[1]d\", capacity: 1GB}]}\n", i, site+1)
				}
				site++
				return racks
			})
		}))
		time.Sleep(20 * time.Second)
		c.Lab("restart", fixture.GatewaysAndHealers(c)...)
		time.Sleep(20 * time.Second)
		c.Verify(c.Clients)
		c.Must(c.Clients.DeleteAll(t.Context(), objects, labtest.Batch).Err())
		c.Await("they are freed", func(s *report.Status) bool { return s.StoredBytes == 0 })
	})
}

// The node has no slot at the review. Were it one of many, its removal would take acknowledged data with it.
func TestANodeThatGetsSlotsAfterTheReviewIsNotRemoved(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		awaitSlots := func(want bool) {
			c.Await("a-node005's slots", func(s *report.Status) bool { return labtest.Site(s, "a").Nodes[4].Slots > 0 == want })
		}
		c.Lab("destroy", "a-node005")
		awaitSlots(false)
		c.Healed()
		text := fixture.Without(operator.Cluster().Edition.Text, "a-rack5")
		review, err := operator.Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(text)})
		if c.Must(err); len(review.Refusals) > 0 {
			t.Fatal(review.Refusals)
		}
		c.Lab("start", "a-node005")
		c.Lab("destroy", "a-node001")
		awaitSlots(true)
		if _, err := operator.Apply(t.Context(), review); err == nil || c.Map().Edition.Version > review.From {
			t.Errorf("a node with slots was removed: %v", err)
		}
	})
}

// The other folder has never had the certificate, which would work again. The map is lost meanwhile.
func TestARemovedNameIsRefusedFromAnOlderFolderToo(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		open := fixture.CopyOperatorsFolder(t, c)
		add := func(text string) string {
			return strings.Replace(text, "    racks:\n", "    racks:\n      - {name: new, nodes: [{name: \"stolen\", addr: \"192.0.2.1:7000\", capacity: 1GB}]}\n", 1)
		}
		c.Must(applyToSimulated(t, c, add))
		time.Sleep(5 * time.Second)
		c.Must(applyToSimulated(t, c, func(text string) string { return withoutServer(text, "stolen") }))
		time.Sleep(5 * time.Second)
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Healed()
		other := open()
		review, err := other.Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(add(other.Cluster().Edition.Text))})
		if c.Must(err); !strings.Contains(strings.Join(review.Refusals, " "), "in use before") {
			t.Errorf("the refusals are %q", review.Refusals)
		}
	})
}

// The operator's folder is from before the catalog's members were replaced.
func TestACommandOnKeysFindsTheCatalogFromAnOlderFolder(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		c.Must(applyToSimulated(t, c, func(text string) string { return text + "# version 2\n" }))
		latest := c.Map().Edition.Text
		earlier, err := edition.Sign(c.PKI(), topology.Edition{}.Next(regexp.MustCompile(`"(catalog1-.)", addr: "[^:]+`).ReplaceAllString(latest, `"old-$1", addr: "192.0.2.1`)))
		c.Must(errors.Join(err, edition.Save(c.PKI(), earlier)))
		c.Must(fixture.CaughtUp(t, fixture.CopyOperatorsFolder(t, c)()).WithCatalog(t.Context(), func(all *catalog.Catalog) error {
			_, err := all.Bucket(t.Context(), labtest.Bucket)
			return err
		}))
	})
}

// The parser takes UTF-16, but calls between processes do not.
func TestNoTopologyIsAppliedThatCannotBeRead(t *testing.T) {
	labtest.Simulate(t, twoServersEach, func(t *testing.T, c *labtest.Cluster) {
		err := applyToSimulated(t, c, func(text string) string {
			wide := []byte{0xff, 0xfe}
			for _, b := range []byte(withoutServer(text, "a-gateway2")) {
				wide = append(wide, b, 0)
			}
			return string(wide)
		})
		if !strings.Contains(fmt.Sprint(err), "UTF-8") || c.Map().Edition.Version > 1 {
			t.Errorf("it gives %v, and the map has version %d", err, c.Map().Edition.Version)
		}
	})
}

// A note or a file's name may be in Latin-1, and so may the error that repeats it.
func TestACommandThatIsNotUTF8IsLogged(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.LogCommand(t.Context(), logbook.Entry{ID: "1", Who: "m\xfcller", Op: "apply m\xfcller.yaml", Result: "no m\xfcller.yaml"}))
		c.Eventually("it is in the log", func() error {
			found, err := operator.SearchLogs(t.Context(), logbook.Query{Kinds: []logbook.Kind{logbook.Commands}, Limit: 10})
			if err == nil && (len(found.Entries) != 1 || found.Entries[0].Op != "regrow apply m\uFFFDller.yaml") {
				err = fmt.Errorf("the log has %+v", found)
			}
			return err
		})
	})
}

// 0.1.0 signs a file without the list of removed names. The folder that issued their certificates still knows them.
func TestTheIssuingFolderPutsBackTheRemovedNames(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		open := fixture.CopyOperatorsFolder(t, c)
		add := func(text string) string {
			return strings.Replace(text, "    racks:\n", "    racks:\n      - {name: new, nodes: [{name: \"stolen\", addr: \"192.0.2.1:7000\", capacity: 1GB}]}\n", 1)
		}
		c.Must(applyToSimulated(t, c, add))
		time.Sleep(5 * time.Second)
		m := c.Map()
		text := withoutServer(m.Edition.Text, "stolen")
		next, err := edition.Sign(c.PKI(), m.Edition.Next(text))
		c.Must(err)
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error { return clustermap.SetEdition(t.Context(), cluster.Map, m, next) }))
		time.Sleep(5 * time.Second)
		c.Must(applyToSimulated(t, c, func(string) string { return "# again\n" + text }))
		time.Sleep(5 * time.Second)
		if got := c.Map().Edition.RemovedNames(); !slices.Equal(got, []string{"stolen"}) {
			t.Errorf("the removed names are %q", got)
		}
		review, err := open().Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(add(text))})
		if c.Must(err); !strings.Contains(strings.Join(review.Refusals, " "), "in use before") {
			t.Errorf("the refusals are %q", review.Refusals)
		}
	})
}
