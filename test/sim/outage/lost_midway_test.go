package outage_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAPutIsNotAcknowledgedIfAStripeOfItWasLostMeanwhile(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "long", Size: 33 << 20}
		body, feed := io.Pipe()
		done := make(chan error, 1)
		go func() {
			defer body.Close()
			answer, err := c.Clients[0].Do(t.Context(), load.Request{Method: http.MethodPut, Key: o.Key, Body: body, Size: o.Size})
			if err == nil {
				answer.Body.Close()
			}
			done <- err
		}()
		content := o.Reader(0, o.Size)
		_, err := io.CopyN(feed, content, o.Size-1000)
		c.Must(err)
		c.Await("its first stripe is stored", func(s *report.Status) bool { return s.StoredBytes > 10<<20 })
		time.Sleep(2 * time.Second) // for the fragments that are still on the links, or they would outlive the loss
		nodes := labtest.Names(c.Processes("node", ""))
		c.Lab("destroy", nodes...)
		c.Lab("start", nodes...)
		time.Sleep(5 * time.Second)
		c.Eventually("a write", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 2 << 20}) })
		_, err = io.Copy(feed, content)
		c.Must(err)
		feed.Close()
		if err := <-done; err == nil {
			t.Errorf("it was acknowledged, and a read gives %v", c.Clients[0].Get(t.Context(), o))
		} else {
			c.Note("it gives %v", err)
		}
	})
}

func TestAnUploadIsNotCompletedIfAPartOfItWasLostMeanwhile(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "in parts", Size: 2 << 20}
		u, err := c.Clients[0].StartUpload(t.Context(), o)
		c.Must(err)
		c.Must(u.SendParts(t.Context(), o.Size))
		nodes := labtest.Names(c.Processes("node", ""))
		c.Lab("destroy", nodes...)
		c.Lab("start", nodes...)
		time.Sleep(5 * time.Second)
		c.Eventually("a write", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 2 << 20}) })
		if err := u.Complete(t.Context()); err == nil {
			t.Fatalf("it was acknowledged, and a read gives %v", c.Clients[0].Get(t.Context(), o))
		} else if !strings.Contains(err.Error(), "InvalidPart") {
			t.Fatalf("its client is not told to send the part again: %v", err)
		}
		if keys, err := c.Clients[0].List(t.Context(), o.Key); err != nil || len(keys) > 0 {
			t.Errorf("the bucket lists %v: %v", keys, err)
		}
		c.Must(u.Abort(t.Context())) // so it is still open
	})
}

// They are not yet dead, and nothing says whether their disks are lost. Enough other nodes are left to take writes.
func TestAnUploadIsNotCompletedWhileTooManyOfItsHoldersAreDown(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --nodes-per-site 10 --racks-per-site 10 --dead-after 15m", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "in parts", Size: 2 << 20}
		u, err := c.Clients[0].StartUpload(t.Context(), o)
		c.Must(err)
		c.Must(u.SendParts(t.Context(), o.Size))
		var v *volume.Volume
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			open, err := cat.Upload(t.Context(), labtest.Bucket, o.Key, u.ID())
			c.Must(err)
			parts, _, err := cat.Parts(t.Context(), open, 0, 1)
			c.Must(err)
			v = c.Map().Volumes[parts[0].Extents[0].Volume]
			return nil
		})
		_, file := fixture.Stolen(c, "admin")
		var down []string
		for p, id := range v.Nodes {
			if p%v.Width() < 4 {
				down = append(down, file.NodeName(id))
			}
		}
		c.Lab("kill", down...)
		time.Sleep(5 * time.Second)
		c.Eventually("a write", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 2 << 20}) })
		if err := u.Complete(t.Context()); load.StatusOf(err) != http.StatusServiceUnavailable {
			t.Fatalf("the completion gives %v", err)
		}
		c.Lab("start", down...)
		c.Eventually("it is completed", func() error { return u.Complete(t.Context()) })
		c.Must(c.Clients[0].Get(t.Context(), o))
	})
}
