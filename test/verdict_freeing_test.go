package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

const freesVerdictsSoon = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 " +
	"--reclaim-after 1s --abandon-after 5s --audit-every 2s --grace-period 1m"

// mostVerdicts is the stripes of the site that has most.
func mostVerdicts(s *report.Status) (most int64) {
	for _, site := range s.Sites {
		most = max(most, site.Verdicts.Stripes)
	}
	return most
}

// leaveOrphan stores a whole write of o that is never committed or released, and whose client hears nothing.
func leaveOrphan(t *testing.T, c *labtest.Cluster, o load.Object) {
	members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return name[0] != 'c' })
	finish, answer := beginHeldPut(t.Context(), c.At("a")[0], o, nil), make(chan error, 1)
	c.Lab("kill", members...)
	go func() { answer <- finish() }()
	time.Sleep(time.Second)
	c.Lab("kill", "a-gateway1")
	<-answer
	c.Lab("start", append(members, "a-gateway1")...)
}

func TestVerdictsAreNoClientsDataAndAreFreed(t *testing.T) {
	labtest.Simulate(t, freesVerdictsSoon, func(t *testing.T, c *labtest.Cluster) {
		const objects = 10
		for i := range objects {
			o := load.Object{Key: fmt.Sprint(i), Size: 1e4}
			c.Must(errors.Join(c.Clients[0].Put(t.Context(), o), c.Clients[0].Delete(t.Context(), o.Key)))
		}
		s := c.Await("only verdicts are left", func(s *report.Status) bool { return s.StoredBytes == 0 })
		if n := mostVerdicts(s); n < 2*objects || s.StripesByMissing[0] > 0 {
			t.Errorf("there are %d stripes of verdicts, and %v of data", n, s.StripesByMissing)
		}
		c.Await("no verdicts", func(s *report.Status) bool {
			if len(s.Problems) > 0 {
				t.Fatalf("they raise %+v", s.Problems)
			}
			return mostVerdicts(s) == 0
		})
	})
}

// A restore could take an orphan for the key's object, but for the verdict on the delete that came after it.
func TestAVerdictOutlastsAnOlderOrphan(t *testing.T) {
	labtest.Simulate(t, freesVerdictsSoon, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.At("b")[0], load.Object{Key: "deleted", Size: 1e4}
		leaveOrphan(t, c, o)
		time.Sleep(10 * time.Second) // until writes go to its gateway's site again
		c.Eventually("the second attempt", func() error { return client.Put(ctx, o) })
		c.Must(client.Delete(ctx, o.Key))
		s := c.Await("the orphan is in quarantine", func(s *report.Status) bool { return s.Sites[0].Unreferenced.Stripes > 0 })
		for ; s.StoredBytes > 0; s = c.Status() {
			for _, site := range s.Sites {
				if site.Unreferenced.Stripes > 0 && site.Verdicts.Stripes < 2 {
					t.Fatalf("site %s has the orphan, and %d verdicts", site.Name, site.Verdicts.Stripes)
				}
			}
			time.Sleep(2 * time.Second)
		}
		c.Await("no verdicts", func(s *report.Status) bool { return mostVerdicts(s) == 0 })
	})
}

func TestVerdictsStayBoundedUnderSteadyLoad(t *testing.T) {
	t.Parallel()
	// One verdict a second. Garbage holds them for its grace period of a minute, and all else for about as long again.
	const seconds, most = 300, 150
	for name, disturb := range map[string]func(*testing.T, *labtest.Cluster, int){
		"with orphans": func(t *testing.T, c *labtest.Cluster, round int) {
			leaveOrphan(t, c, load.Object{Key: fmt.Sprint("orphan", round), Size: 1e4})
		},
		"with write-once garbage": func(t *testing.T, c *labtest.Cluster, round int) {
			if round == 0 {
				c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			}
			o := load.Object{Key: fmt.Sprint("contested", round), Size: 1e4}
			finish := beginHeldPut(t.Context(), c.Clients[0], o, nil)
			c.Must(c.Clients[1].Put(t.Context(), o))
			if err := finish(); load.StatusOf(err) != http.StatusForbidden {
				t.Fatalf("the loser got %v", err)
			}
		},
		"while healers change": func(_ *testing.T, c *labtest.Cluster, _ int) {
			c.Lab("restart", c.Status().Sites[0].Healer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, freesVerdictsSoon, func(t *testing.T, c *labtest.Cluster) {
				for i := range seconds {
					if i%30 == 0 {
						disturb(t, c, i/30)
					}
					_ = c.At("b")[0].Put(t.Context(), load.Object{Key: fmt.Sprint(i), Size: 100}) // the catalog may be starting
					time.Sleep(time.Second)
				}
				if n := mostVerdicts(c.Status()); n == 0 || n > most {
					t.Errorf("after %d writes a site has %d stripes of verdicts", seconds, n)
				}
			})
		})
	}
}

func TestADeleteThatCannotBeRecordedIsNotMade(t *testing.T) {
	labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "scene", Size: 1e6}
		c.Must(client.Put(ctx, o))
		nodes := slices.Concat(c.Nodes("c"), c.Nodes("d"))
		c.Lab("kill", nodes...)
		time.Sleep(5 * time.Second)
		if err := client.Delete(ctx, o.Key); load.StatusOf(err) != http.StatusServiceUnavailable {
			t.Errorf("with the nodes of two sites down, a delete got %v", err)
		}
		c.Lab("start", c.Nodes("c")...)
		c.Eventually("the object is still there", func() error { return client.Get(ctx, o) })
		c.Eventually("a delete with one site down", func() error { return client.Delete(ctx, o.Key) })
	})
}

// A healer of 0.1.0 would take verdicts for lost objects. All that gateways see of it is the progress that it saves.
func TestNoVerdictIsStoredBesideAnEarlierHealer(t *testing.T) {
	labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		etcd, healers := dialAs(c, "admin", 0), labtest.Names(c.Processes("healer", "d"))
		defer etcd.Close()
		c.Lab("kill", healers...)
		c.Must(clustermap.SiteRecords(etcd, 3).Set(t.Context(), map[string]any{"progress": struct{ Served time.Duration }{time.Hour}}))
		c.Lab("restart", c.Processes("gateway", "a")[0].Name)
		c.Eventually("a write just after the start", func() error { return c.At("a")[0].Put(t.Context(), load.Object{Key: "first", Size: 1}) })
		time.Sleep(15 * time.Second)
		putSmall(t, c, "during", 5)
		if n := mostVerdicts(c.Status()); n > 0 {
			t.Errorf("%d stripes of verdicts were stored", n)
		}
		if !warns(c.Status(), "no-verdicts") { // a stolen healer can pose as an earlier one
			t.Error("the status does not say so")
		}
		c.Lab("start", healers...)
		time.Sleep(15 * time.Second)
		putSmall(t, c, "after", 5)
		if mostVerdicts(c.Status()) == 0 {
			t.Error("none are stored once the upgrade is finished")
		}
	})
}
