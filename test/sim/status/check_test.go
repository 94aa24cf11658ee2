package status_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// eraseQuietly frees an object's fragments in some sites, as a healer with a bug would. No node calls that damage.
func eraseQuietly(t *testing.T, c *labtest.Cluster, o load.Object, sites ...string) {
	operator, err := c.Sim.Admin()
	c.Must(err)
	defer operator.Close()
	e, err := operator.Explain(t.Context(), labtest.Bucket, o.Key)
	c.Must(err)
	cluster, v := operator.Cluster(), e.Volumes[0]
	id, err := hex.DecodeString(v.Stripes[0])
	c.Must(err)
	for _, name := range sites {
		site := cluster.Site(name)
		identity, err := pki.Load(c.Sim.PKI(), site.Healers[0].Name)
		c.Must(err)
		client := wire.NewClient(func() *topology.Cluster { return cluster }, site.ID, identity)
		defer client.Close()
		for _, f := range v.Fragments {
			if f.Site == name {
				err := labtest.Free(t.Context(), client, cluster.Process(f.Node).ID, volume.Slot{Volume: v.ID, Position: uint8(f.Position)}, stripe.ID(id))
				c.Must(err)
			}
		}
	}
}

const fewNodes = "--nodes-per-site 8 --fragments-per-site 4 --profile mbr"

func TestWhatAWholeSiteLacksIsRebuiltAndWhatAllLackIsNamed(t *testing.T) {
	labtest.Simulate(t, fewNodes, func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(20e6, load.Sizes{Large: 2e6})
		c.Healed()
		eraseQuietly(t, c, objects[0], "b")
		c.Await("rebuilt", func(s *report.Status) bool { return s.Repair.RebuiltFragments == 4 && s.Healthy })

		eraseQuietly(t, c, objects[1], "a", "b", "c")
		erased := time.Now()
		s := fixture.AwaitProblem(t, c, report.Unreadable, "")
		fixture.AtMost(t, "seconds until it is known", time.Since(erased).Seconds(), 3)
		if s.Healthy || !slices.Equal(s.Check.Unreadable, fixture.PathsOf(objects[1])) {
			t.Errorf("healthy %v, with %+v", s.Healthy, s.Check)
		}
		c.Must(c.Clients[0].Put(t.Context(), objects[1]))
		c.Healed()
		c.VerifyAtTolerance("b")
	})
}

func TestOverwritesDeletesRepairAndRecodingRaiseNoAlarm(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --reclaim-after 1ms", func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Sim.Admin()
		c.Must(err)
		defer operator.Close()
		objects := c.Fill(2e6, load.Sizes{Large: 100e3})
		for round := range 24 {
			switch round {
			case 2:
				c.Lab("destroy", c.Nodes("a")[0])
			case 8:
				c.Lab("cut", "d")
			case 14:
				c.Lab("join", "d")
			}
			changed := make(chan struct{})
			go func() { // errors are to be expected while a site goes, and change nothing here
				defer close(changed)
				for i, o := range objects[round%2*10:][:4] {
					if (i+round)%3 == 0 {
						_ = c.At("a")[0].Delete(t.Context(), o.Key)
					} else {
						_ = c.At("b")[0].Put(t.Context(), o)
					}
				}
			}()
			r, err := operator.Check(t.Context(), "", "", protocol.InIndex, func(int64) {})
			c.Must(err)
			<-changed
			time.Sleep(time.Second)
			if named := c.Status().Check.Unreadable; len(r.Unreadable)+len(named) > 0 {
				t.Fatalf("in round %d, check names %v and status %v", round, r.Unreadable, named)
			}
		}
		c.Await("no warning left", func(s *report.Status) bool { return s.Healthy && len(s.Problems) == 0 && s.ThreeSiteBytes == 0 })
	})
}

func TestReadingFindsRotThatTheIndexDoesNotShow(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Sim.Admin()
		c.Must(err)
		defer operator.Close()
		object := c.Fill(1e6, load.Sizes{Large: 1e6})[0]
		c.Healed()
		for _, node := range c.Processes("node", "a") {
			c.Must(filepath.WalkDir(node.Dir, func(path string, _ fs.DirEntry, err error) error {
				if err != nil || !strings.HasSuffix(path, ".seg") {
					return err
				}
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				if err != nil {
					return err
				}
				_, err = file.WriteAt([]byte("rotten"), 20_000)
				return errors.Join(err, file.Close())
			}))
		}
		for depth, want := range [][]string{protocol.InIndex: nil, protocol.OnDisk: fixture.PathsOf(object)} {
			r, err := operator.Check(t.Context(), "", "", protocol.Depth(depth), func(int64) {})
			if c.Must(err); !slices.Equal(r.Degraded, want) {
				t.Errorf("at depth %d: %+v", depth, r)
			}
		}
		c.Await("rebuilt", func(s *report.Status) bool { return s.Repair.RebuiltFragments == 4 && s.Healthy })
	})
}

// The runbook says to delete unreadable objects, or to upload them again. These need only a restore.
func TestWithoutTheMapACheckCallsNoObjectUnreadable(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, load.Sizes{Large: 500e3})
		fixture.EraseMembers(c, "map")
		time.Sleep(10 * time.Second)
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		if result, err := operator.Check(t.Context(), "", "", 0, func(int64) {}); !strings.Contains(fmt.Sprint(err), "regrow restore") {
			t.Errorf("it gives %+v, and the error %v", result, err)
		}
	})
}

// The operator reaches every site. What counts is whether any gateway reaches enough of them.
func TestACheckNamesWhatNoGatewayCanReadInASplitNetwork(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --gateways-per-site 1 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		coded := c.Fill(2e6, load.Sizes{Large: 1e6})
		c.Fill(2e3, load.Sizes{Large: 1e3}) // copies, which either half can read
		c.Healed()
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		cut := func(links ...string) *check.Result {
			for _, l := range links {
				a, b := topology.SiteID(l[0]-'a'), topology.SiteID(l[1]-'a')
				c.Sim.Network.SetCut(a, b, true)
				c.Sim.Network.SetCut(b, a, true)
			}
			time.Sleep(20 * time.Second)
			var r *check.Result
			c.Eventually("a check", func() (err error) {
				r, err = operator.Check(t.Context(), "", "", protocol.InIndex, func(int64) {})
				return err
			})
			return r
		}
		if r := cut("ad", "bd"); len(r.Unreachable)+len(r.Unreadable) > 0 {
			t.Errorf("only site d cannot read them, and the check gives %+v", r)
		}
		if r := cut("ac", "bc"); !slices.Equal(r.Unreachable, fixture.PathsOf(coded...)) || len(r.Unreadable) > 0 {
			t.Errorf("no site can read %v, and the check gives %+v", fixture.PathsOf(coded...), r)
		}
		c.Eventually("an explanation", func() error {
			e, err := operator.Explain(t.Context(), labtest.Bucket, coded[0].Key)
			if err == nil && e.Readable {
				t.Errorf("explain gives %+v", e)
			}
			return err
		})
	})
}
