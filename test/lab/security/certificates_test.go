package security_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestWhatAStolenCertificateCannotDo(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "12", "--rtt", "0")
	c.Run("key", "create", "--write", "*")
	file := filepath.Join(c.Dir, "cluster.yaml")
	cluster, err := topology.Load(file)
	c.Must(err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stolen := func(name string) *pki.Identity {
		id, err := pki.Load(pki.Beside(file), name)
		c.Must(err)
		return id
	}

	healer := cluster.Sites[0].Healers[0].Name
	for name, obeyedBy := range map[string]int{healer: 0, "console": -1} {
		for i, site := range cluster.Sites {
			client := wire.NewClient(func() *topology.Cluster { return cluster }, site.ID, stolen(name))
			defer client.Close()
			_, free := protocol.Free.Call(ctx, client, wire.Control, site.Nodes[0], new(protocol.FreeRequest))
			_, drop := protocol.PollNode.Call(ctx, client, wire.Control, site.Nodes[0], new(protocol.NodePoll))
			for _, err := range []error{free, drop} {
				if _, refused := errors.AsType[*wire.RemoteError](err); refused == (i == obeyedBy) {
					t.Errorf("%s gave an order to a node of site %s: %v", name, site.Name, err)
				}
			}
		}
	}

	catalog, err := etcdclient.Dial(cluster, cluster.Groups[1], 0, stolen(healer), slog.New(slog.DiscardHandler))
	c.Must(err)
	defer catalog.Close()
	nested := func(op clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, nil, []clientv3.Op{op}) }
	for what, op := range map[string]clientv3.Op{
		"read the S3 secrets":    clientv3.OpGet("k", clientv3.WithPrefix()),
		"read everything":        clientv3.OpGet("", clientv3.WithFromKey()),
		"guess at a secret":      clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value("k"), ">", "x").WithPrefix()}, nil, nil),
		"make an S3 key":         nested(nested(clientv3.OpPut("kMINE", ""))),
		"delete the objects":     clientv3.OpDelete("o", clientv3.WithPrefix()),
		"delete a range of keys": nested(clientv3.OpDelete("n", clientv3.WithRange("p"))),
		"change a bucket":        clientv3.OpPut("B"+labtest.Bucket, ""),
	} {
		if _, err := catalog.Do(ctx, op); status.Code(err) != codes.PermissionDenied {
			t.Errorf("a healer tried to %s: %v", what, err)
		}
	}

	if _, err := etcdclient.Dial(cluster, cluster.Groups[0], 0, stolen("console"), slog.New(slog.DiscardHandler)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the console has a certificate for etcd: %v", err)
	}
}
