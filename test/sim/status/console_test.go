package status_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The page keeps its last verdict until the monitor gives the next. It asks 2 s after each answer, and has just had one.
func TestTheConsoleTakesHealthyBackSoonAfterACut(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		client, err := c.Sim.Admin()
		c.Must(err)
		defer client.Close()
		m := monitor.New(t.Context(), func(ctx context.Context) (*report.Status, error) { return client.Status(ctx, false) }, 0)
		c.Healed()
		healthy := m.Prompt().Verdict().Headline
		c.Lab("cut", "c")
		cut := time.Now()
		for shown := healthy; shown == healthy && time.Since(cut) < time.Minute; {
			time.Sleep(2 * time.Second)
			shown = m.Prompt().Verdict().Headline
		}
		fixture.AtMost(t, "seconds for which the verdict stayed "+healthy, time.Since(cut).Seconds(), 3)
		for range 5 {
			time.Sleep(2 * time.Second)
			if shown := m.Prompt().Verdict().Headline; shown == healthy {
				t.Errorf("%v after the cut it is %s again", time.Since(cut), shown)
			}
		}
		m.Latest() // so that no poll outlasts the client
	})
}

func TestUploadsThatFailAreNotCountedAsStored(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		var want int64
		for _, o := range c.Fill(2e6, load.Sizes{Large: 1e6}) {
			want += o.Size
		}
		c.Healed()
		ledgers := labtest.Names(c.Processes("ledger", ""))[:3]
		c.Lab("kill", ledgers...)
		var clients sync.WaitGroup
		for i, via := range c.Clients {
			clients.Go(func() {
				if err := via.Put(t.Context(), load.Object{Key: fmt.Sprint("failed", i), Size: 2e6}); load.StatusOf(err) != http.StatusServiceUnavailable {
					t.Errorf("without most ledgers a PUT gives %v", err)
				}
			})
		}
		clients.Wait()
		time.Sleep(30 * time.Second)
		if stored := monitor.Stored(c.Status()); stored != "unknown" {
			t.Errorf("without the catalog it says that %s is stored", stored)
		}
		c.Lab("start", ledgers...)
		c.Await("the catalog's word", func(s *report.Status) bool { return s.Contents != nil })
		var listed int64 // a PUT that got 503 may still take effect
		for i := range c.Clients {
			if c.Clients[0].Get(t.Context(), load.Object{Key: fmt.Sprint("failed", i), Size: 2e6}) == nil {
				listed += 2e6
			}
		}
		if s := c.Status(); s.Contents == nil || s.Contents.Bytes != want+listed || monitor.Stored(s) != units.Bytes(want+listed) {
			t.Errorf("objects of %d bytes are shown as %s, from %+v", want+listed, monitor.Stored(s), s.Contents)
		}
	})
}

func TestADeadGatewayAndADeadStandbyHealerAreNamed(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --gateways-per-site 2", func(t *testing.T, c *labtest.Cluster) {
		healers, leader := labtest.Names(c.Processes("healer", "b")), c.Healed().Site("b").Healer
		down := []string{"a-gateway2", healers[1-slices.Index(healers, leader)]}
		c.Lab("kill", down...)
		for _, name := range down {
			c.Await("a warning of "+name, func(s *report.Status) bool {
				named := func(p report.Problem) bool {
					return p.Kind == "server-down" && strings.Contains(p.Text, "Down: "+name+".")
				}
				return s.Healthy && slices.ContainsFunc(s.Problems, named)
			})
		}
		c.Lab("start", down...)
		c.Await("no warning", func(s *report.Status) bool { return len(s.Problems) == 0 })
	})
}

func TestTheRoomThatIsShownCanBeWrittenAndItsEndIsWarnedOf(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 14 --racks-per-site 7 --node-capacity 16MB --copies-up-to 0", func(t *testing.T, c *labtest.Cluster) {
		promised := c.Healed().Room.Bytes
		var written, warnedAt int64
		for i := 0; ; i++ {
			err := c.Clients[i%len(c.Clients)].Put(t.Context(), load.Object{Key: fmt.Sprint(i), Size: 4e6})
			if load.StatusOf(err) == http.StatusInsufficientStorage {
				break
			}
			c.Must(err)
			written += 4e6
			if warnedAt == 0 && slices.ContainsFunc(c.Status().Problems, func(p report.Problem) bool { return p.Kind == report.RoomLow }) {
				warnedAt = written
			}
		}
		c.Note("room for %d bytes was shown, %d were written, and the warning came at %d", promised, written, warnedAt)
		if written < promised*9/10 || written > promised*11/10 || warnedAt < written*3/4 || warnedAt > written*97/100 {
			t.Error("the room or the warning is off")
		}
	})
}

func TestPackingsTrafficIsNotShownAsRepair(t *testing.T) {
	labtest.Simulate(t, fewNodes+" --pack-after 2s", func(t *testing.T, c *labtest.Cluster) {
		var clients sync.WaitGroup
		for i := range 40 { // fewer than 32 are not packed
			clients.Go(func() {
				if err := c.Clients[0].Put(t.Context(), load.Object{Key: fmt.Sprint(i), Size: 50e3}); err != nil {
					t.Error(err)
				}
			})
		}
		clients.Wait()
		s := c.Await("they are packed", func(s *report.Status) bool { return s.StoredBytes > 0 && s.CopiedBytes == 0 })
		var packing, repair int64
		for _, l := range s.Links {
			packing, repair = packing+l.RecodingBytes, repair+l.OnlyRepair()
		}
		if packing < 40*50e3/2 || repair != 0 {
			t.Errorf("the links show %d bytes of packing, and %d of repair", packing, repair)
		}
	})
}
