package replay_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func membersOfTheMap(c *labtest.Cluster) (names []string) {
	for _, p := range c.Processes("meta", "") {
		if strings.HasPrefix(p.Name, "map") {
			names = append(names, p.Name)
		}
	}
	return names
}

func TestARestoreWaitsForAMapThatIsSlowToStart(t *testing.T) {
	labtest.Simulate(t, tiny, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e4, fixture.SmallObjects)
		c.Lab("destroy", membersOfTheMap(c)...)
		began := time.Now()
		if _, err := c.Try("restore"); err == nil || time.Since(began) > 2*time.Minute {
			t.Fatalf("with no map it gives %v after %v", err, time.Since(began))
		}
		defer time.AfterFunc(40*time.Second, func() { c.Lab("start", membersOfTheMap(c)...) }).Stop()
		fixture.RestoreMetadata(c)
		c.Verify(c.Clients)
	})
}

func TestARestoreOutlastsAStallOfTheMap(t *testing.T) {
	labtest.Simulate(t, tiny, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e4, fixture.SmallObjects)
		fixture.EraseMembers(c, "map")
		stalled := false
		progress := func(step string, _, _ int) {
			if step == "finding the volumes" && !stalled {
				stalled = true
				c.Lab("pause", membersOfTheMap(c)...)
				time.AfterFunc(15*time.Second, func() { c.Lab("resume", membersOfTheMap(c)...) })
			}
		}
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			_, err := recovery.Restore(t.Context(), cluster, recovery.Options{Progress: progress})
			return err
		}))
		if !stalled {
			t.Error("the map was not rebuilt")
		}
		c.Verify(c.Clients)
	})
}

func TestAnAcceptedLossOutlivesASecondLossOfTheMap(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		time.Sleep(10 * time.Second) // for the roll
		deleted, _ := eraseTheEnd(t, c)
		written := time.Now()
		fixture.EraseMembers(c, "")
		acceptLossUntil(t, c, "finding the volumes")
		time.Sleep(30 * time.Second) // in which the healers hand out the new map's roll
		fixture.EraseMembers(c, "map")
		if out, err := c.Try("restore"); !strings.Contains(fmt.Sprint(err), "may hold the end of the log") {
			t.Fatalf("a restore gives %s, %v, and a read of the deleted object %v", out, err, c.Clients[0].Get(t.Context(), deleted))
		}
		fixture.RestoreMetadata(c, "--accept-loss")
		wantMarksDistrusted(t, c, written)
	})
}

// The command's own clock is a day slow, and it reaches the gateways for everything but their time.
func TestALossIsNeverDatedByTheOperatorsClockAlone(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		eraseTheEnd(t, c)
		written := time.Now()
		fixture.EraseMembers(c, "catalog")
		err := fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			file := *cluster.File
			file.Sites = nil
			for _, site := range cluster.File.Sites {
				timeless := *site
				timeless.Gateways = nil
				file.Sites = append(file.Sites, &timeless)
			}
			cluster.Latest = func(context.Context) (*topology.Cluster, error) { return &file, nil }
			cluster.Wall = func() time.Time { return time.Now().Add(-24 * time.Hour) }
			_, err := recovery.Restore(t.Context(), cluster, recovery.Options{AcceptLoss: true, Progress: func(string, int, int) {}})
			return err
		})
		if !strings.Contains(fmt.Sprint(err), "agree on the time") {
			t.Errorf("it gives %v", err)
		}
		fixture.RestoreMetadata(c, "--accept-loss")
		wantMarksDistrusted(t, c, written)
	})
}
