package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Coded volumes take turns only on disks of a real size. A site of 16 nodes has one at a time, of each kind.
const largeDisks = "--squeeze --link 0 --node-capacity 15TB "

// At the target's peak a volume gets 40 images a second, or 640 small objects. These images are shorter than 60 MB, which
// changes the count little: journal/shared-syncs.md has both.
var shortImages = load.Sizes{Large: 500e3, Thin: true}

func TestAtThePeakWritesShareTheirSyncs(t *testing.T) {
	labtest.Simulate(t, quietDisks+largeDisks+"--catalog-groups 4", func(t *testing.T, c *labtest.Cluster) {
		write := func(d time.Duration, mixes ...load.Mix) (syncs, writes float64) {
			var record load.Record
			spent := fixture.DiskCost(c, func() {
				traffic := c.Clients.Start(t.Context(), mixes...)
				time.Sleep(d)
				record = traffic.Stop()
			})
			c.Must(record.Err())
			return spent.Syncs, float64(len(record))
		}
		// A slot's first write also makes its file.
		write(32*time.Second, load.Mix{Seed: 1, WriteRate: 3, Prefix: "first", Sizes: shortImages})

		syncs, puts := write(4*time.Second, load.Mix{Seed: 2, WriteRate: 640, Prefix: "small", Sizes: fixture.SmallObjects})
		fixture.AtMost(t, "syncs for a small PUT", syncs/puts, 0.25*syncsPerRound)

		// At the peak, the images' verdicts join the rounds of small objects. Here they would be alone, so they are counted apart.
		verdicts, _ := write(8*time.Second, load.Mix{Seed: 3, WriteRate: 20, Prefix: "two-each", Sizes: fixture.SmallObjects})
		syncs, images := write(8*time.Second, load.Mix{Seed: 4, WriteRate: 40, Prefix: "images", Sizes: shortImages})
		fixture.AtMost(t, "syncs for an image", (syncs-verdicts)/images, 8)
	})
}

func TestNoWriteFailsWhenARackDiesUnderVolumesThatTakeTurns(t *testing.T) {
	labtest.Simulate(t, largeDisks+"--disk hdd --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		traffic := c.Clients.Start(t.Context(),
			load.Mix{Seed: 1, WriteRate: 20, Prefix: "images", Sizes: shortImages},
			load.Mix{Seed: 2, WriteRate: 40, Prefix: "small", Sizes: fixture.SmallObjects})
		time.Sleep(3 * time.Second)
		c.Lab("kill", c.Rack("a", 0)...)
		time.Sleep(5 * time.Second)
		record := traffic.Stop()
		c.Must(record.Err())
		c.Stored = record.Acknowledged()
		c.Verify(c.Clients)
	})
}
