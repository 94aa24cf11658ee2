package outage_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The site stops with a delete under way, which two sites cannot store.
func TestCommandsThatOnlyReadWorkWithOneOfThreeSitesOut(t *testing.T) {
	c := labtest.Start(t, "--sites", "3")
	objects := fixture.PutEach(t, c, "scene/", 3)
	c.Lab("pause", c.Nodes("c")...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.Clients[0].Delete(ctx, objects[0].Key); err == nil {
		t.Fatal("a delete was acknowledged in two sites")
	}
	c.Lab("kill", "c")
	c.Eventually("a read", func() error { return c.At("a")[0].Get(t.Context(), objects[1]) })
	for _, command := range [][]string{{"key", "list"}, {"bucket", "list"}, {"check"}, {"backup", filepath.Join(t.TempDir(), "saved")}} {
		c.Run(command...)
	}
}
