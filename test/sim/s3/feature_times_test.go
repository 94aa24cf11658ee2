package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestLocksTagsAndEventsAddNoWait(t *testing.T) {
	const addr, tries = "receiver.invalid:80", 7
	labtest.Simulate(t, fixture.SmallSites+" --webhook hook=http://"+addr, func(t *testing.T, c *labtest.Cluster) {
		heard := make(chan time.Time, 100)
		listener, err := c.Sim.Network.Host(0).Listen(addr)
		c.Must(err)
		receiver := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { heard <- time.Now() })}
		go receiver.Serve(listener)
		defer receiver.Close()
		median := func(what string, do func(key string)) float64 {
			var took []float64
			for i := range tries {
				began := time.Now()
				do(fmt.Sprint(i))
				took = append(took, float64(time.Since(began).Milliseconds()))
				time.Sleep(100 * time.Millisecond)
			}
			slices.Sort(took)
			c.Note("%s takes %v ms", what, took)
			return took[tries/2]
		}
		put := func(prefix, part, body string, header http.Header) func(string) {
			return func(key string) {
				q := load.Request{Method: http.MethodPut, Key: prefix + key, Header: header, Body: strings.NewReader(body), Size: int64(len(body))}
				if part != "" {
					q.Query = url.Values{part: {""}}
				}
				r, err := c.Clients[0].Do(t.Context(), q)
				c.Must(err)
				_, _ = io.Copy(io.Discard, r.Body)
				r.Body.Close()
			}
		}
		plain := median("a plain PUT", put("plain/", "", "bytes", nil))
		fixture.EnableLocking(t, c, catalog.Term{Mode: catalog.Governance, Days: 1})
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			return cat.SetNotifications(t.Context(), labtest.Bucket, []catalog.Notification{{Target: "hook", Types: []catalog.EventType{"ObjectCreated:*"}}})
		})
		const retention = "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2140-01-01T00:00:00Z</RetainUntilDate></Retention>"
		announced := put("announced/", "", "bytes", nil)
		fixture.AtMost(t, "ms from a PUT's start to its event", median("a PUT and its event", func(key string) { announced(key); <-heard }), 1000)
		for _, r := range []struct {
			what string
			do   func(string)
		}{
			{"a PUT with a lock, a tag and an event", put("all/", "", "bytes", http.Header{"X-Amz-Tagging": {"k=v"}})},
			{"PutObjectTagging", put("all/", "tagging", "<Tagging><TagSet><Tag><Key>k</Key><Value>w</Value></Tag></TagSet></Tagging>", nil)},
			{"PutObjectRetention", put("all/", "retention", retention, nil)},
			{"PutObjectLegalHold", put("all/", "legal-hold", "<LegalHold><Status>ON</Status></LegalHold>", nil)},
		} {
			fixture.AtMost(t, r.what+", in plain PUTs", median(r.what, r.do)/plain, 1.15)
		}
	})
}
