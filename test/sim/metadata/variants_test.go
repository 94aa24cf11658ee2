package metadata_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

// ledgerCopier is labtest.Cluster.CopyLedgers, whose putBack gives the ledgers that it has left stopped.
type ledgerCopier func([]labtest.Process) (putBack func() []labtest.Process)

// withAndWithoutLedgers runs a test twice: the ledgers go back with the log's etcd group, or they run on untouched.
func withAndWithoutLedgers(t *testing.T, options string, test func(*testing.T, *labtest.Cluster, ledgerCopier)) {
	t.Parallel()
	t.Run("the log's group alone", func(t *testing.T) {
		labtest.Simulate(t, options, func(t *testing.T, c *labtest.Cluster) {
			test(t, c, func([]labtest.Process) func() []labtest.Process {
				return func() []labtest.Process { return nil }
			})
		})
	})
	t.Run("the ledgers too", func(t *testing.T) {
		labtest.Simulate(t, options, func(t *testing.T, c *labtest.Cluster) {
			test(t, c, func(ledgers []labtest.Process) func() []labtest.Process {
				goBack := c.CopyLedgers(ledgers)
				return func() []labtest.Process {
					goBack()
					return ledgers
				}
			})
		})
	})
}
