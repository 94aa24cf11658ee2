package traffic_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheBillOfRealProcessesAgreesWithTheLinks(t *testing.T) {
	c := labtest.Start(t, "--sites=3", "--nodes-per-site=12", "--disk-cache=200MB")
	c.Fill(30e6, load.Sizes{Large: 2e6, SmallShare: 0.5})
	c.Eventually("the bucket is fetched", func() error { // on a starved machine the disk may be late
		_, err := c.Try("cache", "fetch", labtest.Bucket, "--site", "a")
		return err
	})
	c.Eventually("the bill agrees with the links", func() error {
		var s bill.Statement
		before := c.Meter().Total
		c.Must(json.Unmarshal(c.Run("bill", "--json"), &s))
		after := c.Meter().Total
		if s.Bytes < before*97/100 || s.Bytes > after*103/100 {
			c.Fill(10e6, load.Sizes{Large: 2e6}) // which outweighs any call that a stall has cut short
			return fmt.Errorf("the bill has %d bytes, and the meter %d to %d", s.Bytes, before, after)
		}
		c.Note("the bill has %d bytes, and the meter %d to %d", s.Bytes, before, after)
		return nil
	})
	for command, want := range map[string]string{"bill": labtest.Bucket, "cache": "a-gateway1"} {
		if out := c.Run(command); !strings.Contains(string(out), want) {
			t.Errorf("regrow %s does not name %s:\n%s", command, want, out)
		}
	}
}
