package test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/route"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// announceAndStall keeps some connections open to each process. On each it announces a question of 64 MiB, and never sends it.
func announceAndStall(t *testing.T, c *labtest.Cluster, as, call string, each int, to []*topology.Process) (end func()) {
	identity, file := stolen(c, as)
	front := binary.BigEndian.AppendUint32(append([]byte{byte(len(call))}, call...), 64<<20)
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
	bug.Known(t, "unsent_questions_stop_writes")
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
		labtest.Simulate(t, thiefsSites, func(t *testing.T, c *labtest.Cluster) {
			writesGoOn(t, c, "before")
			_, file := stolen(c, "admin")
			nodes := file.Sites[0].Nodes
			defer announceAndStall(t, c, nodes[0].Name, "help", 2, nodes[1:])()
			writesGoOn(t, c, "while one node stalls")
		})
	})
	t.Run("console", func(t *testing.T) {
		labtest.Simulate(t, thiefsSites, func(t *testing.T, c *labtest.Cluster) {
			writesGoOn(t, c, "before")
			_, file := stolen(c, "admin")
			gateways := []*topology.Process{file.Sites[0].Gateways[0], file.Sites[1].Gateways[0]}
			defer announceAndStall(t, c, "console", "status", 30, gateways)()
			writesGoOn(t, c, "while the console stalls")
		})
	})
}
