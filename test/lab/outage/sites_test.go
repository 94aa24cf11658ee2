package outage_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

func TestThreeSiteWritesSurviveAnotherSiteAndTwoNodes(t *testing.T) {
	c := labtest.Start(t)
	// The metadata survives one site only, so the first site to go loses just its nodes.
	gone := c.Nodes(c.Sites[3])
	c.Lab("kill", gone...)
	c.AwaitState("dead", gone...)
	c.Fill(100e6, labtest.Mixed)
	c.Lab("cut", c.Sites[2])
	c.Lab("destroy", c.Nodes(c.Sites[0])[0], c.Nodes(c.Sites[1])[0])
	c.Verify(c.At(c.Sites[0], c.Sites[1], c.Sites[3]))
}
