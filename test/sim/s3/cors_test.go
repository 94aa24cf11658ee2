package s3_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site that is cut off cannot hear of the change. But it can tell that it is cut off, as it does for keys that may have been revoked.
func TestASiteThatIsCutOffStopsApprovingAnOriginThatWasWithdrawn(t *testing.T) {
	const origin = "https://maps.example.org"
	const rules = `<CORSConfiguration><CORSRule><AllowedOrigin>` + origin + `</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		setRules := func(document string) {
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
				return cat.Configure(t.Context(), labtest.Bucket, func(s *catalog.Settings) { s.CORS = document })
			})
			time.Sleep(10 * time.Second)
		}
		approves := func(gateway int) bool {
			g := c.File().Gateways[gateway]
			preflight, err := http.NewRequest(http.MethodOptions, g.URL+"/"+labtest.Bucket+"/tile", nil)
			c.Must(err)
			preflight.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {"GET"}}
			answer, err := (&http.Transport{DialContext: c.Sim.DialS3(g.Site), DisableKeepAlives: true}).RoundTrip(preflight)
			c.Must(err)
			defer answer.Body.Close()
			return answer.Header.Get("Access-Control-Allow-Origin") != ""
		}
		if setRules(rules); !approves(0) || !approves(3) {
			t.Fatal("the rules are not in force")
		}
		c.Lab("cut", c.Sites[3])
		time.Sleep(5 * time.Second) // for an election
		if setRules(""); approves(0) || approves(3) {
			t.Errorf("ten seconds after the rules were deleted, the origin is approved at site a: %v, and at site d: %v", approves(0), approves(3))
		}
	})
}

// Clients take a 403 as final, and would not try another site.
func TestASiteThatIsCutOffDoesNotRefuseWhatHasBeenAllowedSince(t *testing.T) {
	const rules = `<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		configure := func(settings catalog.Settings) {
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
				return cat.Configure(t.Context(), labtest.Bucket, func(s *catalog.Settings) { *s = settings })
			})
		}
		tile := load.Object{Key: "tile", Size: 100}
		c.Must(c.Clients[0].Put(t.Context(), tile))
		configure(catalog.Settings{Quota: 1})
		time.Sleep(time.Second)
		c.Lab("cut", c.Sites[3])
		time.Sleep(5 * time.Second) // for an election
		configure(catalog.Settings{CORS: rules})
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.Publish(t.Context(), labtest.Bucket) })
		time.Sleep(5 * time.Second)
		for gateway, want := range map[int]int{0: http.StatusOK, 3: http.StatusServiceUnavailable} {
			g := c.File().Gateways[gateway]
			for method, header := range map[string]http.Header{
				http.MethodGet: {}, http.MethodOptions: {"Origin": {"https://maps.example.org"}, "Access-Control-Request-Method": {"GET"}},
			} {
				r, err := http.NewRequest(method, g.URL+"/"+labtest.Bucket+"/"+tile.Key, nil)
				c.Must(err)
				r.Header = header
				answer, err := (&http.Transport{DialContext: c.Sim.DialS3(g.Site), DisableKeepAlives: true}).RoundTrip(r)
				c.Must(err)
				answer.Body.Close()
				if answer.StatusCode != want {
					t.Errorf("an unsigned %s at site %s got %s, want %d", method, g.Site, answer.Status, want)
				}
			}
			err := c.At(g.Site)[0].Put(t.Context(), tile)
			if e, _ := errors.AsType[*load.Error](err); (err == nil) != (want == http.StatusOK) || err != nil && (e == nil || e.Status != want) {
				t.Errorf("a PUT at site %s got %v, want %d", g.Site, err, want)
			}
		}
	})
}
