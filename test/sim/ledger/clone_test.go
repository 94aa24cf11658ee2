package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The lab has ledger-1 and ledger-5 in site b, and one in each other site.
func TestReplacedLedgersCloneAStoreAndTheBillCountsIt(t *testing.T) {
	const objects, noteBytes = 600, 900
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		notes, note := rand.NewChaCha8([32]byte{}), make([]byte, noteBytes)
		for i := range objects { // whose notes make a checkpoint due
			notes.Read(note)
			c.Must(put(t.Context(), c.Clients[0], fmt.Sprint("k", i), "text", http.Header{"X-Amz-Meta-Note": {fmt.Sprintf("%x", note)}}))
		}
		time.Sleep(70 * time.Second)
		replace := func(name string) (billed int64) {
			before, clones := c.Status().Billed[bill.Metadata], c.Logged("copied the store of another ledger")
			c.Lab("destroy", name)
			c.Lab("start", name)
			time.Sleep(10 * time.Second) // by when the bill has the bytes
			if awaitAllLedgers(c); c.Logged("copied the store of another ledger") != clones+1 {
				t.Errorf("%s has cloned no store", name)
			}
			return int64(c.Status().Billed[bill.Metadata] - before)
		}
		near, far := replace("ledger-5"), replace("ledger-3")
		if far-near < objects*noteBytes {
			t.Errorf("the bill grows by %d bytes with a donor in the same site, and by %d without", near, far)
		}
		c.Lab("kill", "ledger-1", "ledger-2") // so that both clones must vote
		c.Eventually("a write succeeds", func() error { return put(t.Context(), c.Clients[0], "last", "text", nil) })
		for _, via := range c.Clients {
			c.Eventually("an old object is read", func() error { _, err := get(t.Context(), via, "k0"); return err })
		}
	})
}
