package security_test

import (
	"log/slog"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The log has every change, the S3 keys among them, and each ledger applies whatever is put there.
func TestNoGatewayOrHealerOpensTheLedgersLog(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site=12", "--gateways-per-site=1", "--dead-after=1h")
	key := []byte("lab/log")
	for caller, allowed := range map[string]bool{"a-gateway1": false, "a-healer1": false, "map-1": false, "ledger-1": true} {
		identity, file := fixture.Stolen(c, caller)
		conn, err := etcdclient.ConnectEtcd(file, file.LogGroup(), 0, identity, slog.New(slog.DiscardHandler))
		c.Must(err)
		defer conn.Close()
		etcd := pb.NewKVClient(conn.Raw())
		r, read := etcd.Range(t.Context(), &pb.RangeRequest{Key: key})
		if allowed {
			if len(r.GetKvs()) != 1 {
				t.Errorf("%s reads %v, %v", caller, r, read)
			}
			continue
		}
		_, written := etcd.Put(t.Context(), &pb.PutRequest{Key: key})
		if status.Code(read) != codes.PermissionDenied || status.Code(written) != codes.PermissionDenied {
			t.Errorf("%s reads the log (%v) or writes it (%v)", caller, read, written)
		}
	}
	c.Fill(1e6, labtest.Mixed)
	c.Verify(c.Clients)
}
