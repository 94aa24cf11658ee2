package s3_test

import (
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAnImagesFirstBytesDoNotWaitForItsStripe(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --rtt 30ms", func(t *testing.T, c *labtest.Cluster) {
		image, gauge := c.Fill(60e6, labtest.Images)[0], c.Gauge()
		for _, client := range c.Clients {
			crossed := gauge.Measure(func() {
				began := time.Now()
				first, err := client.GetRange(t.Context(), image, 0, image.Size)
				c.Must(err)
				// It takes two, and more if the lookup finds another one's round under way. The whole stripe takes over six.
				fixture.AtMost(t, "round trips before the first byte", float64(first.Sub(began))/float64(roundTrip), 4.5)
				c.Note("the last came after %v", time.Since(began))
			})
			fixture.AtMost(t, "bytes between sites for each byte", crossed/float64(image.Size), 0.69)
		}
	})
}

func TestNothingIsReadAheadForAClientThatOnlyLooks(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		const part = 8 << 20
		o, client := load.Object{Key: "stripes", Size: 3 * part, Parts: load.Serial}, c.Clients[0]
		c.Must(client.Put(t.Context(), o))
		crossed := c.Gauge().Measure(func() {
			answer, err := client.Do(t.Context(), load.Request{Method: http.MethodGet, Key: o.Key})
			c.Must(err)
			defer answer.Body.Close()
			c.Must(o.Verify(io.LimitReader(answer.Body, 1000), 0, 1000))
			time.Sleep(time.Second)
		})
		fixture.AtMost(t, "stripes that crossed between sites", crossed/part, 1)
		c.Must(client.Get(t.Context(), o))
	})
}

func TestAsMuchIsReadAheadAsAClientHasTakenUpToThreeStripes(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		const part = 8 << 20
		o, client := load.Object{Key: "stripes", Size: 9 * part, Parts: load.Serial}, c.Clients[0]
		c.Must(client.Put(t.Context(), o))
		for taken, ahead := range map[int64]float64{1: 1, 4: 3} {
			crossed := c.Gauge().Measure(func() {
				answer, err := client.Do(t.Context(), load.Request{Method: http.MethodGet, Key: o.Key})
				c.Must(err)
				defer answer.Body.Close()
				c.Must(o.Verify(io.LimitReader(answer.Body, taken*part+1), 0, taken*part+1))
				time.Sleep(time.Second)
			})
			if fetched := math.Round(crossed / (part * 2 / 3)); fetched != float64(taken)+1+ahead {
				t.Errorf("%v stripes were fetched for a client that has begun its stripe %d", fetched, taken+1)
			}
		}
	})
}
