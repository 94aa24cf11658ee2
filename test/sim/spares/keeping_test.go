package spares_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func epochs(c *labtest.Cluster) map[volume.ID]volume.Epoch {
	all := make(map[volume.ID]volume.Epoch)
	for id, v := range c.Map().Volumes {
		all[id] = v.Epoch
	}
	return all
}

// files names the segments of a site's spares. One that is made again has another name.
func files(c *labtest.Cluster, site string) (names []string) {
	for _, p := range c.Processes("node", site) {
		its, err := filepath.Glob(filepath.Join(p.Dir, "*-1[23][0-9]-*.seg"))
		c.Must(err)
		names = append(names, its...)
	}
	return names
}

func TestSparesFollowWritesAndDeletesWithNoSealAndNoLink(t *testing.T) {
	labtest.Simulate(t, sites+" --tiny-steps", func(t *testing.T, c *labtest.Cluster) {
		in := inspect(t, c, "b")
		first := c.Fill(10e6, sizes)
		c.Fill(50e3, load.Sizes{Large: 5e3}) // whole copies
		before := epochs(c)
		traffic := c.Clients.Start(t.Context(), load.Mix{WriteRate: 2, Sizes: sizes, Prefix: "live"})
		c.Await("they keep up", func(s *report.Status) bool { return s.Spares.ReadyShare > 0.9 })
		c.Must(traffic.Stop().Err())
		in.awaitPerfect()
		s := c.SparesReady()
		if coded := s.FragmentBytes - 12*s.CopiedBytes; s.Spares.Bytes < coded/3*99/100 || s.Repair.Totals != (report.Totals{}) || fixture.RepairSent(s) > 0 {
			t.Errorf("%d bytes of fragments have %d of spares, and repair has done %+v", coded, s.Spares.Bytes, s.Repair.Totals)
		}

		c.Must(c.Clients.DeleteAll(t.Context(), first, labtest.Batch).Err())
		c.Await("they are freed", func(now *report.Status) bool { return now.Spares.Bytes < s.Spares.Bytes-10e6/3*3/2 })
		in.awaitPerfect()
		if after := epochs(c); !maps.Equal(before, after) {
			t.Errorf("the epochs went from %v to %v", before, after)
		}
	})
}

func TestANewLeaderAndARestoredMapKeepTheSpares(t *testing.T) {
	labtest.Simulate(t, sites, func(t *testing.T, c *labtest.Cluster) {
		in := inspect(t, c, "a")
		c.Fill(5e6, sizes)
		in.awaitPerfect()
		time.Sleep(5 * time.Second)
		before := files(c, "a")
		for _, upset := range []func(){
			func() { fixture.ReplaceLeader(c, "a") },
			func() { c.Lab("restart", c.Nodes("a")...) },
			func() { fixture.EraseMembers(c, "map"); fixture.RestoreMetadata(c, "--no-backup") },
		} {
			upset()
			in.awaitPerfect()
			time.Sleep(10 * time.Second)
			after := files(c, "a")
			if gone := slices.DeleteFunc(slices.Clone(before), func(name string) bool { return slices.Contains(after, name) }); len(before) == 0 || len(gone) > 0 {
				t.Fatalf("of %d files of spares, these have gone: %v", len(before), gone)
			}
		}
		if s := c.Status(); len(s.Problems) > 0 {
			t.Errorf("the problems are %+v", s.Problems)
		}
		c.Verify(c.Clients)
	})
}

func TestSparesMoveOffNodesThatDieOrDrain(t *testing.T) {
	labtest.Simulate(t, sites, func(t *testing.T, c *labtest.Cluster) {
		in := inspect(t, c, "c")
		first := c.Fill(6e6, sizes)
		in.awaitPerfect()

		// It comes back with stripes that were deleted meanwhile, and without the new ones.
		away := in.fullest().node.Name
		c.Lab("kill", away)
		c.AwaitState("dead", away)
		c.Must(c.Clients.DeleteAll(t.Context(), first[:15], labtest.Batch).Err())
		c.Stored = first[15:]
		c.Fill(3e6, sizes)
		in.awaitPerfect()
		c.Lab("start", away)
		c.AwaitState("up", away)
		in.awaitPerfect()

		drained := in.fullest().node.Name
		c.Run("drain", drained)
		c.AwaitState("drained", drained)
		in.awaitPerfect()
		if slices.ContainsFunc(in.spares(), func(s spare) bool { return s.node.Name == drained }) {
			t.Error("the drained node still has spares")
		}
		c.Verify(c.Clients)
	})
}

func TestRottenAndJunkSparesAreMadeAgain(t *testing.T) {
	labtest.Simulate(t, sites+" --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		in := inspect(t, c, "a")
		c.Fill(4e6, sizes)
		in.awaitPerfect()

		// Junk with good checksums, as a faulty worker would give.
		s := in.fullest()
		v, entries := c.Map().Volumes[s.Slot.Volume], in.list(s)
		q := &protocol.InstallRequest{Slot: s.Slot, Parts: v.Code().Parts()}
		for _, e := range entries {
			_, manifest := in.read(v, s.node.ID, code.Position(s.Slot.Position), e)
			q.Manifests, q.Chunks = append(q.Manifests, manifest), append(q.Chunks, make([]byte, e.Length))
		}
		capabilityFor, end := fixture.PliantHealer(t, c)
		q.Capability = capabilityFor(protocol.Order{Node: s.node.ID, Slot: s.Slot, Stripes: entries})
		identity, _ := fixture.Stolen(c, c.Nodes("a")[0])
		worker := wire.NewClient(in.file, in.site.ID, identity)
		defer worker.Close()
		_, err := protocol.Install.Call(t.Context(), worker, wire.Bulk, s.node, q)
		c.Must(err)
		end()
		if in.checkBytes(v, s) == nil {
			t.Fatal("the junk is not there")
		}
		c.Eventually("the junk is found", func() error {
			if c.Logged("dropping a spare parity that has wrong bytes") == 0 {
				return os.ErrNotExist
			}
			return nil
		})
		in.awaitPerfect()

		path := files(c, "a")[0]
		stored, err := os.ReadFile(path)
		c.Must(err)
		stored[len(stored)-100]++
		c.Must(os.WriteFile(path, stored, 0o600))
		c.Eventually("the rot is found", func() error {
			if c.Logged("dropping a corrupt fragment") == 0 {
				return os.ErrNotExist
			}
			return nil
		})
		in.awaitPerfect()
		if repair := c.Status().Repair; repair.RebuiltBytes > 0 || len(repair.Done) > 0 {
			t.Errorf("repair has done %+v", repair)
		}
	})
}
