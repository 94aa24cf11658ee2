package meta

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// To remove a process from the topology revokes its certificate. A gateway's opens all the metadata, with the S3 secrets.
func TestTheCertificateOfARemovedGatewayOpensNoMember(t *testing.T) {
	bug.Known(t, "removed_certificate")
	t.Parallel()
	g := newGroup(t, 0)
	site := g.cluster.Sites[2]
	for _, name := range []string{"kept", "removed"} {
		site.Gateways = append(site.Gateways, &topology.Process{Name: name, Role: topology.Gateway, Site: 2, Addr: "127.0.0.1:1", S3Addr: "127.0.0.1:2"})
	}
	must(pki.Init(pki.Beside(g.file()), g.cluster.Index(), false))
	site.Gateways = site.Gateways[:1]
	g.cluster.Index()
	g.start(everyone...)
	g.awaitServing(everyone...)
	must(g.dial(0).Put(t.Context(), "secret", "of an S3 key"))

	use := func(name string) (read, write error) {
		client := must(Dial(g.cluster, g.cluster.Groups[0], 2, must(pki.Load(pki.Beside(g.file()), name)), slog.New(slog.DiscardHandler)))
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, read = client.Get(ctx, "secret")
		_, write = client.Put(ctx, "forged", "record")
		return read, write
	}
	if read, write := use("kept"); read != nil || write != nil {
		t.Fatalf("a gateway of the topology is refused: %v, %v", read, write)
	}
	if read, write := use("removed"); read == nil || write == nil {
		t.Errorf("a gateway that is no longer in the topology reads the metadata (error: %v) and changes it (error: %v)", read, write)
	}
}
