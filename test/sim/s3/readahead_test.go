package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAnOpenRangeIsFetchedOnlyAsItsClientTakesIt(t *testing.T) {
	labtest.Simulate(t, "--cache 0 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		image := c.Fill(60e6, labtest.Images)[0]
		client := c.Clients[0]
		read := func(byteRange string, first, taken int64) {
			answer, err := client.Do(t.Context(), load.Request{Method: http.MethodGet, Key: image.Key, Header: http.Header{"Range": {byteRange}}})
			c.Must(err)
			defer answer.Body.Close()
			c.Must(image.Verify(io.LimitReader(answer.Body, taken), first, taken))
		}
		gauge := c.Gauge()
		for _, client = range c.Clients {
			plain := gauge.Measure(func() { read("", 0, image.Size) })
			open := gauge.Measure(func() { read("bytes=0-", 0, image.Size) })
			fixture.AtMost(t, "bytes between sites for all of an open range, over those of a plain GET", open/plain, 1.25)
		}

		const seeks, taken = 20, 1 << 20
		for _, end := range []string{"", fmt.Sprint(image.Size - 1)} {
			sent := gauge.Measure(func() {
				for i := range int64(seeks) {
					read(fmt.Sprint("bytes=", i*2_500_000, "-", end), i*2_500_000, taken)
					time.Sleep(time.Second / 2)
				}
			})
			fixture.AtMost(t, "bytes between sites for each that is taken", sent/(seeks*taken), 8.5) // a connection here holds 4 MiB
		}
	})
}
