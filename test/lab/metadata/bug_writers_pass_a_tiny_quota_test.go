package metadata_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Each writer goes on until it is refused, and then deletes one object.
func TestDeletesGoOnWhenManyWritersHaveFilledATinyCatalog(t *testing.T) {
	bug.Known(t, "writers_pass_a_tiny_quota")
	c := labtest.Start(t, strings.Fields("--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --node-memory 512MB --dead-after 1h --rtt 2ms --quota 4MiB")...)
	var writers sync.WaitGroup
	for w := range 96 {
		writers.Go(func() {
			client := c.Clients[w%len(c.Clients)]
			key := func(n int) string { return fmt.Sprint(strings.Repeat("k", 900), w, "/", n) }
			for n, refused := 0, 0; refused < 3; n++ {
				if err := client.Put(t.Context(), load.Object{Key: key(n), Size: 10}); load.StatusOf(err) == http.StatusInsufficientStorage {
					break
				} else if err != nil {
					refused++
				}
			}
			if err := client.Delete(t.Context(), key(0)); err != nil {
				t.Errorf("a delete gets %v", err)
			}
		})
	}
	writers.Wait()
}
