package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site that is cut off cannot hear of the change. But it can tell that it is cut off, as it does for keys that may have been revoked.
func TestASiteThatIsCutOffStopsApprovingAnOriginThatWasWithdrawn(t *testing.T) {
	bug.Known(t, "cut_site_keeps_cors")
	const origin = "https://maps.example.org"
	const rules = `<CORSConfiguration><CORSRule><AllowedOrigin>` + origin + `</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`
	labtest.Simulate(t, idlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		setRules := func(document string) {
			editCatalog(c, func(cat *catalog.Catalog) error {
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
