package test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/route"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A server sets memory aside for a question as soon as it has heard its size. Here one node tells each of its
// neighbours, once, that a large question is coming, and sends no more. That is nine bytes each, and no flood.
func TestANodeThatAnnouncesLargeQuestionsStopsNoWrites(t *testing.T) {
	bug.Known(t, "unsent_questions_stop_writes")
	t.Parallel()
	for name, size := range map[string]uint32{"small": 1 << 10, "large": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(2e6, load.Sizes{Large: 1e6})
				identity, file := stolen(c, "a-node001")
				site := file.Site("a")
				for _, to := range site.Nodes[1:] {
					raw, err := route.Dial(t.Context(), file, site.ID, to)
					c.Must(err)
					defer raw.Close()
					config := identity.Client(to.Name)
					config.NextProtos = []string{"regrow/1"}
					front := append([]byte{byte(len(protocol.Help.Name))}, protocol.Help.Name...)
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
