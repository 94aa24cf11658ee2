package s3_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestEveryAcknowledgedWriteIsAnnouncedThroughFaultsAndRestores(t *testing.T) {
	const addr = "receiver.invalid:80"
	labtest.Simulate(t, fixture.SmallSites+" --webhook hook=http://"+addr, func(t *testing.T, c *labtest.Cluster) {
		var heard sync.Map
		var down atomic.Bool
		listener, err := c.Sim.Network.Host(3).Listen(addr)
		c.Must(err)
		receiver := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var m struct {
				Records []struct {
					S3 struct{ Object struct{ Key string } }
				}
			}
			if json.NewDecoder(r.Body).Decode(&m) != nil || down.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else if len(m.Records) > 0 {
				heard.Store(m.Records[0].S3.Object.Key, true)
			}
		})}
		go receiver.Serve(listener)
		defer receiver.Close()
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			return cat.SetNotifications(t.Context(), labtest.Bucket, []catalog.Notification{{Target: "hook", Types: []catalog.EventType{"ObjectCreated:*"}}})
		})
		write := func(prefix string) {
			for i := range 5 {
				o := load.Object{Key: fmt.Sprint(prefix, i), Size: 1000}
				c.Eventually("", func() error { return c.At(c.Sites[1])[0].Put(t.Context(), o) })
				c.Stored = append(c.Stored, o)
			}
		}
		allHeard := func() error {
			for _, o := range c.Stored {
				if _, has := heard.Load(o.Key); !has {
					return fmt.Errorf("%s has not been announced", o.Key)
				}
			}
			return nil
		}
		waiting := func(n int64) func(*report.Status) bool {
			return func(s *report.Status) bool {
				return slices.ContainsFunc(s.Backlogs, func(b report.Backlog) bool { return b.Name == "events" && b.Waiting == n })
			}
		}

		write("calm")
		time.Sleep(2 * time.Second)
		c.Must(allHeard())
		c.Lab("cut", c.Sites[0]) // whose gateway delivers
		write("cut")
		c.Eventually("another site delivers", allHeard)
		c.Lab("join", c.Sites[0])

		down.Store(true)
		write("unheard")
		c.Await("the backlog", waiting(5))
		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c)
		down.Store(false)
		c.Eventually("the restored events are delivered", allHeard)
		c.Await("no backlog", waiting(0))
	})
}
