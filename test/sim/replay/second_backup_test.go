package replay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The old disks were loaded from a checkpoint of the lost history, so their logs do not reach back to where it began.
func TestLedgersReturnOnOldDisksAfterASecondBackupWasLoaded(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		givenUp, kept := load.Object{Key: "given up"}, load.Object{Key: "kept", Seed: 1, Size: 10}
		loseChanges(t, c, func() {})
		c.Await("all five serve", fixture.MembersUp(5))
		var goBack func()
		loseChanges(t, c, func() {
			c.Eventually("an object is stored", func() error { return client.Put(ctx, givenUp) })
			for i := range 50 { // which makes that history the longer one
				c.Must(client.Put(ctx, load.Object{Key: fmt.Sprint(i)}))
			}
			for range 3 {
				bloat(t, c)
			}
			time.Sleep(130 * time.Second) // two rounds of tidying
			fixture.EraseMembers(c, "catalog")
			c.Await("all five serve", fixture.MembersUp(5))
			goBack = c.CopyLedgers(c.Processes("ledger", ""))
		})
		c.Eventually("an object is stored", func() error { return client.Put(ctx, kept) })
		goBack()
		c.Lab("start", ledgers(c)...)
		c.Await("all five serve", fixture.MembersUp(5))
		c.Must(fixture.SettledRead(t, c, client, kept))
		if err := fixture.SettledRead(t, c, client, givenUp); load.StatusOf(err) != 404 {
			t.Errorf("an object of the lost history gives %v", err)
		}
	})
}

// The clocks were an hour ahead at the first load, so the lost history has the higher indexes.
func TestLedgersReturnOnOldDisksAfterASecondBackupUnderAnEarlierClock(t *testing.T) {
	for name, mapLost := range map[string]bool{"the map survives": false, "the map is lost too": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
				ctx, client, clocks := t.Context(), c.Clients[0], fixture.GatewaysAndHealers(c)
				givenUp, kept := load.Object{Key: "given up"}, load.Object{Key: "kept", Seed: 1, Size: 10}
				loseChanges(t, c, func() { c.Must(c.Sim.Skew(time.Hour, clocks...)) })
				c.Must(c.Sim.Skew(0, clocks...))
				c.Await("all five serve", fixture.MembersUp(5))
				var goBack func()
				var members []string
				if mapLost {
					members = labtest.Names(c.Processes("meta", ""))
				}
				loseChanges(t, c, func() {
					c.Eventually("an object is stored", func() error { return client.Put(ctx, givenUp) })
					goBack = c.CopyLedgers(c.Processes("ledger", ""))
				}, members...)
				c.Eventually("an object is stored", func() error { return client.Put(ctx, kept) })
				goBack()
				c.Lab("start", ledgers(c)...)
				c.Await("all five serve", fixture.MembersUp(5))
				c.Must(fixture.SettledRead(t, c, client, kept))
				if err := fixture.SettledRead(t, c, client, givenUp); load.StatusOf(err) != 404 {
					t.Errorf("an object of the lost history gives %v", err)
				}
			})
		})
	}
}
