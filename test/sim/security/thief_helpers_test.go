package security_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// wrongAtAll counts the objects for which every one of the clients gets other bytes, as a success.
func wrongAtAll(t *testing.T, c *labtest.Cluster, clients load.Clients) (n int) {
	for _, o := range c.Stored {
		if !slices.ContainsFunc(clients, func(client *load.Client) bool { return !errors.Is(client.Get(t.Context(), o), load.ErrWrong) }) {
			n++
		}
	}
	return n
}
