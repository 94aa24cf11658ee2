package security_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/route"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// announceAndStall keeps some connections open to each process. On each it announces a question of 64 MiB, and never sends it.
func announceAndStall(t *testing.T, c *labtest.Cluster, as, call string, each int, to []*topology.Process) (end func()) {
	identity, file := fixture.Stolen(c, as)
	address := wire.Endpoint[any, any]{Name: call}.Address(release.Supported)
	front := binary.BigEndian.AppendUint32(append([]byte{byte(len(address))}, address...), 64<<20)
	ctx, cancel := context.WithCancel(t.Context())
	stall := func(p *topology.Process) {
		raw, err := route.Dial(ctx, file, p.Site, p)
		if err != nil {
			return
		}
		defer raw.Close()
		defer context.AfterFunc(ctx, func() { raw.Close() })()
		config := identity.Client(p.Name)
		config.NextProtos = []string{"regrow/1"}
		var conn net.Conn = tls.Client(raw, config)
		if _, err := conn.Write(front); err == nil {
			_, _ = io.Copy(io.Discard, conn) // until the server gives up
		}
	}
	var all sync.WaitGroup
	for _, p := range to {
		for range each {
			all.Go(func() { pace.Every(ctx, time.Second, func() { stall(p) }) })
		}
	}
	return func() {
		cancel()
		all.Wait()
	}
}

// A server sets memory aside for a question as soon as it has heard its size, and that memory is also what writes wait for.
func TestQuestionsThatNeverComeStopNoWrites(t *testing.T) {
	t.Parallel()
	writesGoOn := func(t *testing.T, c *labtest.Cluster, when string) {
		time.Sleep(5 * time.Second)
		for i, client := range c.Clients {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			began := time.Now()
			err := client.Put(ctx, load.Object{Key: fmt.Sprint(when, i), Size: 4e6})
			cancel()
			if err != nil {
				t.Errorf("%s, a write of 4 MB at site %s failed after %v: %.200v", when, c.Sites[i], time.Since(began).Round(time.Second), err)
			}
		}
		if t.Failed() {
			s := c.Status()
			t.Logf("meanwhile the status says healthy: %v, with %d problems", s.Healthy, len(s.Problems))
		}
	}
	t.Run("node", func(t *testing.T) {
		labtest.Simulate(t, fixture.ThiefsSites, func(t *testing.T, c *labtest.Cluster) {
			writesGoOn(t, c, "before")
			_, file := fixture.Stolen(c, "admin")
			nodes := file.Sites[0].Nodes
			defer announceAndStall(t, c, nodes[0].Name, "help", 2, nodes[1:])()
			writesGoOn(t, c, "while one node stalls")
		})
	})
	t.Run("console", func(t *testing.T) {
		labtest.Simulate(t, fixture.ThiefsSites, func(t *testing.T, c *labtest.Cluster) {
			writesGoOn(t, c, "before")
			_, file := fixture.Stolen(c, "admin")
			gateways := []*topology.Process{file.Sites[0].Gateways[0], file.Sites[1].Gateways[0]}
			defer announceAndStall(t, c, "console", "status", 30, gateways)()
			writesGoOn(t, c, "while the console stalls")
		})
	})
}

// A server sets memory aside for a question as soon as it has heard its size. Here one node tells each of its
// neighbours, once, that a large question is coming, and sends no more. That is nine bytes each, and no flood.
func TestANodeThatAnnouncesLargeQuestionsStopsNoWrites(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]uint32{"small": 1 << 10, "large": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(2e6, load.Sizes{Large: 1e6})
				identity, file := fixture.Stolen(c, "a-node001")
				site := file.Site("a")
				for _, to := range site.Nodes[1:] {
					raw, err := route.Dial(t.Context(), file, site.ID, to)
					c.Must(err)
					defer raw.Close()
					config := identity.Client(to.Name)
					config.NextProtos = []string{"regrow/1"}
					address := protocol.Help.Address(release.Supported)
					front := append([]byte{byte(len(address))}, address...)
					_, err = tls.Client(raw, config).Write(binary.BigEndian.AppendUint32(front, size))
					c.Must(err)
				}
				time.Sleep(time.Second)

				ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second) // the node can repeat it every minute
				defer cancel()
				began := time.Now()
				if err := c.At("c").PutAll(ctx, c.Fresh(2e6, load.Sizes{Large: 1e6}), labtest.Batch).Err(); err != nil || time.Since(began) > 10*time.Second {
					t.Errorf("writes in another site took %v, and healthy is %t: %v", time.Since(began), c.Status().Healthy, err)
				}
			})
		})
	}
}

// What a node says of itself goes into the status as it came. Write-once buckets and the alerts depend on the status.
func TestOneNodeCannotTakeTheStatusAway(t *testing.T) {
	t.Parallel()
	const liar = "a-node001"
	wantStatus := func(t *testing.T, c *labtest.Cluster) {
		time.Sleep(5 * time.Second)
		s, err := c.TryStatus()
		if err != nil {
			t.Fatalf("there is no status: %.300v", err)
		}
		if !fixture.EverySite(func(report.Site) bool { return true })(s) {
			t.Error("the status lacks a site")
		}
	}
	t.Run("check-in", func(t *testing.T) {
		labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
			wantStatus(t, c)
			defer fixture.CheckInAs(t, c, liar, report.Runs{Restart: strings.Repeat("x", 5<<20)})()
			wantStatus(t, c)
		})
	})
	t.Run("poll", func(t *testing.T) {
		labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
			wantStatus(t, c)
			defer fixture.TakeOver(t, c, liar, func(s *wire.Server) {
				protocol.PollNode.Handle(s, func(context.Context, *protocol.NodePoll) (*protocol.NodeState, error) {
					return &protocol.NodeState{Meter: protocol.Meter{Boot: 1}, Processors: float32(math.NaN())}, nil
				})
			})()
			wantStatus(t, c)
		})
	})
}

// While most of a site's processes are late, its healer gives a poll up to 30 s. The status must not wait for that.
func TestAProcessThatFallsSilentAmongLateOnesIsNotCalledHealthy(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		fixture.PutEach(t, c, "kept/", 3)
		for _, by := range []string{"2s", "5s"} {
			c.Lab("slow", append(c.Nodes("b"), "--by", by)...)
			time.Sleep(20 * time.Second)
		}
		c.Healed()
		node := c.Nodes("b")[0]
		c.Lab("pause", node)
		time.Sleep(13 * time.Second)
		if s := c.Status(); s.Healthy || labtest.Node(s, node).Answers() {
			t.Errorf("after 13 s of silence it is %q, and healthy is %t", labtest.Node(s, node).State, s.Healthy)
		}
		c.Lab("resume", node)
	})
}
