package security_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// This needs the embedded etcd, since the simulated one checks no roles.
func TestAHealerLiftsNoFence(t *testing.T) {
	bug.Known(t, "healer_lifts_fence")
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	operator, thief := fixture.DialAs(c, "admin", 1), fixture.DialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	history := catalog.FenceOf(operator)
	h, err := history.Read(t.Context(), nil)
	c.Must(err)
	c.Must(history.Fence(t.Context(), h.Head.Era, "a test"))
	key := strings.TrimSuffix(history.EraKey(), "era") + "fence"
	c.Eventually("", func() error { _, err := thief.Get(t.Context(), key); return err })
	_, lifted := thief.Delete(t.Context(), key)
	h, err = history.Read(t.Context(), nil)
	c.Must(err)
	if status.Code(lifted) != codes.PermissionDenied || h.Fence == "" {
		t.Errorf("the delete gives %v, and the fence is %q", lifted, h.Fence)
	}
}
