package status_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/explain"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestWithEveryFragmentErasedNothingSaysHealthy(t *testing.T) {
	c := labtest.Start(t, "--catalog-groups", "2")
	first, second := c.Fill(10e6, labtest.Mixed), c.Fill(10e6, labtest.Mixed)
	run := func(args ...string) (r check.Result, failed bool) {
		out, err := c.Try(append([]string{"check", "--json"}, args...)...)
		c.Must(json.Unmarshal(out, &r))
		return r, err != nil
	}
	c.Healed()
	if r, failed := run("--read"); failed || r.Checked != int64(len(c.Stored)) || len(r.Unreadable)+len(r.Degraded) > 0 {
		t.Errorf("of %d whole objects: %+v", len(c.Stored), r)
	}
	c.Lab("cut", "d")
	c.Eventually("a site that is cut off counts as missing", func() error {
		if r, failed := run(); failed || !slices.Equal(r.Degraded, fixture.PathsOf(c.Stored...)) {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	c.Lab("join", "d")
	c.Healed()

	// The gateways are down meanwhile, so that it is the empty disks that give it away, and not their silence.
	nodes, gateways := c.Nodes(""), labtest.Names(c.Processes("gateway", ""))
	c.Lab("kill", gateways...)
	c.Lab("destroy", nodes...)
	c.Lab("start", slices.Concat(nodes, gateways)...)
	c.AwaitState("up", nodes...)
	s := c.Await("every object named", func(s *report.Status) bool { return len(s.Check.Unreadable) == len(c.Stored) })
	if s.Healthy || !strings.Contains(string(c.Run("status")), s.Check.Unreadable[0]) {
		t.Errorf("healthy %v, with\n%s", s.Healthy, c.Run("status"))
	}
	prefix, _, _ := strings.Cut(second[0].Key, "/")
	if r, failed := run(labtest.Bucket + "/" + prefix + "/"); !failed || !slices.Equal(r.Unreadable, fixture.PathsOf(second...)) {
		t.Errorf("under %s: %+v", prefix, r)
	}
	var e explain.Object
	c.Must(json.Unmarshal(c.Run("explain", fixture.PathsOf(first[0])[0], "--json"), &e))
	if v := e.Volumes[0]; e.Readable || v.Margin >= 0 || v.Missing != len(v.Fragments) {
		t.Errorf("explain says readable %v, with %d missing and a margin of %d", e.Readable, v.Missing, v.Margin)
	}

	awaitHealthz(c, true)
	c.Must(c.Clients.PutAll(t.Context(), first, labtest.Batch).Err())
	if c.Status().Healthy {
		t.Error("healthy with only half uploaded again")
	}
	for _, o := range second {
		c.Must(c.Clients[0].Delete(t.Context(), o.Key))
	}
	c.Healed()
}
