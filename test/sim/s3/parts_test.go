package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

var threePartsEach = load.Sizes{Large: 20e6}

func TestNoPartDependsOnItsUploadsOwner(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"kill", "pause"} {
		t.Run(harm, func(t *testing.T) {
			labtest.Simulate(t, "--link 100Mbit", func(t *testing.T, c *labtest.Cluster) {
				// Half of the uploads belong to the other gateway. It has the first ones' parts when it stops.
				c.Stored = fixture.InParts(c.Fresh(240e6, threePartsEach))
				done := make(chan error)
				go func() { done <- c.At("a")[:1].PutAll(t.Context(), c.Stored, load.Batch{Workers: 8}).Err() }()
				time.Sleep(500 * time.Millisecond)
				c.Lab(harm, "a-gateway2")
				c.Must(<-done)
				c.Verify(c.At("b"))
			})
		})
	}
}

// startUpload gives a new upload's id.
func startUpload(t *testing.T, c *labtest.Cluster, key string) string {
	answer, err := c.Clients[0].Do(t.Context(), load.Request{Method: http.MethodPost, Key: key, Query: url.Values{"uploads": {""}}})
	c.Must(err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	c.Must(err)
	return string(regexp.MustCompile(`<UploadId>(\w+)`).FindSubmatch(text)[1])
}

func TestAFailedOrReplacedPartLeavesItsSiblingsAlone(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		const size = 5 << 20
		o, id, site := load.Object{Key: "image", Size: 3 * size}, startUpload(t, c, "image"), c.At("a")
		tags := make([]string, 4)
		send := func(number int, body io.Reader) error {
			answer, err := site[number%2].Do(t.Context(), load.Request{
				Method: http.MethodPut, Key: o.Key, Body: body, Size: size,
				Query: url.Values{"uploadId": {id}, "partNumber": {strconv.Itoa(number)}},
			})
			if err == nil {
				tags[number] = answer.Header.Get("ETag")
				err = answer.Body.Close()
			}
			return err
		}
		var sends sync.WaitGroup
		errs := make([]error, 3)
		for i, body := range []io.Reader{o.Reader(0, size), o.Reader(1, size), o.Reader(2*size, size/2)} {
			sends.Go(func() { errs[i] = send(i+1, body) })
		}
		sends.Wait()
		if errs[0] != nil || errs[1] != nil || errs[2] == nil {
			t.Fatalf("only the part that was cut short should fail: %v", errs)
		}
		c.Await("they share a stripe", fixture.Has(1))
		c.Must(send(2, o.Reader(size, size)))
		c.Must(send(3, o.Reader(2*size, size)))
		time.Sleep(3 * time.Minute) // for the release of the replaced part, and an audit
		c.Await("nothing is freed", fixture.Has(3))

		manifest := "<CompleteMultipartUpload>"
		for number := 1; number <= 3; number++ {
			manifest += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, tags[number])
		}
		manifest += "</CompleteMultipartUpload>"
		answer, err := site[0].Do(t.Context(), load.Request{
			Method: http.MethodPost, Key: o.Key, Query: url.Values{"uploadId": {id}}, Body: strings.NewReader(manifest), Size: int64(len(manifest)),
		})
		c.Must(err)
		c.Must(answer.Body.Close())
		c.Must(c.Clients[5].Get(t.Context(), o))

		// The fragments alone say which of the parts in the shared stripe were chosen.
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Eventually("it is restored", func() error { return c.Clients[5].Get(t.Context(), o) })
		c.Eventually("it is deleted", func() error { return c.Clients[5].Delete(t.Context(), o.Key) })
		c.Await("all is freed", func(s *report.Status) bool { return s.StoredBytes == 0 })
	})
}
