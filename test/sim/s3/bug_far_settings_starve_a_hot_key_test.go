package s3_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Between such sites a race of settings outlasts the wait of the next ones, so the bucket's other changes get no turn.
func TestSettingsThatDifferStarveNoPutBetweenFarSites(t *testing.T) {
	bug.Known(t, "far_settings_starve_a_hot_key")
	labtest.Simulate(t, fixture.TinySites+" --rtt 300ms", func(t *testing.T, c *labtest.Cluster) {
		storm, calm := context.WithCancel(t.Context())
		var setters, writers sync.WaitGroup
		defer setters.Wait()
		defer calm()
		for i := range 32 {
			setters.Go(func() {
				for n := 0; storm.Err() == nil; n++ {
					rules := fmt.Sprintf("<CORSConfiguration><CORSRule><AllowedOrigin>https://%d-%d.example</AllowedOrigin>"+
						"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>", i, n)
					set := load.Request{Method: http.MethodPut, Query: url.Values{"cors": {""}}, Body: strings.NewReader(rules), Size: int64(len(rules))}
					if answer, err := c.Clients[i%len(c.Clients)].Do(storm, set); err == nil {
						answer.Body.Close()
					} else if load.StatusOf(err)/100 == 4 {
						t.Errorf("a setting was refused: %v", err)
						return
					}
				}
			})
		}
		for _, client := range c.Clients {
			writers.Go(func() {
				for range 8 {
					if answer, err := client.Do(t.Context(), load.Request{Method: http.MethodPut, Key: "hot"}); err != nil {
						t.Errorf("a PUT got %v", err)
					} else {
						answer.Body.Close()
					}
				}
			})
		}
		writers.Wait()
	})
}
