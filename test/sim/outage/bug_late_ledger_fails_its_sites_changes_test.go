package outage_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestABucketIsDeletedInASiteWhoseLedgerIsLate(t *testing.T) {
	deleteBucketBeside(t, func(c *labtest.Cluster, ledger string) { c.Lab("slow", ledger, "--by", "400ms") })
}

// To stop a late ledger is the remedy.
func TestABucketIsDeletedInASiteWhoseLedgerIsStopped(t *testing.T) {
	deleteBucketBeside(t, func(c *labtest.Cluster, ledger string) { c.Lab("kill", ledger) })
}

// The four other ledgers are sound. The delete of a bucket is the change with the most steps.
func deleteBucketBeside(t *testing.T, fault func(c *labtest.Cluster, ledger string)) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		fault(c, c.Processes("ledger", "c")[0].Name)
		time.Sleep(20 * time.Second) // for an election, and for the gateways to notice
		answer, err := c.At("c")[0].Do(t.Context(), load.Request{Method: http.MethodDelete})
		if err != nil {
			t.Fatalf("the delete of an empty bucket in site c got %v", err)
		}
		answer.Body.Close()
	})
}
