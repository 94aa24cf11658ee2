package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

func TestUndeleteNamesWhatIsWrongWithItsArguments(t *testing.T) {
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.FixedZone("", 3600))
	for cause, c := range map[string]undeleteCmd{
		"in the future":   {Within: "imagery", AsOf: "2027-01-08T11:30Z"},
		"no time zone":    {Within: "imagery", AsOf: "2027-01-08 10:30"},
		"names no bucket": {Within: "/imagery", AsOf: "2h"},
		"not a pattern":   {Within: "s3://imagery/*", AsOf: "2h"},
		"is no URL":       {Within: "imagery", AsOf: "2h", Endpoint: "s3.example.org"},
	} {
		if _, err := c.job(now); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

// oneGateway is a network in which a single address answers.
type oneGateway struct {
	addr   string
	server net.Listener
}

func (n oneGateway) Dial(_ context.Context, _ topology.SiteID, addr string) (net.Conn, error) {
	if addr != n.addr {
		return nil, errors.New("it is down")
	}
	return net.Dial("tcp", n.server.Addr().String())
}

// Labs serve plain HTTP, so no other test covers this.
func TestUndeleteFindsAGatewayOverHTTPS(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := initCmd{Cluster: filepath.Join(t.TempDir(), "cluster.yaml")}
	text, err := os.ReadFile("../../internal/cluster/topology/testdata/small.yaml")
	must(errors.Join(err, os.WriteFile(c.Cluster, text, 0o600), c.Run()))
	cluster, err := admin.OpenOffline(pki.Beside(c.Cluster))
	must(err)
	defer cluster.Close()

	gateway := cluster.Cluster().Sites[1].Gateways[0]
	cert, key, _ := pki.S3(pki.Beside(c.Cluster), gateway.Name)
	pair, err := tls.LoadX509KeyPair(cert, key)
	must(err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	server.StartTLS()
	defer server.Close()
	cluster.Cluster().Network = oneGateway{addr: gateway.S3Addr, server: server.Listener}

	gateways := cluster.S3("")
	defer gateways.Close()
	must(gateways.InTurn(t.Context(), func(client *s3.Client) error {
		_, err := client.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: new("imagery")}, func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
		return err
	}))
}
