package replay_test

import (
	"crypto/rand"
	"encoding/base64"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestDeletesGoOnWhenTheirLogOutgrowsAFullArchivesRoom(t *testing.T) {
	outgrowTheRoom(t, 130*time.Second) // two rounds of merges and checkpoints
}

// It fails with about one seed in five.
func TestAFullArchiveOfTinyDisksDeletesWithoutWaitingToBeTidied(t *testing.T) {
	bug.Known(t, "deletes_wait_for_tidying")
	outgrowTheRoom(t, 5*time.Second)
}

// Deletes of absent keys free nothing, like those of packed objects. Long names make their log outgrow the room that full disks keep.
func outgrowTheRoom(t *testing.T, patience time.Duration) {
	labtest.Simulate(t, tiny+" --node-capacity 8MiB --rtt 2ms --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		var stored []load.Object
		for _, size := range []int64{2e6, 100e3} {
			stored = append(stored, c.Clients.PutAll(t.Context(), c.Fresh(60*size, load.Sizes{Large: size}), labtest.Batch).Acknowledged()...)
		}
		c.Await("it is full", func(s *report.Status) bool { return s.WritesRefused != "" })
		batch, name := make([]load.Object, 32), make([]byte, 720)
		refusal := func() error { return c.Clients.DeleteAll(t.Context(), batch, labtest.Batch).Err() }
		for done := 0; done < 2000; done += len(batch) {
			for i := range batch {
				rand.Read(name)
				batch[i].Key = base64.URLEncoding.EncodeToString(name)
			}
			if refusal() == nil {
				continue
			}
			time.Sleep(patience)
			if err := c.Clients[0].Delete(t.Context(), batch[0].Key); err != nil {
				t.Errorf("after %d deletes, the next keeps getting %d", done, load.StatusOf(err))
				break
			}
		}
		if _, err := c.Clients[0].List(t.Context(), ""); err != nil {
			t.Errorf("a listing fails: %v", err)
		}
		if err := c.Clients[0].Delete(t.Context(), stored[0].Key); err != nil {
			t.Errorf("a large object cannot be deleted: %v", err)
		}
	})
}

// Nodes keep as much room from clients as the log takes, and until it is merged that is a dozen whole copies.
func TestTheLogAloneKeepsNoArchiveFull(t *testing.T) {
	labtest.Simulate(t, tiny+" --node-capacity 4MiB --rtt 2ms --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		batch, name := make([]load.Object, 32), make([]byte, 720)
		for done := 0; done < 1600; done += len(batch) {
			for i := range batch {
				rand.Read(name)
				batch[i].Key = base64.URLEncoding.EncodeToString(name)
			}
			c.Must(c.Clients.DeleteAll(t.Context(), batch, labtest.Batch).Err())
		}
		time.Sleep(20 * time.Second)
		if refused := c.Status().WritesRefused; refused != "" {
			t.Fatalf("it has no object, and says: %s", refused)
		}
		c.Must(c.Clients.PutAll(t.Context(), c.Fresh(2e6, load.Sizes{Large: 2e6}), labtest.Batch).Err())
	})
}
