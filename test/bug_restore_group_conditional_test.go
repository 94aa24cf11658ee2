package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two writers race with the same condition, and the winner is acknowledged. The loser is stored in full, but its commit
// finds the group closed. The group has lost nothing, so a merge into it must leave the winner where it is.
func TestAMergeKeepsTheWinnerOfAConditionalRace(t *testing.T) {
	bug.Known(t, "restore_group_conditional")
	t.Parallel()
	winner, loser := load.Object{Key: "raced", Seed: 1, Size: 100e3}, load.Object{Key: "raced", Seed: 2, Size: 100e3}
	race := func(t *testing.T, c *labtest.Cluster, condition http.Header) (finishLoser func() error) {
		finishLoser = putHeldAtItsEnd(t, c.Clients[0], loser, condition)
		c.Must(sendAndClose(t.Context(), c.Clients[1], load.Request{
			Method: http.MethodPut, Key: winner.Key, Header: condition, Body: winner.Reader(0, winner.Size), Size: winner.Size,
		}))
		return finishLoser
	}
	judge := func(t *testing.T, c *labtest.Cluster) {
		if err := settledRead(t, c, c.Clients[1], winner); err != nil {
			t.Errorf("the acknowledged winner is no longer current: %v (a read of the loser gives %v)", err, c.Clients[1].Get(t.Context(), loser))
		}
	}

	// Nothing fails here: it is the restore's own pause that gives the loser its 503.
	t.Run("the loser hears 503", func(t *testing.T) {
		labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			c.Lab("pause", c.Nodes("b")[0]) // so that the restore takes some seconds between closing the group and listing
			time.Sleep(10 * time.Second)
			for i := range 40 { // so that every volume of copies, whose turns last 2 s, is in the restore's census
				c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: fmt.Sprint("earlier-", i), Size: 1}))
				time.Sleep(time.Second)
			}
			finishLoser := race(t, c, http.Header{"If-None-Match": {"*"}})
			restored := make(chan error, 1)
			go func() {
				_, err := c.Try("restore", "--no-backup", "--group", "catalog1")
				restored <- err
			}()
			c.Must(withSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
				c.Eventually("the group is closed", func() error {
					h, err := cluster.Catalog.Fences()[0].Read(t.Context(), nil)
					if err == nil && !h.Paused {
						err = errors.New("it is open")
					}
					return err
				})
				return nil
			}))
			if err := finishLoser(); load.StatusOf(err) != http.StatusServiceUnavailable {
				t.Fatalf("the loser got %v", err)
			}
			c.Must(<-restored)
			judge(t, c)
		})
	})

	// The merge comes later, as it does when an operator follows the warning unreferenced-objects.
	t.Run("the loser hears nothing", func(t *testing.T) {
		labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: winner.Key}))
			finishLoser := race(t, c, http.Header{"If-Match": {`"d41d8cd98f00b204e9800998ecf8427e"`}}) // the empty object's
			members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog1") })
			c.Lab("kill", members...)
			answer := make(chan error, 1)
			go func() { answer <- finishLoser() }()
			time.Sleep(time.Second) // it is stored, and waits to commit
			c.Lab("kill", "a-gateway1")
			if err := <-answer; err == nil || load.StatusOf(err) != 0 {
				t.Fatalf("the loser got %v", err)
			}
			c.Lab("start", append(members, "a-gateway1")...)
			c.Healed()
			c.Must(settledRead(t, c, c.Clients[1], winner))
			restoreMetadata(c, "--no-backup", "--group", "catalog1")
			judge(t, c)
		})
	})
}
