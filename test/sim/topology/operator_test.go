package topology_test

import (
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// forgetTheGateways gives the operator a topology from before all gateways were replaced.
func forgetTheGateways(t *testing.T, c *labtest.Cluster) {
	c.Must(applyToSimulated(t, c, func(text string) string { return text + "# version 2\n" }))
	latest := c.Map().Edition.Text
	text := regexp.MustCompile(`"(.-gateway.)", addr: "[^:]+`).ReplaceAllString(latest, `"old-$1", addr: "old-$1.invalid`)
	if text == latest {
		t.Fatal("no gateway was replaced")
	}
	earlier, err := edition.Sign(c.PKI(), topology.Edition{}.Next(text))
	c.Must(errors.Join(err, edition.Save(c.PKI(), earlier)))
}

func TestTheStatusIsFoundFromAFolderThatKnowsNoGateway(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		forgetTheGateways(t, c)
		open := fixture.CopyOperatorsFolder(t, c)
		_, err := open().Status(t.Context(), false)
		c.Must(err)
	})
}

func TestACommandDatesItsChangesByTheClustersTime(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, wantTheClustersTime)
}

func TestACommandFindsTheClustersTimeFromAFolderThatKnowsNoGateway(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		forgetTheGateways(t, c)
		wantTheClustersTime(t, c)
	})
}

// wantTheClustersTime sets all of the cluster's clocks a day ahead of the operator's.
func wantTheClustersTime(t *testing.T, c *labtest.Cluster) {
	const ahead = 24 * time.Hour
	operator := fixture.CaughtUp(t, fixture.CopyOperatorsFolder(t, c)())
	c.Must(c.Sim.Skew(ahead, labtest.Names(c.Processes("gateway", ""))...))
	c.Must(operator.WithCatalog(t.Context(), func(all *catalog.Catalog) error {
		c.Must(all.CreateBucket(t.Context(), "dated", false))
		b, err := all.Bucket(t.Context(), "dated")
		if c.Must(err); (time.Until(b.Created) - ahead).Abs() > time.Minute {
			t.Errorf("it is dated %v after the operator's time, want %v", time.Until(b.Created), ahead)
		}
		return nil
	}))
}

func TestACommandsCopyAvoidsASilentGateway(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		operator := fixture.CopyOperatorsFolder(t, c)()
		silent := operator.Cluster().Sites[0].Gateways[0]
		c.Must(c.Sim.Pause(silent.Name))
		gateways := operator.S3("")
		defer gateways.Close()
		c.Must(gateways.InTurn(t.Context(), func(client *s3.Client) error {
			if strings.HasSuffix(*client.Options().BaseEndpoint, "//"+silent.S3Addr) {
				t.Error("it went to the silent gateway")
			}
			return nil
		}))
	})
}
