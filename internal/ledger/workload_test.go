package ledger

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/etcdapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const (
	bucket       = "imagery"
	objectPrefix = "o\x07" + bucket
)

var sceneFiles = strings.Fields(`AOT.json B02.json B02.tif B03.json B03.tif B04.json B04.tif B08.json B08.tif B11.json B11.tif
	INSPIRE.xml MSK_CLOUDS.gml MTD_MSIL2A.xml MTD_TL.xml SCL.json TCI.tif item.json thumbnail.jpg tileinfo.json`)

// names give the key of each object, in the order of their arrival.
var names = map[string]func(i int) string{
	"scenes": func(i int) string { // twenty files in a folder, and the folders in no order
		r := rand.New(rand.NewPCG(uint64(i/20), 1))
		taken := time.Unix(1.45e9+r.Int64N(3e8), 0).UTC().Format("20060102T150405")
		return fmt.Sprintf("sentinel-2/l2a/T%02d%c%c_S2_MSIL2A_%s_N0511_R%03d/%s",
			r.IntN(60), 'C'+r.IntN(20), 'A'+r.IntN(24), taken, r.IntN(143), sceneFiles[i%20])
	},
	"uuids": func(i int) string {
		r := rand.New(rand.NewPCG(uint64(i), 2))
		return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", r.Uint32(), r.IntN(1<<16), r.IntN(1<<12), r.IntN(1<<16), r.Int64N(1<<48))
	},
}

// recorder stands under the real catalog, and takes down the transactions that it sends.
type recorder struct {
	pb.KVClient
	ledger etcdapi.Ledger
	sent   []kv.Command
	dry    bool // apply none
}

func (r *recorder) Txn(ctx context.Context, q *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	if kv.Classify(q) != kv.Writes {
		store, _ := r.ledger.Local()
		return store.Read(q)
	}
	r.sent = append(r.sent, kv.Command{Txn: q})
	if r.dry {
		return nil, rpctypes.ErrGRPCRequestTooLarge // which is not tried again
	}
	result, err := r.ledger.Commit(ctx, kv.Command{Txn: q})
	return result.Txn, err
}

// record gives the commands that set up a catalog. It then visits, from several goroutines, one that commits each of n objects.
func record(t testing.TB, name func(int) string, n, together int, visit func(first int, commits []kv.Command)) (setUp []kv.Command) {
	var workers sync.WaitGroup
	for worker := range runtime.GOMAXPROCS(0) {
		r, now := &recorder{ledger: ledgertest.Alone(t)}, time.Unix(1.8e9, 0)
		c := catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(r, nil, "")}}).WithClock(clock{&now})

		must(t, c.Format(t.Context()))
		must(t, c.CreateBucket(t.Context(), bucket, false))
		setUp, r.dry = r.sent, true
		workers.Go(func() {
			for first := worker * together; first < n; first += runtime.GOMAXPROCS(0) * together {
				r.sent = nil
				for i := first; i < min(n, first+together); i++ {
					now = time.Unix(1.8e9, 0).Add(time.Duration(i) * time.Second / 2000)
					o := object(name(i), now)
					_ = c.Commit(t.Context(), bucket, o, catalog.Condition{})
				}
				visit(first, r.sent)
			}
		})
	}
	workers.Wait()
	return setUp
}

func object(key string, now time.Time) *catalog.Object {
	o := &catalog.Object{Key: key, Size: 2000 + rand.Int64N(26_000)}
	o.Headers.ContentType = "application/json"
	if strings.HasSuffix(key, ".tif") {
		o.Headers.ContentType, o.Size = "image/tiff; application=geotiff; profile=cloud-optimized", 55e6+rand.Int64N(1e7)
	}
	binary.BigEndian.PutUint64(o.MD5[:], rand.Uint64())
	binary.BigEndian.PutUint64(o.MD5[8:], rand.Uint64())
	o.Checksum = catalog.Checksum{Algorithm: "CRC64NVME", Value: binary.BigEndian.AppendUint64(nil, rand.Uint64())}
	blob := stripe.NewBlob(0, now.Add(-time.Duration(40+rand.IntN(200))*time.Millisecond))
	o.Extents = []stripe.Extent{{
		Stripe: blob.Stripe(0), Volume: volume.ID(rand.IntN(5000)), PartSize: uint32(o.Size/60 + 4), Offset: uint32(110 + len(key)), Length: uint32(o.Size),
	}}
	return o
}

type clock struct{ now *time.Time }

func (c clock) Now() time.Time            { return *c.now }
func (c clock) Median() time.Time         { return c.Now() }
func (clock) Await(context.Context) error { return nil }
